//go:build race

package hostcontrol

import _ "evac/internal/testing/racetest"
