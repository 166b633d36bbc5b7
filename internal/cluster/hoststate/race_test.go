//go:build race

package hoststate

import _ "evac/internal/testing/racetest"
