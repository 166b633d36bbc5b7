package units

import (
	"strconv"
	"strings"
	"time"
)

// Day is the duration of the unit d.
const Day = 24 * time.Hour

// ParseDuration parses a duration such as "30 s" or "1h30m", or whole days such as "7d". It ignores case and spaces.
func ParseDuration(text string) (time.Duration, error) {
	compact := strings.ToLower(strings.Join(strings.Fields(text), ""))
	if days, hasDays := strings.CutSuffix(compact, "d"); hasDays {
		dayCount, err := strconv.ParseUint(days, 10, 16)
		return time.Duration(dayCount) * Day, err
	}
	return time.ParseDuration(compact)
}
