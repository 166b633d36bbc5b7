//go:build race

package retry

import _ "evac/internal/testing/racetest"
