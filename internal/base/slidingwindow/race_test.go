//go:build race

package slidingwindow

import _ "evac/internal/testing/racetest"
