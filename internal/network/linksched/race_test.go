//go:build race

package linksched

import _ "evac/internal/testing/racetest"
