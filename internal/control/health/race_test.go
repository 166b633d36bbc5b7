//go:build race

package health

import _ "evac/internal/testing/racetest"
