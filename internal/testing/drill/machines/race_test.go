//go:build race

package machines

import _ "evac/internal/testing/racetest"
