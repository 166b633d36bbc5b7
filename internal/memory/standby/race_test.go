//go:build race

package standby

import _ "evac/internal/testing/racetest"
