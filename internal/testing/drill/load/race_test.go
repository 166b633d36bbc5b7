//go:build race

package load

import _ "evac/internal/testing/racetest"
