package supervisor

import (
	"context"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/vm/driver"
)

// memorySender is a migration.Sender, or a streammigration.Sender for a guest whose monitor moves
// its own memory.
type memorySender interface {
	Precopy(ctx context.Context) error
	Finalize(ctx context.Context, deviceState []byte) error
	WaitUntilComplete(ctx context.Context) error
	SetDeadline(deadline time.Time)
	SetRank(rank int)
	SetAwaitingGrant(isAwaiting bool)
	SetRelay(relay ids.HostID)
	GetPath() migration.Path
	GetProgress() migration.Progress
	Close()
}

// memoryReceiver is the counterpart of memorySender.
type memoryReceiver interface {
	WaitUntilPrecopyEnding(ctx context.Context) error
	WaitUntilResumable(ctx context.Context) (migration.Handoff, error)
	WaitUntilComplete(ctx context.Context) error
	GetProgress() migration.Progress
}

// isStreamed reports whether the guest's monitor moves its memory. It has no standby pages then.
func (i *instance) isStreamed() bool {
	_, ok := i.guest.(driver.StreamMigrator)
	return ok
}

// openSender returns the sender, and an idempotent function that closes it with what it depends on.
func (i *instance) openSender(key migration.Key, target ids.HostID, loadOptions standby.DelegationOptions) (memorySender, func()) {
	options := migration.SenderOptions{Throttle: i.setThrottle}
	if migrator, ok := i.guest.(driver.StreamMigrator); ok {
		sender := i.streams.NewSender(key, target, migrator, i.getProfile().NonZeroBytes, options)
		return sender, sender.Close
	}
	delegation := i.standbyCopy.DelegatePages(target, loadOptions)
	options.DelegatedPages = delegation.GetPages()
	sender := i.Migrations.NewSender(key, target, i.region, options)
	delegation.StartLoad(key, sender)
	return sender, sync.OnceFunc(func() {
		sender.Close()
		delegation.Close()
	})
}

// openReceiver is the counterpart of openSender. The load is nil for a streamed guest.
func (i *instance) openReceiver() (memoryReceiver, *standby.Load, func()) {
	if migrator, ok := i.guest.(driver.StreamMigrator); ok {
		receiver := i.streams.Receive(i.key, migrator.GetIncomingStream())
		return receiver, nil, receiver.Close
	}
	receiver := i.Migrations.Receive(i.key, i.region)
	load := i.Standby.AcceptLoad(i.key, i.region, receiver)
	return receiver, load, func() {
		load.Close()
		receiver.Close()
	}
}

// closeTransfers follows the last operation of an instance that has ended.
func (i *instance) closeTransfers() {
	if i.outgoing != nil {
		i.outgoing.closeSender()
	}
	if i.incoming != nil && i.incoming.receiver != nil {
		i.incoming.closeReceiver()
	}
}

// attachStreamedMemory starts the tracking that the planner's estimates need. The monitor's own
// userfaultfd occupies the mapping until the stream is complete.
func (i *instance) attachStreamedMemory(receiver memoryReceiver) error {
	err := receiver.WaitUntilComplete(i.ctx)
	if err == nil {
		err = i.region.AttachPopulated(i.guest.GetMapping())
	}
	if err != nil {
		return i.preferExitReason(&stopReason{cause: vmrecord.CauseGuestExit, message: err.Error()})
	}
	i.trackZeroPages()
	return nil
}

// trackZeroPages keeps zeroByteCount current. The monitor's stream gives storage to every page, also to the zero ones.
func (i *instance) trackZeroPages() {
	sample := func() {
		if fraction, err := i.region.SampleNonZeroFraction(); err == nil {
			i.zeroByteCount.Store(int64((1 - fraction) * float64(i.region.GetProfile().NonZeroBytes)))
		}
	}
	sample()
	i.watchers.Go(func() {
		for workqueue.Sleep(i.ctx, workqueue.AlignDelay(auditInterval)) == nil {
			sample()
		}
	})
}

// getProfile describes the memory as a migration would send it.
func (i *instance) getProfile() memory.Profile {
	profile := i.region.GetProfile()
	if i.isStreamed() {
		profile.NonZeroBytes, profile.CompressionRatio = profile.NonZeroBytes-i.zeroByteCount.Load(), 1
	}
	return profile
}
