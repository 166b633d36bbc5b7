//go:build race

package transport

import _ "evac/internal/testing/racetest"
