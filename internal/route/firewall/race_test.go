//go:build race

package firewall

import _ "evac/internal/testing/racetest"
