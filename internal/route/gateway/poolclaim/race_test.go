//go:build race

package poolclaim

import _ "evac/internal/testing/racetest"
