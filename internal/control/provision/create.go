package provision

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/disk/checkpoint"
	"evac/internal/format/wire"
)

// ErrExists means that the name belongs to a VM with another spec.
var ErrExists = wire.NewError("vm_exists", "a VM with this name and another spec exists")

// creationBackoff follows a failed attempt, and the sight of another creation or a deletion in progress.
var creationBackoff = retry.Backoff{Min: 50 * time.Millisecond, Max: 200 * time.Millisecond}

// errRetry marks an attempt that failed for a reason that another attempt may not meet.
var errRetry = errors.New("the creation did not complete")

// Request describes a VM to create.
type Request struct {
	Spec      vmrecord.Spec
	IsStopped bool
	// AwaitsImport implies IsStopped. See vmrecord.ImportAwaited.
	AwaitsImport bool
	// IsRetained reports that RetainObjects has been called for the VM that ReplaceVM deletes.
	IsRetained bool
	// IsValidation makes ReplaceVM end after the allocation, which it releases.
	IsValidation bool

	// replacedVM, unless it is zero, limits the creation to the time in which that VM has a catalog.PendingReplacement.
	replacedVM ids.VMID
	// keptAddress is the vmrecord.Replacement.KeptAddress.
	keptAddress string
	// predecessors and pendingUpdate are those of the vmrecord.Record.
	predecessors  []ids.VMID
	pendingUpdate vmrecord.PendingUpdate
}

func (r Request) needsOwner() bool { return !r.IsStopped && !r.AwaitsImport }

// creation is one attempt to create a VM.
type creation struct {
	Request
	vm ids.VMID
	// entryName is the name of the catalog entry: Spec.Name, or a staging name.
	entryName string
	// replaced is the VM that is deleted before this one starts, or zero.
	replaced vmrecord.Record
	// zones is set by chooseZones.
	zones []string

	// allocateResources sets pools, entry and owner. owner is zero unless memory is reserved on it.
	pools addresspool.Set
	entry catalog.Entry
	owner vmrecord.Owner
	// imageID is zero unless the disk is a clone of origin.
	imageID vmrecord.ImageID
	origin  checkpoint.Manifest
}

func (c *creation) getDemand() placement.Demand {
	cpu := placement.GetCPUDemand(vmrecord.Record{Spec: c.Spec})
	cpu.MustFit = cpu.Count > 0
	demand := placement.Demand{
		VM: c.vm, MemoryBytes: c.Spec.MemoryBytes, Priority: c.Spec.Priority, AntiAffinityGroup: c.Spec.AntiAffinityGroup,
		ReplacedVM: c.replaced.ID, Driver: c.Spec.Driver, Zones: c.zones, CPU: cpu, IsNew: true,
	}
	demand.Address, _ = netip.ParseAddr(c.getRequestedAddress()) // A spec may request none.
	if c.Spec.Zone != "" {
		demand.Zones = []string{c.Spec.Zone}
	}
	return demand
}

// CreateVM returns the entry of a VM, and whether this call created it.
func (p *Provisioner) CreateVM(ctx context.Context, request Request) (entry catalog.Entry, created bool, err error) {
	ctx, cancel := p.withTimeout(ctx, CreateTimeout)
	defer cancel()
	name := request.Spec.Name
	// A creation takes its name before any capacity. So a refusal is final only if the name is still
	// free after it; otherwise an identical request may hold the capacity.
	var refusal error
	vm := ids.New[ids.VMID]()
	p.Placer.OpenConnections(vm)
	for failureCount := 0; ; vm = ids.New[ids.VMID]() {
		entry, err = p.Catalog.GetEntry(ctx, name)
		switch {
		case errors.Is(err, catalog.ErrNotFound) && refusal != nil:
			return entry, false, refusal
		case errors.Is(err, catalog.ErrNotFound):
			entry, err = p.attemptCreation(ctx, &creation{Request: request, vm: vm, entryName: name})
			if errors.Is(err, placement.ErrNoCapacity) {
				refusal = err
				continue
			}
			if !errors.Is(err, errRetry) {
				return entry, err == nil, err
			}
		case err != nil:
			return entry, false, err
		case entry.State != catalog.EntryActive || entry.Record.Intent == vmrecord.IntentDeleted:
			refusal, err = nil, fmt.Errorf("another creation or a deletion of VM %s is still in progress", name)
		case entry.Record.GetDesiredSpec().Equal(request.Spec):
			return entry, false, nil
		default:
			return entry, false, fmt.Errorf("VM %s: %w", name, ErrExists)
		}
		if failureCount++; workqueue.Sleep(ctx, creationBackoff.DrawDelay(failureCount)) != nil {
			return catalog.Entry{}, false, err
		}
	}
}

