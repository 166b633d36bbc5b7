//go:build race

package migration

import _ "evac/internal/racetest"

func init() { isRaceBuild = true }
