//go:build race

package upgrade

import _ "evac/internal/testing/racetest"
