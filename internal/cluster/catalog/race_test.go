//go:build race

package catalog

import _ "evac/internal/testing/racetest"
