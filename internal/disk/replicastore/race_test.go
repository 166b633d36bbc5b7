//go:build race

package replicastore

import _ "evac/internal/testing/racetest"
