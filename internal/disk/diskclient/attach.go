package diskclient

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/disk/takeover"
)

// retryInterval is the delay before a request to the group or to a replica is repeated.
const retryInterval = 100 * time.Millisecond

// errFenced ends a takeover or a pipeline that has seen evidence of a later attachment, or has been suspended. The record
// says whether the device may attach again.
var errFenced = errors.New("a later attachment has fenced the writer")

// runWriter runs until the device fails or is closed.
func (d *Device) runWriter(handoff diskrecord.Handoff) {
	err := d.serveAttachments(handoff)
	if d.ctx.Err() == nil {
		if errors.Is(err, diskprotocol.ErrDiskLost) {
			d.closeLog() // The attachment that the failure causes would freeze the log without its final stamp.
		}
		d.client.node.Logger.Warn("block device failed", "disk", d.disk, "epoch", d.epoch, "error", err)
		d.cancel(fmt.Errorf("disk %s: %w", d.disk, err))
		close(d.failed)
	}
	d.watches.SetHosts(d.client.node.Hosts.Liveness, nil)
	close(d.stopped)
	if _, isSuspended := d.getSuspension(); !isSuspended {
		d.closeLog()
	}
}

func (d *Device) serveAttachments(handoff diskrecord.Handoff) error {
	var p *pipeline
	for isRepeated := false; ; isRepeated = true {
		d.setWaiting(true)
		writer, err := d.commitAttachment(handoff, isRepeated)
		if err != nil {
			if p != nil && errors.Is(err, diskrecord.ErrStaleEpoch) {
				p.attemptStaleWrite(err)
			}
			return err
		}
		record, err := d.openLog(writer)
		if errors.Is(err, errFenced) {
			continue
		} else if err != nil {
			return err
		}
		d.setProgress(writer, record.Log.Start)
		if p == nil {
			close(d.ready)
		} else {
			d.resolveRounds(p.rounds, record.Log.Start)
		}
		p = newPipeline(d, record)
		if err := p.serveRequests(); !errors.Is(err, errFenced) {
			return err
		}
		d.setWaiting(false)
		if err := d.waitUntilResumed(); err != nil {
			return err
		}
	}
}

// resolveRounds ends the rounds that were in flight when a leader closed the log at end. Repeating a write that end
// includes would let a read see its block go back to an earlier value.
func (d *Device) resolveRounds(rounds []*round, end diskrecord.Stamp) {
	for _, r := range slices.Backward(rounds) {
		if !r.isProbe() && end.ProvesCommitOf(r.stamp) {
			r.acknowledgeWrites()
		}
		d.queue.restoreRequests(r.writes, r.readers)
	}
}

// commitAttachment returns the writer that the record has registered for the device. The first attachment supersedes any
// other of its epoch. A repeated one succeeds only while the record still names the device, so that nobody else has written.
func (d *Device) commitAttachment(handoff diskrecord.Handoff, isRepeated bool) (diskrecord.Writer, error) {
	node := d.client.node
	for {
		known, attachCount := d.getRecord(), uint64(0)
		if known.Epoch == d.epoch {
			attachCount = known.AttachCount
		}
		if isRepeated && known.AttachID != d.attachID {
			return diskrecord.Writer{}, fmt.Errorf("record has writer %s, device has epoch %d: %w", known.GetWriter(), d.epoch, diskrecord.ErrStaleEpoch)
		}
		record, err := node.ProposeCommand(d.ctx, d.disk, diskrecord.AttachWriter(node.Transport.GetHost(), d.epoch, d.attachID, attachCount, handoff))
		d.observeRecord(record)
		switch {
		case err == nil && record.Log.Writer == record.GetWriter() && isRepeated:
			// The device was suspended, or the replica that has fenced it knows a record that a forced recovery has lost.
			if record, err = node.ProposeCommand(d.ctx, d.disk, diskrecord.SuspendWriter(record.GetVersion())); err == nil {
				d.observeRecord(record)
				continue
			}
		case err == nil:
			return record.GetWriter(), nil
		case multiraft.IsRejected(err) && !record.Log.IsEnabled && !record.Deleted:
			if record.Lost { // Otherwise the leader is about to convert the record.
				return diskrecord.Writer{}, describeLoss(record)
			}
		case errors.Is(err, diskrecord.ErrVersionMismatch):
			continue
		case errors.Is(err, diskprotocol.ErrDiskLost), multiraft.IsRejected(err):
			return diskrecord.Writer{}, err
		}
		if !workqueue.SleepWhileActive(d.ctx, retryInterval) {
			return diskrecord.Writer{}, d.Err()
		}
	}
}

