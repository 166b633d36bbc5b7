//go:build race

package workload

import _ "evac/internal/testing/racetest"
