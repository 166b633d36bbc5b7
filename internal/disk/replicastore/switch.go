package replicastore

import (
	"os"
	"strconv"
)

func getSwitch(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

var acknowledgesEarly = getSwitch("EARLY", 0) > 0
