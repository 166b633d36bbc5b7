//go:build race

package backup

import _ "evac/internal/testing/racetest"
