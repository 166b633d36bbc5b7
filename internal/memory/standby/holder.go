package standby

import (
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/placement"
	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// leaseDuration is how long a holder keeps a copy after the last renewal.
	leaseDuration = 45 * time.Second
	// Disk replicas matter more than copies: a copy is accepted only if the disk is then at most
	// admissionDiskFraction full, and copies are dropped above evictionDiskFraction.
	admissionDiskFraction = 0.8
	evictionDiskFraction  = 0.9
)

var errUnknownCopy = wire.NewError("standby.unknown_copy", "the host does not hold the standby copy")

// copyRequest asks a host about, or for, a new copy.
type copyRequest struct {
	ID        copyID
	VM        ids.VMID
	Name      string
	PageCount uint32
}

func (r copyRequest) getSizeBytes() int64 { return int64(r.PageCount) * memory.PageSize }

// offer describes a host that would accept a copy.
type offer struct {
	// HeldBytes is the size of all held copies. ZoneBytes counts those whose owner is in the
	// caller's zone, and CallerBytes those that the caller owns.
	HeldBytes, ZoneBytes, CallerBytes int64
	FreeMemoryBytes                   int64
}

// renewal describes the holder as a target.
type renewal struct {
	// ReadBytesPerSecond is zero if it is unknown.
	ReadBytesPerSecond int64
	FreeMemoryBytes    int64
}

var (
	offerMethod  = transport.Method[copyRequest, offer]{Name: "standby.offer", Class: linksched.ClassControl}
	createMethod = transport.Method[copyRequest, struct{}]{Name: "standby.create", Class: linksched.ClassControl}
	renewMethod  = transport.Method[copyID, renewal]{Name: "standby.renew", Class: linksched.ClassControl}
	removeMethod = transport.Method[copyID, struct{}]{Name: "standby.remove", Class: linksched.ClassControl}
)

type heldCopy struct {
	copyRequest
	file         *pageFile
	releaseSpace func()
	// Manager.mu guards the rest.
	owner     ids.HostID
	renewTime time.Time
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

func (m *Manager) admitCopy(request copyRequest) error {
	usage, sizeBytes := m.config.Disks.GetUsage(), request.getSizeBytes()
	switch {
	case sizeBytes == 0 || sizeBytes > memory.MaxSizeBytes:
		return fmt.Errorf("standby copy of VM %s has the invalid page count %d", request.Name, request.PageCount)
	case m.config.Disabled || m.config.Ledger.GetMemoryLoad().ClosedReason != "":
		return fmt.Errorf("%w: the host accepts no standby copies", placement.ErrNoCapacity)
	case float64(usage.UsedBytes+sizeBytes) > admissionDiskFraction*float64(usage.CapacityBytes):
		return fmt.Errorf("%w: disk: a standby copy needs %d bytes, and %d of %d are used", placement.ErrNoCapacity, sizeBytes, usage.UsedBytes, usage.CapacityBytes)
	}
	return nil
}

func (m *Manager) handleOffer(_ context.Context, from ids.HostID, request copyRequest) (offer, error) {
	if err := m.admitCopy(request); err != nil {
		return offer{}, err
	}
	reply := offer{FreeMemoryBytes: m.config.Ledger.GetMemoryLoad().GetAvailableBytes(true)}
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

func (m *Manager) handleCreate(_ context.Context, from ids.HostID, request copyRequest) (struct{}, error) {
	if err := m.enterHandler(); err != nil {
		return struct{}{}, err
	}
	defer m.tasks.Done()
	if err := m.admitCopy(request); err != nil {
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
	created := &heldCopy{copyRequest: request, file: file, releaseSpace: releaseSpace, owner: from, renewTime: time.Now()}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isLeaving || m.ctx.Err() != nil {
		m.tasks.Go(func() { m.removeFile(created) })
		return struct{}{}, fmt.Errorf("%w: the host is leaving", placement.ErrNoCapacity)
	}
	for _, held := range m.held {
		if held.VM == request.VM || held.ID == request.ID {
			m.dropCopyLocked(held, "a new copy replaces it")
		}
	}
	m.held[request.ID] = created
	return struct{}{}, nil
}

func (m *Manager) handleRenew(_ context.Context, from ids.HostID, id copyID) (renewal, error) {
	reply := renewal{ReadBytesPerSecond: m.probe.bytesPerSecond.Load(), FreeMemoryBytes: m.config.Ledger.GetMemoryLoad().GetAvailableBytes(true)}
	m.mu.Lock()
	defer m.mu.Unlock()
	held, ok := m.held[id]
	if !ok {
		return renewal{}, fmt.Errorf("copy %016x: %w", uint64(id), errUnknownCopy)
	}
	held.owner, held.renewTime = from, time.Now()
	return reply, nil
}

func (m *Manager) handleRemove(_ context.Context, _ ids.HostID, id copyID) (struct{}, error) {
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

func (m *Manager) dropCopy(id copyID, reason string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if held, ok := m.held[id]; ok {
		m.dropCopyLocked(held, reason)
	}
}

// expireCopies drops the copies whose lease has ended, and others while the disk is too full.
func (m *Manager) expireCopies() {
	usage := m.config.Disks.GetUsage()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, held := range m.held {
		if time.Since(held.renewTime) > leaseDuration {
			m.dropCopyLocked(held, "its lease has ended")
		}
	}
	for _, held := range m.held {
		if float64(usage.UsedBytes-m.removingBytes) > evictionDiskFraction*float64(usage.CapacityBytes) {
			m.dropCopyLocked(held, "the disk is nearly full")
		}
	}
}

func (m *Manager) serveUpload(stream *blockStream, header streamHeader) error {
	held, err := m.getHeldCopy(header.Location.ID)
	if err != nil {
		return err
	}
	stream.pageCount = held.PageCount
	buffer := newBlockBuffer()
	for {
		pages, contents, err := stream.readContents()
		if err != nil {
			return err
		}
		if pages.mask == 0 {
			err = stream.sendMessage(pages, nil)
		} else {
			err = m.storePages(held, pages, contents, buffer)
		}
		if err != nil {
			return err
		}
	}
}

// storePages drops the copy if the disk fails or is full.
func (m *Manager) storePages(held *heldCopy, pages selection, contents, buffer []byte) error {
	for m.isYielding() {
		if err := workqueue.Sleep(m.ctx, quietDelay/4); err != nil {
			return err
		}
	}
	if err := m.storeThrottle.delayBlock(m.ctx, m.computeStoreDelay); err != nil {
		return err
	}
	m.writeSlots <- struct{}{}
	err := held.file.writePages(pages, contents, buffer)
	<-m.writeSlots
	if err != nil {
		m.dropCopy(held.ID, err.Error())
		return err
	}
	m.recordUpload(held, pages)
	return nil
}

func (m *Manager) serveFetch(stream *blockStream, header streamHeader) error {
	defer m.yieldToMigration()()
	held, err := m.getHeldCopy(header.Location.ID)
	if err != nil {
		return err
	}
	stream.pageCount = held.PageCount
	buffer := newBlockBuffer()
	for {
		pages, _, err := stream.readMessage()
		if err != nil {
			return err
		}
		contents, err := m.loadPages(m.ctx, held, pages, buffer)
		if err == nil {
			err = stream.sendMessage(pages, stream.compressContents(contents))
		}
		if err != nil {
			return err
		}
	}
}
