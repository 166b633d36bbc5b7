package hostcontrol

import (
	"strings"
	"time"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/health"
)

// ApplyConditions applies the host's current conditions, and reports those that begin or end its degradation.
func (c *Controller) ApplyConditions(conditions []health.Condition) {
	c.mu.Lock()
	defer c.mu.Unlock()
	inputs := c.inputs
	inputs.severity, inputs.conditions = health.SummarizeConditions(conditions)
	if inputs.severity < health.SeverityAvoided {
		inputs.severity = health.SeverityNone // A condition that is only reported changes no state.
	}
	if description := formatConditions(conditions); description != c.loggedConditions {
		c.loggedConditions = description
		c.Logger.Info("host conditions changed", "conditions", description)
	}
	inputs.isUnfitVoter = health.IsUnfitVoter(conditions)
	if inputs == c.inputs || c.ctx.Err() != nil {
		return
	}
	addEvent := func(eventType vmrecord.EventType, cause, message string) {
		c.Logger.Warn("host health changed", "event", eventType, "cause", cause, "message", message)
		event := vmrecord.Event{Time: time.Now(), Type: eventType, Host: c.Name, Cause: vmrecord.Cause(cause), Message: message}
		c.outbox.addEvents([]catalog.Event{{ID: catalog.NewEventID(), HostID: c.Transport.GetHost(), Event: event}})
	}
	for index, condition := range conditions {
		if _, kind := health.SummarizeConditions(conditions[index : index+1]); kind&^c.inputs.conditions != 0 {
			addEvent(vmrecord.EventHostDegraded, condition.Kind.String(), "the host "+condition.FormatMessage())
		}
	}
	if inputs.conditions == 0 && c.inputs.conditions != 0 {
		addEvent(vmrecord.EventHostRecovered, "", "")
	}
	c.setInputsLocked(inputs)
}

// formatConditions returns a text such as "host_slow:avoided,peer_unreachable:reported".
func formatConditions(conditions []health.Condition) string {
	var names []string
	for _, condition := range conditions {
		names = append(names, condition.Kind.String()+":"+condition.Severity.String())
	}
	return strings.Join(names, ",")
}
