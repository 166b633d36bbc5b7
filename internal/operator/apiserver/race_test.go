//go:build race

package apiserver

import _ "evac/internal/testing/racetest"
