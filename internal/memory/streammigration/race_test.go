//go:build race

package streammigration

import _ "evac/internal/testing/racetest"
