//go:build race

package poolcontrol

import _ "evac/internal/testing/racetest"
