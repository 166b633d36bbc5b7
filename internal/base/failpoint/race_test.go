//go:build race

package failpoint

import _ "evac/internal/testing/racetest"
