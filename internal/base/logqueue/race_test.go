//go:build race

package logqueue

import _ "evac/internal/testing/racetest"