// openLog returns a record in which the log of writer is open, and whose size is at least that of the device.
func (d *Device) openLog(writer diskrecord.Writer) (diskrecord.Record, error) {
	node := d.client.node
	for shortageCount := 0; ; {
		record := d.getRecord()
		d.watches.SetHosts(node.Hosts.Liveness, record.ListHosts())
		var command diskrecord.Command
		var err error
		switch {
		case record.GetWriter() != writer:
			return record, errFenced
		case record.Log.IsImporting && !d.isImport:
			return record, diskprotocol.ErrPartialImport
		case d.isImport && !record.Log.IsImporting:
			command = diskrecord.SetImporting(record.GetVersion(), true)
		case record.SizeBytes < d.sizeBytes:
			if err := replicastore.ValidateSize(d.sizeBytes); err != nil {
				return record, err
			}
			command = diskrecord.Grow(record.GetVersion(), d.sizeBytes) // A forced recovery has lost a growth.
		case record.IsLogWritable():
			return record, nil
		default:
			command, err = d.planOpening(record, &shortageCount)
		}
		if err == nil {
			record, err = node.ProposeCommand(d.ctx, d.disk, command)
			if d.observeRecord(record); err == nil || errors.Is(err, diskrecord.ErrVersionMismatch) {
				continue
			}
		}
		if errors.Is(err, diskprotocol.ErrDiskLost) {
			return record, err
		}
		node.Logger.Debug("disk takeover is delayed", "disk", d.disk, "error", err)
		if !d.changed.Wait(d.ctx, retryInterval) {
			return record, d.Err()
		}
		record, err = node.ReadRecord(d.ctx, d.disk)
		if d.observeRecord(record); errors.Is(err, diskprotocol.ErrDiskLost) {
			return record, err
		} else if err != nil {
			shortageCount = 0
		}
	}
}

// planOpening makes one attempt at a takeover, and returns the next command. shortageCount counts the consecutive attempts
// that found too few replicas although the group answered.
func (d *Device) planOpening(record diskrecord.Record, shortageCount *int) (diskrecord.Command, error) {
	result, err := takeover.RecoverLog(d.ctx, d.client.node, d.disk, record)
	if record.Lost && (record.Log.History.IsUndecided || errors.Is(err, takeover.ErrEndUnknown) || result.Statuses.IsHistoryMissing(record)) {
		return diskrecord.Command{}, describeLoss(record)
	}
	if !errors.Is(err, takeover.ErrTooFewReplicas) {
		return diskrecord.OpenLog(record.GetVersion(), result.End, result.Members).WithCommitLimit(needsCommitLimit(result.Members)), err
	}
	if len(result.Answers) > 0 {
		return diskrecord.AddAnswers(record.GetVersion(), result.Answers), nil
	}
	if *shortageCount++; *shortageCount <= spareReadCount {
		return diskrecord.Command{}, err
	}
	*shortageCount = 0
	lagging := slices.DeleteFunc(record.ListHosts(), func(host ids.HostID) bool { return slices.Contains(listHosts(result.Members), host) })
	if slices.Equal(lagging, listReportedHosts(record)) {
		return diskrecord.Command{}, err
	}
	return diskrecord.ReportLagging(record.GetVersion(), lagging), nil
}

// closeLog records the final commit point, so that the next attachment needs no member. If it fails, a takeover finds the end.
func (d *Device) closeLog() {
	progress := d.getProgress()
	for record := d.getRecord(); record.IsLogWritable() && record.Log.Writer == progress.Writer; {
		var err error
		record, err = d.client.node.ProposeCommand(d.client.ctx, d.disk, diskrecord.CloseLog(record.GetVersion(), progress.Final))
		if !errors.Is(err, diskrecord.ErrVersionMismatch) {
			return
		}
	}
}

func describeLoss(record diskrecord.Record) error {
	return fmt.Errorf("the replicas on hosts %v that answer lack committed writes: %w", record.ListHosts(), diskprotocol.ErrDiskLost)
}
