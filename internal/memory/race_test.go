//go:build race

package memory_test

import _ "evac/internal/testing/racetest"
