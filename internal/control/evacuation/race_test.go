//go:build race

package evacuation

import _ "evac/internal/testing/racetest"
