//go:build race

package objectstore

import _ "evac/internal/testing/racetest"
