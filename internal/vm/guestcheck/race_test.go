//go:build race

package guestcheck

import _ "evac/internal/testing/racetest"
