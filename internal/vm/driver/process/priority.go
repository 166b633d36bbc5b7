package process

import "evac/internal/vm/driver"

func (i *instance) SetExpedited(isExpedited bool) error {
	return driver.SetCPUPriority(i.GetMapping().PID, isExpedited)
}
