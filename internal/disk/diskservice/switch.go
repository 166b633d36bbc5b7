package diskservice

import (
	"fmt"
	"os"
	"strconv"
)

// logVariable selects the protocol of package diskprotocol if it is 1, and that of package blockstore if it is 0.
// Child processes inherit it, so it also reaches the agents of a development cluster, a drill or a test.
const logVariable = "EVAC_DISK_LOG"

// isLogDefault applies if logVariable is empty. The protocol of package blockstore cannot open a disk that the log has
// converted, and remains only for comparisons; see journal/disks/protocol-switch.md.
const isLogDefault = true

// IsLogSelected returns the parameter usesLog of Open that the environment selects.
func IsLogSelected() (bool, error) {
	text := os.Getenv(logVariable)
	if text == "" {
		return isLogDefault, nil
	}
	usesLog, err := strconv.ParseBool(text)
	if err != nil {
		return false, fmt.Errorf("environment variable %s is %q, expected 0 or 1", logVariable, text)
	}
	return usesLog, nil
}