func (p *Provisioner) attemptCreation(ctx context.Context, c *creation) (catalog.Entry, error) {
	defer p.chooseZones(ctx, c)()
	if err := p.allocateResources(ctx, c); err != nil {
		return catalog.Entry{}, err
	}
	if err := p.activateCreation(ctx, c); err != nil && p.cancelCreation(ctx, c, true) {
		return catalog.Entry{}, fmt.Errorf("%w: %w", errRetry, err)
	}
	NoteEffect(ctx)
	return c.entry, nil
}

// allocateResources obtains everything that can be refused: the entry with its address, the memory
// and the disk. After an error it holds nothing.
func (p *Provisioner) allocateResources(ctx context.Context, c *creation) (err error) {
	if err := p.loadOrigin(ctx, c); err != nil {
		return err
	}
	if c.pools, err = p.LoadPools(ctx, c.Spec); err != nil {
		return err
	}
	// The probe keeps requests that cannot fit out of the catalog's log.
	if c.needsOwner() && !c.replaced.HasOwner() {
		if err := p.Placer.ProbeMemory(ctx, c.getDemand()); err != nil {
			return err
		}
	}
	diskHosts, err := p.Placer.ChooseDiskHosts(ctx, c.vm, c.Spec.DiskBytes)
	// The disk of a new, stopped VM stays empty until ValidateFirstUse has passed.
	if isEmpty := c.IsStopped && !c.AwaitsImport && c.replaced.ID == 0; err == nil && !isEmpty {
		err = p.admitDisk(ctx, diskrisk.Disk{ID: c.vm, Hosts: diskHosts, Bytes: c.Spec.DiskBytes})
	}
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			p.Placer.WithdrawDisk(ctx, c.vm, diskHosts)
		}
	}()
	summary := catalog.Summary{Record: vmrecord.Record{ID: c.vm, Spec: c.Spec, ImageID: c.imageID}}
	if summary.Voters, err = p.chooseVotersOfNewVM(ctx, c.vm, diskHosts); err != nil {
		return err
	}
	summary.Record.Spec.Name = c.entryName
	summary.SetDisk(diskrecord.NewLogRecord(c.Spec.DiskBytes, diskHosts))
	registerEntry := p.Catalog.Register
	if c.needsPoolAddress() || c.keptAddress != "" {
		registerEntry = p.Catalog.RegisterWithoutAddress
	}
	if c.entry, err = registerEntry(ctx, summary, c.replacedVM); err != nil {
		return err
	}
	if c.entry.Record.ID != c.vm {
		return fmt.Errorf("%w: another creation took the name", errRetry)
	}
	if c.getRequestedAddress() != "" && !c.inheritsAddress() {
		if err := p.claimRequestedAddress(ctx, c); err != nil {
			p.cancelCreation(ctx, c, false)
			return err
		}
	}
	if c.needsOwner() {
		if c.owner, err = p.reserveMemory(ctx, c); err != nil {
			p.cancelCreation(ctx, c, false)
			return err
		}
	}
	if c.needsPoolAddress() {
		if err := p.claimPoolAddress(ctx, c); err != nil {
			p.cancelCreation(ctx, c, false)
			return err
		}
	}
	if err := p.confirmPublicAddress(ctx, c); err != nil {
		p.cancelCreation(ctx, c, false)
		return fmt.Errorf("%w: %w", errRetry, err)
	}
	attemptCtx, cancel := p.withTimeout(ctx, attemptTimeout)
	defer cancel()
	stopRenewals := p.startRenewals(attemptCtx, c.owner.Host, c.getDemand())
	err = p.createDiskAndAddress(attemptCtx, c, diskHosts)
	if stopRenewals(); err != nil {
		p.cancelCreation(ctx, c, false)
		return fmt.Errorf("%w: %w", errRetry, err)
	}
	return nil
}

