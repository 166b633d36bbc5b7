//go:build race

package routelease

import _ "evac/internal/testing/racetest"
