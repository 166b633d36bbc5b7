//go:build race

package diskservice

import _ "evac/internal/testing/racetest"