// reserveMemory falls back on the memory that the replaced VM will free.
func (p *Provisioner) reserveMemory(ctx context.Context, c *creation) (vmrecord.Owner, error) {
	owner, err := p.Placer.ReserveMemory(ctx, c.getDemand())
	if errors.Is(err, placement.ErrNoCapacity) && c.replaced.HasOwner() {
		if owner, err := p.Placer.ReserveMemoryOn(ctx, c.replaced.Owner.Host, c.getDemand()); err == nil {
			return owner, nil
		}
	}
	return owner, err
}

// activateCreation creates the VM group and activates the entry. After an error the caller must call cancelCreation.
func (p *Provisioner) activateCreation(ctx context.Context, c *creation) error {
	record := vmrecord.NewRecord(c.vm, c.Spec, c.entry.Record.Address, c.owner, time.Now())
	record.Creator, record.ImageID, record.Predecessors = p.Placer.Transport.GetHost(), c.imageID, c.predecessors
	record.PendingUpdate = c.pendingUpdate
	record.AddressGeneration, record.NameGeneration = c.entry.Record.AddressGeneration, c.entry.Record.NameGeneration
	if !c.needsOwner() {
		record.Intent = vmrecord.IntentStopped
	}
	if c.AwaitsImport {
		record.ImportState = vmrecord.ImportAwaited
	}
	c.entry.Record = record
	attemptCtx, cancel := p.withTimeout(ctx, attemptTimeout)
	defer cancel()
	return p.createAndActivateVM(attemptCtx, c.entry)
}

// cancelCreation returns false if the creation has succeeded after all. The leader of the catalog
// shard removes what it leaves behind.
func (p *Provisioner) cancelCreation(ctx context.Context, c *creation, mayRun bool) bool {
	ctx, cancel := p.withTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if errors.Is(p.abandonCreation(ctx, c.entry, mayRun), errActivated) {
		return false
	}
	if c.owner.Host != 0 {
		p.Placer.CancelReservation(ctx, c.owner.Host, c.vm)
	}
	if c.imageID != 0 && !mayRun {
		_ = checkpoint.DeleteAll(ctx, p.Images.Objects.GetStore(), checkpoint.GetDiskPrefix(c.vm)) // A restore ignores the manifest that remains.
	}
	return true
}

// createDiskAndAddress returns when ctx ends, although CreateDisk may then still be cleaning up.
func (p *Provisioner) createDiskAndAddress(ctx context.Context, c *creation, diskHosts []ids.HostID) error {
	diskCreated := make(chan error, 1)
	go func() { diskCreated <- p.createDisk(ctx, c, diskHosts) }()
	var err error
	if !c.inheritsAddress() {
		err = p.createAddressGroup(ctx, c.entry)
	}
	select {
	case diskErr := <-diskCreated:
		return errors.Join(diskErr, err)
	case <-ctx.Done():
		return fmt.Errorf("create the disk on hosts %v: %w", diskHosts, ctx.Err())
	}
}

func (p *Provisioner) createAndActivateVM(ctx context.Context, entry catalog.Entry) error {
	record := entry.Record
	if err := vmrecord.Type.Create(ctx, p.Groups, record.ID, entry.Voters, record); err != nil {
		return err
	}
	return p.Catalog.ActivateEntry(ctx, record)
}
