package standby

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/placement"
	"evac/internal/disk/replicaserver"
	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// leaseDuration is how long a holder keeps a copy after the last renewal.
	leaseDuration = 45 * time.Second
	// Disk replicas matter more than copies, which are dropped above evictionDiskFraction. They may fill the disk
	// to admissionDiskFraction, or take half of what the replicas leave below evictionDiskFraction.
	admissionDiskFraction = 0.8
	evictionDiskFraction  = 0.9
	// neededEvictionDiskFraction replaces evictionDiskFraction for a copy that an evacuation or a load needs.
	neededEvictionDiskFraction = 0.98
)

var errUnknownCopy = wire.NewError("standby.unknown_copy", "the host does not hold the standby copy")

// copyRequest asks a host about, or for, a new copy.
type copyRequest struct {
	ID        copyID
	VM        ids.VMID
	Name      string
	PageCount uint32
	// Share is the result of computeShare, and the copy's priority for memory.
	Share   float64     `cbor:"1,keyasint"`
	Purpose copyPurpose `cbor:"2,keyasint,omitempty"`
}

// copyPurpose decides what a copy may displace. The values are part of the wire format.
type copyPurpose uint8

// purposeSavedState is the only copy of a guest's memory that will outlast the current notices. Any other copy has zero.
const purposeSavedState copyPurpose = 1

// renewRequest extends the lease of a copy and updates its copyRequest.Share.
type renewRequest struct {
	ID    copyID  `cbor:"1,keyasint"`
	Share float64 `cbor:"2,keyasint"`
}

func (r copyRequest) getSizeBytes() int64 { return int64(r.PageCount) * memory.PageSize }

// offer describes a host that would accept a copy.
type offer struct {
	// HeldBytes is the size of all held copies. ZoneBytes counts those whose owner is in the
	// caller's zone, and CallerBytes those that the caller owns.
	HeldBytes, ZoneBytes, CallerBytes int64
	FreeMemoryBytes                   int64
	// CanBeResident is set if the host has idle memory for the copy.
	CanBeResident bool `cbor:"1,keyasint,omitempty"`
	// DisplacesCopies is set if other copies must yield their space first.
	DisplacesCopies bool `cbor:"2,keyasint,omitempty"`
}

// renewal describes the holder as a target.
type renewal struct {
	// ReadBytesPerSecond is zero if it is unknown.
	ReadBytesPerSecond int64
	FreeMemoryBytes    int64
	IsResident         bool `cbor:"1,keyasint,omitempty"`
	// HasLostPages asks the owner to open a lossStream.
	HasLostPages bool `cbor:"2,keyasint,omitempty"`
}

var (
	offerMethod  = transport.Method[copyRequest, offer]{Name: "standby.offer", Class: linksched.ClassControl}
	createMethod = transport.Method[copyRequest, struct{}]{Name: "standby.create", Class: linksched.ClassControl}
	renewMethod  = transport.Method[renewRequest, renewal]{Name: "standby.renew", Class: linksched.ClassControl}
	removeMethod = transport.Method[copyID, struct{}]{Name: "standby.remove", Class: linksched.ClassControl}
)

type heldCopy struct {
	copyRequest
	pageStore
	releaseSpace func()
	// rewriteTime belongs to runWriteback, and is when it last saved every page.
	rewriteTime time.Time
	// Manager.mu guards the rest.
	owner     ids.HostID
	renewTime time.Time
	share     float64
	value     SavedCopyValue
	// sampleBlocks is only appended to.
	sampleBlocks []selection
}

// ListHeldCopies returns the sorted names of the VMs of which this host holds a copy.
func (m *Manager) ListHeldCopies() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	var names []string
	for _, held := range m.held {
		names = append(names, held.Name)
	}
	slices.Sort(names)
	return names
}

func (m *Manager) sumHeldBytes() (heldBytes int64) {
	for _, held := range m.listByShare() {
		heldBytes += held.getSizeBytes()
	}
	return heldBytes
}

// computeDiskRoom returns the largest copy that fits a disk whose usage includes copies of heldBytes.
func computeDiskRoom(usage replicaserver.Usage, heldBytes int64) int64 {
	usedBytes, capacityBytes := float64(usage.UsedBytes+usage.DemandedBytes), float64(usage.CapacityBytes)
	return int64(max(admissionDiskFraction*capacityBytes-usedBytes, (evictionDiskFraction*capacityBytes-usedBytes-float64(heldBytes))/2, 0))
}

