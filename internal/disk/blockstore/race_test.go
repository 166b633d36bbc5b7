//go:build race

package blockstore

import _ "evac/internal/testing/racetest"

// One seed takes several seconds. The flag still overrides this default.
func init() { *seedCount = 2 }
