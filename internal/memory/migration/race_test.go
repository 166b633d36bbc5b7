//go:build race

package migration

import _ "evac/internal/testing/racetest"

func init() { isRaceBuild = true }
