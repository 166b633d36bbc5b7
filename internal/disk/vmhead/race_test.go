//go:build race

package vmhead

import _ "evac/internal/testing/racetest"
