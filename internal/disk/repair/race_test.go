//go:build race

package repair

import _ "evac/internal/testing/racetest"
