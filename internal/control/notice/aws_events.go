package notice

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	awsEventsPath      = "/latest/meta-data/events/maintenance/scheduled"
	awsEventTimeLayout = "2 Jan 2006 15:04:05 GMT"
	// awsEventLeadTime is how long before an event its time becomes a deadline. AWS can schedule the
	// reboots of many hosts weeks ahead, and they must not all be empty until then.
	awsEventLeadTime = time.Hour
)

// parseAWSEvents interprets the scheduled events at the time now of the cloud's clock. An unknown
// code counts as a reboot.
func parseAWSEvents(body []byte, now time.Time) (observation, error) {
	var events []struct{ Code, State, NotBefore string }
	if len(bytes.TrimSpace(body)) > 0 && json.Unmarshal(body, &events) != nil {
		return observation{}, fmt.Errorf("scheduled events %.80q are not a JSON array of events", body)
	}
	var result observation
	for _, event := range events {
		notBefore, err := time.Parse(awsEventTimeLayout, event.NotBefore)
		isDue, isHardwareFailing := notBefore.Sub(now) <= awsEventLeadTime, event.Code == "instance-stop" || event.Code == "instance-retirement"
		var current observation
		switch {
		case slices.Contains([]string{"completed", "canceled", "cancelled"}, strings.ToLower(event.State)):
		// Guests that stay may survive a system-maintenance.
		case isDue && event.Code == "system-maintenance", !isDue && isHardwareFailing:
			current.action = ActionDrain
		case err != nil, notBefore.Unix() <= 0:
			current = untimedRevocation
		case isDue:
			current.deadlineSeconds = notBefore.Unix()
		default:
			current.action = ActionCordon
		}
		result = mergeEvents(result, current, now)
	}
	return result, nil
}

// mergeEvents is mergeObservations, except that a time before now does not hide a later one.
func mergeEvents(first, second observation, now time.Time) observation {
	merged := mergeObservations(first, second)
	if latest := max(first.deadlineSeconds, second.deadlineSeconds); merged.deadlineSeconds < min(latest, now.Unix()) {
		merged.action, merged.deadlineSeconds = ActionDrain, latest
	}
	return merged
}

// mergeObservations returns the stronger action and the earlier deadline.
func mergeObservations(first, second observation) observation {
	if first.action == "" || second.action == ActionDrain {
		first.action = second.action
	}
	if first.deadlineSeconds == 0 || second.deadlineSeconds != 0 && second.deadlineSeconds < first.deadlineSeconds {
		first.deadlineSeconds = second.deadlineSeconds
	}
	if first.estimatedNotice == 0 || second.estimatedNotice != 0 && second.estimatedNotice < first.estimatedNotice {
		first.estimatedNotice = second.estimatedNotice
	}
	first.isUntimed = first.isUntimed || second.isUntimed
	return first
}
