package main

import (
	"bytes"
	"compress/flate"
	"net/netip"
	"slices"

	"evac/internal/catalog"
	"evac/internal/ids"
	"evac/internal/multiraft"
	"evac/internal/ownership/addressrecord"
	"evac/internal/ownership/diskrecord"
	"evac/internal/ownership/vmrecord"
	"evac/internal/wire"
)

const traceCount = 30

func generateVMCommand(state *multiraft.State) any {
	record, _ := vmrecord.Type.DecodeState(state)
	c, spec := generateValue[vmrecord.Command](), generateValue[vmrecord.Spec]()
	if isCurrent() {
		c.Epoch, c.Revision, c.MigrationEpoch = record.Epoch, record.Revision, record.LastEpoch+1
		spec.Name, spec.MemoryBytes, spec.DiskBytes = record.Spec.Name, record.Spec.MemoryBytes, record.Spec.DiskBytes
		spec.Driver, spec.DriverOptions = record.Spec.Driver, record.Spec.DriverOptions
	}
	if record.Migration != nil && isCurrent() {
		c.MigrationEpoch, c.Owner = record.Migration.Epoch, record.Migration.Target
	}
	progress := []vmrecord.Command{
		vmrecord.Assign(c.Epoch, c.Owner, c.FenceAge), vmrecord.Boot(c.Epoch, c.BootID), vmrecord.BeginMigration(c.Epoch, c.MigrationEpoch, c.Owner),
		vmrecord.CommitMigration(c.MigrationEpoch, c.Owner, c.Postcopy), vmrecord.FinishPostcopy(c.Epoch),
	}
	command := chooseValue(append(slices.Repeat(progress, 3),
		vmrecord.Decline(c.Epoch), vmrecord.Release(c.Epoch, c.Cause, c.Message), vmrecord.Evict(c.Epoch, c.Cause),
		vmrecord.AbortMigration(c.Epoch, c.MigrationEpoch, c.Message), vmrecord.ReportWait(c.Epoch, c.EventType, c.Message),
		vmrecord.SetIntent(c.Revision, c.Intent), vmrecord.UpdateSpec(c.Revision, spec), vmrecord.SetStandbyHolder(c.Epoch, c.Owner.Host),
		vmrecord.ReportRecovery(c.MigrationEpoch), vmrecord.ClaimDisk(c.Epoch))...)
	command.Time = c.Time
	return command
}

func generateDiskCommand(state *multiraft.State) any {
	record, _ := diskrecord.Type.DecodeState(state)
	c, member := generateValue[diskrecord.Command](), chooseValue(record.ListHosts()...)
	if isCurrent() {
		c.Expected, c.Epoch, c.AttachCount = record.GetVersion(), record.Epoch+ids.Epoch(random.IntN(2)), chooseValue(0, record.AttachCount)
	}
	if random.IntN(2*stepCount) == 0 {
		return diskrecord.MarkDeleted()
	}
	return chooseValue(diskrecord.Attach(c.Owner, c.Epoch, c.AttachID, c.AttachCount), diskrecord.AddReplicas(c.Expected, c.Hosts...),
		diskrecord.RemoveReplicas(c.Expected, c.Acknowledged, c.Hosts...), diskrecord.MoveRebuild(c.Expected, member, c.Owner),
		diskrecord.PromoteReplica(c.Expected, member), diskrecord.ClearFormerHosts(c.Expected), diskrecord.SetLost(c.Expected, c.Lost))
}

func generateAddressCommand(state *multiraft.State) any {
	record, _ := addressrecord.Type.DecodeState(state)
	c := generateValue[addressrecord.Command]()
	if isCurrent() {
		c.Epoch, c.Revision = record.Epoch+ids.Epoch(random.IntN(2)), record.Revision
	}
	return chooseValue(addressrecord.SetOwner(c.Owner, c.Epoch), addressrecord.Suspend(c.Revision), addressrecord.Resume(c.Revision))
}

// fields has the encoding of a struct that package catalog does not export.
type fields = map[string]any

var repeatedEvent = generateValue[catalog.Event]()

func generateSummary() catalog.Summary {
	summary := generateValue[catalog.Summary]()
	summary.Record.Spec.Name = []string{"a", "b", "c", "d"}[summary.Record.ID%4]
	return summary
}

func generateCatalogCommand(*multiraft.State) any {
	summary := generateSummary()
	key := fields{"Name": summary.Record.Spec.Name, "VM": summary.Record.ID}
	var batch bytes.Buffer
	compressor, _ := flate.NewWriter(&batch, flate.NoCompression)
	compressor.Write(wire.Encode([]catalog.Summary{summary, generateSummary()}))
	compressor.Close()
	return chooseValue(
		fields{"Register": fields{"Summary": summary, "Network": netip.MustParsePrefix("10.200.0.0/26")}},
		fields{"SetState": fields{"Key": key, "State": chooseValue(catalog.EntryActive, catalog.EntryAbandoned)}},
		fields{"Publish": summary}, fields{"PublishBatch": batch.Bytes()},
		fields{"HostEvent": chooseValue(repeatedEvent, generateValue[catalog.Event]())},
		chooseValue(fields{"Remove": key}, fields{"DeliveryCursor": random.IntN(12)}))
}
