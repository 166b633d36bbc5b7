//go:build race

package overlay

import _ "evac/internal/testing/racetest"
