//go:build race

package clusterversion

import _ "evac/internal/testing/racetest"
