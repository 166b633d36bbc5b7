//go:build race

package simulation

import _ "evac/internal/testing/racetest"