func (m *Manager) isClosedToCopies() bool {
	return m.config.Disabled || m.config.Ledger.GetMemoryLoad().ClosedReason != ""
}

// admitCopy returns offer.DisplacesCopies.
func (m *Manager) admitCopy(request copyRequest) (displacesCopies bool, _ error) {
	usage, sizeBytes := m.config.Disks.GetUsage(), request.getSizeBytes()
	switch isSave := request.Purpose == purposeSavedState; {
	case sizeBytes == 0 || sizeBytes > memory.MaxSizeBytes:
		return false, fmt.Errorf("standby copy of VM %s has the invalid page count %d", request.Name, request.PageCount)
	case m.isClosedToCopies():
		return false, fmt.Errorf("%w: the host accepts no standby copies", placement.ErrNoCapacity)
	case computeDiskRoom(usage, m.sumHeldBytes()) >= sizeBytes && (isSave || !m.hasSaveDemand()):
		return false, nil
	case isSave && m.GetSaveRoom() >= sizeBytes:
		return true, nil
	}
	return false, fmt.Errorf("%w: disk: a standby copy needs %d bytes, and %d of %d are used", placement.ErrNoCapacity, sizeBytes, usage.UsedBytes, usage.CapacityBytes)
}

func (m *Manager) handleOffer(_ context.Context, from ids.HostID, request copyRequest) (offer, error) {
	displacesCopies, err := m.admitCopy(request)
	if err != nil {
		return offer{}, err
	}
	reply := offer{FreeMemoryBytes: m.config.Ledger.GetMemoryLoad().GetAvailableBytes(true), DisplacesCopies: displacesCopies}
	reply.CanBeResident = !m.config.FilesOnly && m.config.Ledger.CanAcquireCache(request.VM, request.getSizeBytes(), request.Share)
	zone := m.getZone(from)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, held := range m.held {
		reply.HeldBytes += held.getSizeBytes()
		if m.getZone(held.owner) == zone {
			reply.ZoneBytes += held.getSizeBytes()
		}
		if held.owner == from {
			reply.CallerBytes += held.getSizeBytes()
		}
	}
	return reply, nil
}

func (m *Manager) handleCreate(ctx context.Context, from ids.HostID, request copyRequest) (struct{}, error) {
	if err := m.enterHandler(); err != nil {
		return struct{}{}, err
	}
	defer m.tasks.Done()
	displacesCopies, err := m.admitCopy(request)
	if displacesCopies {
		err = m.freeSaveRoom(ctx, request.getSizeBytes())
	}
	if err != nil {
		return struct{}{}, err
	}
	releaseSpace, err := m.config.Disks.ReserveSpace(request.getSizeBytes())
	if err != nil {
		return struct{}{}, err
	}
	// The suffix is random too, so that no request can name a file that is in use.
	name := fmt.Sprintf("%s-%016x.v%d", request.VM, ids.New[uint64](), protocolVersion)
	file, err := createPageFile(m.config.FS, m.config.FS.PathJoin(m.config.Directory, name), request.PageCount)
	if err != nil {
		releaseSpace()
		return struct{}{}, err
	}
	created := &heldCopy{
		copyRequest: request, pageStore: pageStore{file: file, inFile: memory.NewBitmap(request.PageCount)},
		releaseSpace: releaseSpace, rewriteTime: time.Now(), owner: from, renewTime: time.Now(), share: request.Share,
	}
	defer m.requestMemory(created)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isLeaving || m.ctx.Err() != nil {
		m.tasks.Go(func() { m.removeFile(created) })
		return struct{}{}, fmt.Errorf("%w: the host is leaving", placement.ErrNoCapacity)
	}
	for _, held := range m.held {
		if held.VM == request.VM && !held.getPin().isSet() || held.ID == request.ID {
			m.dropCopyLocked(held, "a new copy replaces it")
		}
	}
	m.held[request.ID] = created
	return struct{}{}, nil
}

func (m *Manager) handleRenew(_ context.Context, from ids.HostID, request renewRequest) (renewal, error) {
	held, err := m.getHeldCopy(request.ID)
	if err != nil {
		return renewal{}, err
	}
	m.mu.Lock()
	held.owner, held.renewTime, held.share = from, time.Now(), request.Share
	m.mu.Unlock()
	// Memory that is idle during an evacuation may be needed at any moment.
	if !m.isYielding() {
		m.requestMemory(held)
	}
	return renewal{
		ReadBytesPerSecond: m.probe.bytesPerSecond.Load(), FreeMemoryBytes: m.config.Ledger.GetMemoryLoad().GetAvailableBytes(true),
		IsResident: held.isResident(), HasLostPages: held.hasLostPages(),
	}, nil
}

