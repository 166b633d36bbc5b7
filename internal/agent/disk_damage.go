package agent

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
)

// damageEventTimeout spans the time in which a host that has just started cannot reach the catalog.
const damageEventTimeout = time.Minute

// newDamageReporter returns a diskservice.Config.ReportDamage that records an event of the host hostName.
func newDamageReporter(client *catalog.Client, hostName string, logger *slog.Logger) func(context.Context, ids.VMID, int64) {
	return func(ctx context.Context, disk ids.VMID, extentCount int64) {
		ctx, cancel := context.WithTimeout(ctx, damageEventTimeout)
		defer cancel()
		vmName := disk.String()
		if record, _, ok := vmrecord.Type.GetLocal(client.Groups, disk); ok {
			vmName = record.Spec.Name
		}
		message := fmt.Sprintf("its copy of the disk of VM %s is damaged in at least %d extents", vmName, extentCount)
		event := catalog.Event{Event: vmrecord.Event{Time: time.Now(), Type: vmrecord.EventDiskDamaged, Host: hostName, Message: message}}
		if err := client.AppendEvent(ctx, event); err != nil {
			logger.Warn("host event was not recorded", "type", event.Type, "error", err)
		}
	}
}
