//go:build race

package client

import _ "evac/internal/testing/racetest"
