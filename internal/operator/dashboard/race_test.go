//go:build race

package dashboard

import _ "evac/internal/testing/racetest"
