//go:build race

package replicastore

import _ "evac/internal/testing/racetest"

// One seed takes seconds. The flag still overrides this default.
func init() { *seedCount = 3 }
