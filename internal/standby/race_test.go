//go:build race

package standby

import _ "evac/internal/racetest"
