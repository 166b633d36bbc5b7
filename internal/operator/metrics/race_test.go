//go:build race

package metrics

import _ "evac/internal/testing/racetest"
