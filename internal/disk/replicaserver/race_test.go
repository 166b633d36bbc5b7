//go:build race

package replicaserver

import _ "evac/internal/testing/racetest"
