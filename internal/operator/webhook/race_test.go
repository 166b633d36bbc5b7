//go:build race

package webhook

import _ "evac/internal/testing/racetest"
