//go:build race

package conversion

import _ "evac/internal/testing/racetest"
