//go:build race

package directory

import _ "evac/internal/testing/racetest"
