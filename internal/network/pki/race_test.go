//go:build race

package pki

import _ "evac/internal/testing/racetest"
