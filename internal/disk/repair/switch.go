package repair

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
