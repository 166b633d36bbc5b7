//go:build race

package nat

import _ "evac/internal/testing/racetest"