func (m *Manager) handleRemove(_ context.Context, _ ids.HostID, id copyID) (struct{}, error) {
	if held, err := m.getHeldCopy(id); err == nil && held.getPin().saved.MoveCount > 0 { // The replication has failed.
		_ = m.ReleaseSavedCopy(PinnedCopy{Copy: held.getPin().saved}, nil) // A sealed copy stays.
	}
	m.dropCopy(id, "its owner has removed it")
	return struct{}{}, nil
}

func (m *Manager) getHeldCopy(id copyID) (*heldCopy, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if held, ok := m.held[id]; ok {
		return held, nil
	}
	return nil, fmt.Errorf("copy %016x: %w", uint64(id), errUnknownCopy)
}

// dropCopy spares a pinned copy.
func (m *Manager) dropCopy(id copyID, reason string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if held, ok := m.held[id]; ok && !held.getPin().isSet() {
		m.dropCopyLocked(held, reason)
	}
}

// expireCopies drops the copies whose lease has ended, and others while the disk is too full, lowest share first.
// The repairs after a notice fill disks just when the copies of leaving owners are needed, so those have a higher limit.
// A saved state yields last, and only to a disk replica that was refused.
func (m *Manager) expireCopies() {
	usage, byShare := m.config.Disks.GetUsage(), m.listByShare()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, held := range m.held {
		if time.Since(held.renewTime) > leaseDuration && !held.getPin().isSet() {
			m.dropCopyLocked(held, "its lease has ended")
		}
	}
	dropAbove := func(diskFraction float64, isSelected func(*heldCopy) bool) {
		for _, held := range slices.Backward(byShare) {
			isFull := float64(usage.UsedBytes+usage.DemandedBytes-m.removingBytes) > diskFraction*float64(usage.CapacityBytes)
			if isFull && m.held[held.ID] == held && isSelected(held) {
				m.config.Logger.Info("dropping a standby copy from a nearly full disk", "vm", held.Name, "used_bytes", usage.UsedBytes, "capacity_bytes", usage.CapacityBytes)
				m.dropCopyLocked(held, "the disk is nearly full")
			}
		}
	}
	dropAbove(evictionDiskFraction, m.isDispensableLocked)
	dropAbove(neededEvictionDiskFraction, func(held *heldCopy) bool { return !held.getPin().isSet() })
	m.displaceSavedStatesLocked(usage, byShare)
	if usage.DemandedBytes > 0 {
		m.pinsChanged.Notify() // See IsShortOfSpace.
	}
}

// runEvictions makes room for a refused disk replica without waiting for the next maintenance.
func (m *Manager) runEvictions() {
	for m.config.Disks.GetDemandSignal().Wait(m.ctx, 0) {
		m.expireCopies()
	}
}

// isCopyNeededLocked reports whether the VM of held is migrating to this host or its owner is leaving.
func (m *Manager) isCopyNeededLocked(held *heldCopy) bool {
	for key := range m.loads {
		if key.VM == held.VM {
			return true
		}
	}
	return hoststate.GetGossipedState(m.config.Members, held.owner).IsLeaving()
}

func (m *Manager) serveFetch(stream *blockStream, header streamHeader) error {
	defer m.yieldToMigration()()
	held, err := m.getHeldCopy(header.Location.ID)
	if err != nil {
		return err
	}
	held.waitUntilReturned(m.ctx)
	stream.pageCount = held.PageCount
	buffer := newBlockBuffer()
	for {
		pages, _, err := stream.readMessage()
		if err != nil {
			return err
		}
		if connection, ok := stream.connection.(*transport.Stream); ok && m.isHostLeaving() {
			// This host's own VMs have no other link, whereas the owner can send these pages itself.
			connection.SetRank(math.MaxInt32)
		}
		contents, err := m.loadPages(m.ctx, held, pages, buffer)
		if err == nil {
			err = m.config.BulkBudget.RunInSlot(m.ctx, func() error {
				contents = stream.compressContents(contents)
				return nil
			})
		}
		if err == nil {
			err = stream.sendMessage(pages, contents)
		}
		if err != nil {
			return err
		}
	}
}
