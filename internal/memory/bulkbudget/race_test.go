//go:build race

package bulkbudget

import _ "evac/internal/testing/racetest"
