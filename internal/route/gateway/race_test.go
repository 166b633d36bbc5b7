//go:build race

package gateway

import _ "evac/internal/testing/racetest"
