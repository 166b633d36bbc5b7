//go:build race

package problems

import _ "evac/internal/testing/racetest"
