//go:build race

package supervisor

import _ "evac/internal/testing/racetest"
