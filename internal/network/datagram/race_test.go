//go:build race

package datagram

import _ "evac/internal/testing/racetest"
