//go:build race

package drill

import _ "evac/internal/testing/racetest"
