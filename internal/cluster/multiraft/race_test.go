//go:build race

package multiraft

import _ "evac/internal/testing/racetest"
