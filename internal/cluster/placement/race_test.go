//go:build race

package placement

import _ "evac/internal/testing/racetest"
