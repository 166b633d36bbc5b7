//go:build race

package liveness

import _ "evac/internal/testing/racetest"
