package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/provision"
	"evac/internal/memory/migration"
	"evac/internal/operator/clusterstate"
)

const (
	defaultDriver = "process"
	// pollInterval is how often a call that waits for a VM reads its state.
	pollInterval = 20 * time.Millisecond
	// publishTimeout bounds the update of the catalog that lets a caller list its own change.
	publishTimeout = time.Second
)

func (s *Server) parseSpec(ctx context.Context, message *evacv1.VMSpec) (vmrecord.Spec, error) {
	spec := vmrecord.Spec{
		Name: message.GetName(), MemoryBytes: message.GetMemoryBytes(), DiskBytes: message.GetDiskBytes(),
		Priority: message.GetPriority(), Labels: message.GetLabels(), AntiAffinityGroup: message.GetAntiAffinityGroup(),
		Driver: ParseDriverName(message.GetDriver()), DriverOptions: message.GetDriverOptions(), Probe: ParseProbe(message.GetProbe()),
		Image: message.GetImage(), SnapshotSchedule: ParseSnapshotSchedule(message.GetSnapshotSchedule()),
		FailoverTimeout: message.GetFailoverTimeout().AsDuration(), SuspendTimeout: ParseSuspendTimeout(message.GetSuspendTimeout()), Boot: ParseBootData(message),
		Ingress: vmrecord.NormalizeIngress(message.GetIngress()), Address: message.GetAddress(), Zone: message.GetZone(),
	}
	if err := cmp.Or(ParsePublicAccess(message, &spec), spec.Validate()); err != nil {
		return spec, err
	}
	if spec.Address != "" {
		if _, err := s.Catalog.ParseRequestedAddress(spec.Address); err != nil {
			return spec, err
		}
	}
	spec.MemoryBytes, spec.DiskBytes = RoundUpSizes(spec.Driver, spec.MemoryBytes, spec.DiskBytes)
	guestDriver, ok := s.Drivers[spec.Driver]
	if !ok {
		return spec, fmt.Errorf("%w: driver %.40q is not one of %v", vmrecord.ErrInvalidSpec, spec.Driver, slices.Sorted(maps.Keys(s.Drivers)))
	}
	if spec.Driver == defaultDriver && !spec.Boot.IsZero() {
		return spec, fmt.Errorf("%w: SSH keys, user data and DNS servers need the qemu driver", vmrecord.ErrInvalidSpec)
	}
	if err := s.validateOptions(ctx, guestDriver, spec); err != nil {
		return spec, err
	}
	return spec, s.validateSchedulable(ctx, spec)
}

// ParseBootData returns the fields of message from which the guest configures itself.
func ParseBootData(message *evacv1.VMSpec) vmrecord.BootData {
	return vmrecord.BootData{SSHKeys: message.GetSshKeys(), UserData: message.GetUserData(), DNSServers: message.GetDnsServers()}
}

// findVM returns the catalog entry of an acknowledged VM.
func (s *Server) findVM(ctx context.Context, name string) (catalog.Entry, error) {
	return requireCreatedVM(s.findVMOrReplacement(ctx, name))
}

// requireCreatedVM takes the result of a lookup, and refuses a pending replacement.
func requireCreatedVM(entry catalog.Entry, err error) (catalog.Entry, error) {
	if err == nil && entry.IsPendingReplacement() {
		err = newError(connect.CodeFailedPrecondition, "VM %s: %s", entry.Record.Spec.Name, entry.Record.WaitReason)
	}
	return entry, err
}

func (s *Server) findVMOrReplacement(ctx context.Context, name string) (catalog.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	entry, err := s.Catalog.GetEntryOrReplacement(ctx, name)
	if err == nil && entry.State != catalog.EntryActive {
		err = fmt.Errorf("VM %q: %w", name, catalog.ErrNotFound)
	}
	s.Catalog.RefreshMissingPools(ctx, entry)
	return entry, err
}

// refreshEntry replaces the catalog's copy of the record by the current one.
func (s *Server) refreshEntry(ctx context.Context, entry catalog.Entry) (_ catalog.Entry, err error) {
	name := entry.Record.Spec.Name
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if entry.Record, err = vmrecord.Type.Read(ctx, s.Groups, entry.Record.ID); err != nil {
		return entry, fmt.Errorf("the group of VM %s does not answer; see evac status: %w", name, err)
	}
	return entry, nil
}

// convertAndPublish returns a VM that the caller has changed.
func (s *Server) convertAndPublish(ctx context.Context, entry catalog.Entry) *evacv1.VM {
	s.publishRecord(ctx, entry.Record)
	// The catalog learns of a recovery seconds later.
	if entry.DiskLost {
		if disk, isRead := s.readDiskRecord(ctx, entry.Record.ID); isRead {
			entry.SetDisk(disk)
		}
	}
	return s.convertVM(entry.Summary)
}

func (s *Server) publishRecord(ctx context.Context, record vmrecord.Record) {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	_ = s.Catalog.PublishRecord(ctx, record) // The group's leader publishes it too.
}

// CreateVM implements the API call of the same name.
func (s *Server) CreateVM(ctx context.Context, request *evacv1.CreateVMRequest) (*evacv1.CreateVMResponse, error) {
	spec, err := s.parseSpec(ctx, request.Spec)
	if err != nil {
		return nil, err
	}
	if err := s.validateNoLaterDeletion(ctx, spec.Name, getArrival(ctx)); err != nil {
		return nil, err
	}
	entry, created, err := s.Provisioner.CreateVM(ctx, provision.Request{Spec: spec, IsStopped: request.Stopped, AwaitsImport: request.AwaitsImport})
	if err != nil {
		s.recordRefusal(ctx, spec, err)
		return nil, err
	}
	return &evacv1.CreateVMResponse{Vm: s.convertVM(entry.Summary), Created: created}, nil
}

// ValidateVMSpec implements the API call of the same name.
func (s *Server) ValidateVMSpec(ctx context.Context, request *evacv1.ValidateVMSpecRequest) (*evacv1.ValidateVMSpecResponse, error) {
	spec, err := s.parseSpec(ctx, request.Spec)
	if err == nil && !request.Update && spec.Image != "" {
		_, err = s.Provisioner.FindOrigin(ctx, spec)
	}
	if err == nil && !request.Update {
		_, err = s.Provisioner.LoadPools(ctx, spec)
	}
	if err == nil && request.Update && spec.UsesPublicAddress() {
		if entry, findErr := s.findVM(ctx, spec.Name); findErr == nil {
			err = s.validatePoolUpdate(ctx, entry.Record, spec)
		}
	}
	return &evacv1.ValidateVMSpecResponse{}, err
}

// GetVM implements the API call of the same name.
func (s *Server) GetVM(ctx context.Context, request *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	entry, err := s.findVMOrReplacement(ctx, request.Name)
	if err != nil {
		return nil, err
	} else if entry.IsPendingReplacement() {
		return &evacv1.GetVMResponse{Vm: s.convertVM(entry.Summary)}, nil
	}
	outages, err := s.Cluster.FindOutages(ctx, entry)
	if err != nil {
		return nil, err
	}
	outage := outages[entry.Record.ID]
	if len(outage.LeaderlessGroups) > 0 {
		return &evacv1.GetVMResponse{Vm: s.convertVMWithOutage(entry.Summary, outage)}, nil
	}
	if entry, err = s.refreshEntry(ctx, entry); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var reads sync.WaitGroup
	reads.Go(func() {
		if disk, err := diskrecord.Type.Read(ctx, s.Groups, entry.Record.ID); err == nil {
			entry.SetDisk(disk)
		}
	})
	vm := entry.Record.ID
	kinds := []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress}
	groups := make([]*evacv1.Group, len(kinds))
	for index, kind := range kinds {
		reads.Go(func() {
			info, _ := s.Groups.GetGroupInfo(ctx, vm.GetGroup(kind)) // A group that does not answer shows no leader.
			groups[index] = s.convertGroup(kind, info)
		})
	}
	var activity *evacv1.VMActivity
	if request.IncludeActivity && entry.Record.HasOwner() {
		activity = s.fetchOptionalActivity(ctx, vm, entry.Record.Owner.Host)
	}
	reads.Wait()
	converted := s.convertVMWithOutage(entry.Summary, outage)
	converted.Groups, converted.Activity = groups, activity
	getArrival(ctx).connection.recordSpecRead(entry.Record)
	return &evacv1.GetVMResponse{Vm: converted}, nil
}

// ListVMs implements the API call of the same name.
func (s *Server) ListVMs(ctx context.Context, request *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	var listing *clusterstate.LeaderListing
	if request.Name == "" && request.Host == "" && len(request.Labels) == 0 {
		listing = s.Cluster.StartLeaderListing(ctx)
	}
	entries, unavailableShards, err := s.listEntries(ctx, request)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry catalog.Entry) bool { return !matchesFilter(entry.Summary, request) })
	catalogEnd := time.Now()
	outages, err := s.Cluster.FindListedOutages(ctx, listing, entries)
	if err != nil {
		return nil, err
	}
	defer s.logSlowSurvey("ListVMs", startTime, catalogEnd, time.Now())
	response := &evacv1.ListVMsResponse{UnavailableCatalogShards: unavailableShards}
	for _, entry := range entries {
		if vm := s.convertVMWithOutage(entry.Summary, outages[entry.Record.ID]); request.State == evacv1.VMState_VM_STATE_UNSPECIFIED || request.State == vm.State {
			response.Vms = append(response.Vms, vm)
		}
	}
	slices.SortFunc(response.Vms, func(a, b *evacv1.VM) int { return strings.Compare(a.Spec.Name, b.Spec.Name) })
	return response, nil
}

// listEntries returns the entry of request.Name, if there is one, or all entries if that is empty.
func (s *Server) listEntries(ctx context.Context, request *evacv1.ListVMsRequest) (_ []catalog.Entry, unavailableShards []int32, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if request.Name == "" {
		entries, errs := s.Catalog.ListEntriesAndReplacements(ctx)
		s.Catalog.RefreshMissingPools(ctx, entries...)
		unavailableShards, err = convertShardErrors(errs, request.AllowPartial)
		return entries, unavailableShards, err
	}
	entry, err := s.findVMOrReplacement(ctx, request.Name)
	if errors.Is(err, catalog.ErrNotFound) {
		return nil, nil, nil
	}
	return []catalog.Entry{entry}, nil, err
}

func hasLabels(labels, selector map[string]string) bool {
	for key, expected := range selector {
		if value, ok := labels[key]; !ok || value != expected {
			return false
		}
	}
	return true
}

// matchesFilter ignores filter.State.
func matchesFilter(summary catalog.Summary, filter *evacv1.ListVMsRequest) bool {
	return hasLabels(summary.Record.Spec.Labels, filter.Labels) && (filter.Host == "" || filter.Host == summary.Record.Owner.Name)
}

// UpdateVM implements the API call of the same name.
func (s *Server) UpdateVM(ctx context.Context, request *evacv1.UpdateVMRequest) (*evacv1.UpdateVMResponse, error) {
	spec, err := s.parseSpec(ctx, request.Spec)
	if err != nil {
		return nil, err
	}
	entry, err := s.findTargetVM(ctx, spec.Name, request.VmId)
	if err != nil {
		return nil, err
	}
	if err := s.validateAddressUpdate(ctx, entry.Record, spec); err != nil {
		return nil, err
	}
	former, precondition := entry.Record, s.requireUnchangedSpec(ctx, entry.Record.ID, request.Revision)
	if entry.Record, err = s.Provisioner.UpdateSpec(ctx, entry, spec, precondition); err != nil {
		return nil, err
	}
	if err := s.confirmPublicAddress(ctx, former, entry.Record, spec); err != nil {
		return nil, s.withdrawPublicAccess(ctx, entry, err)
	}
	return &evacv1.UpdateVMResponse{Vm: s.convertAndPublish(ctx, entry)}, nil
}

// validateAddressUpdate returns nil if spec fits the address that the VM of current has.
func (s *Server) validateAddressUpdate(ctx context.Context, current vmrecord.Record, spec vmrecord.Spec) error {
	if spec.Address != "" && spec.Address != current.Spec.Address && spec.Address != current.Address.String() {
		return newError(connect.CodeFailedPrecondition, "VM %s has the address %s, which only a replacement can change", spec.Name, current.Address)
	}
	return s.validatePoolUpdate(ctx, current, spec)
}

// changeIntent returns the VM with the record that has the new intent.
func (s *Server) changeIntent(ctx context.Context, request conditionalRequest, intent vmrecord.Intent, shutdownTimeout time.Duration) (catalog.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	entry, err := s.findTargetVM(ctx, request.GetName(), request.GetVmId())
	if err == nil && intent == vmrecord.IntentRunning {
		err = s.Provisioner.ValidateFirstUse(ctx, entry)
	}
	if err != nil {
		return entry, err
	}
	entry.Record, err = s.Provisioner.SetIntentIf(ctx, entry.Record, intent, shutdownTimeout, s.requireRevision(ctx, request.GetRevision()))
	if err != nil && !errors.Is(err, vmrecord.ErrConflict) {
		err = fmt.Errorf("VM %s: %w", request.GetName(), err)
	}
	return entry, err
}

// waitForRecord returns the first record, from the given one on, that isSettled accepts.
func (s *Server) waitForRecord(ctx context.Context, record vmrecord.Record, isSettled func(vmrecord.Record) bool) (_ vmrecord.Record, err error) {
	for name, vm := record.Spec.Name, record.ID; !isSettled(record); {
		if err = workqueue.Sleep(ctx, pollInterval); err == nil {
			record, err = vmrecord.Type.Read(ctx, s.Groups, vm)
		}
		if err != nil {
			return record, fmt.Errorf("VM %s: %w", name, err)
		}
	}
	return record, nil
}

// StartVM implements the API call of the same name. It also waits for the shutdown of a restart in progress.
func (s *Server) StartVM(ctx context.Context, request *evacv1.StartVMRequest) (*evacv1.StartVMResponse, error) {
	deadline := time.Now().Add(requestTimeout)
	entry, err := s.changeIntent(ctx, request, vmrecord.IntentRunning, 0)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(entry.Record.ShutdownTimeout))
	defer cancel()
	if entry.Record, err = s.waitForRecord(ctx, entry.Record, hasStartEnded); err != nil {
		return nil, err
	}
	return &evacv1.StartVMResponse{Vm: s.convertAndPublish(ctx, entry)}, nil
}

// hasStartEnded reports whether a VM that was started or restarted has booted, has a reason to wait, or was stopped again.
func hasStartEnded(record vmrecord.Record) bool {
	return !record.IsRestarting && (record.Intent != vmrecord.IntentRunning || record.Booted || record.WaitReason != "" || record.FailureCount > 0)
}

// readOwnedVM is readTargetVM for a VM that has an owner under expectedEpoch, or under any if that is zero.
func (s *Server) readOwnedVM(ctx context.Context, name, expectedID string, expectedEpoch uint64) (catalog.Entry, migration.Key, error) {
	entry, err := s.readTargetVM(ctx, name, expectedID)
	if err == nil {
		err = validateCounter(ctx, name, "epoch", uint64(entry.Record.Epoch), expectedEpoch)
	}
	if err == nil && !entry.Record.HasOwner() {
		err = newError(connect.CodeFailedPrecondition, "VM %s is not running; see evac vm show %s", name, name)
	}
	return entry, migration.Key{VM: entry.Record.ID, Epoch: entry.Record.Epoch}, err
}

// MigrateVM implements the API call of the same name.
func (s *Server) MigrateVM(ctx context.Context, request *evacv1.MigrateVMRequest) (*evacv1.MigrateVMResponse, error) {
	entry, key, err := s.readOwnedVM(ctx, request.Name, request.VmId, request.Epoch)
	if err != nil {
		return nil, err
	}
	migrateRequest := hostcontrol.MigrateRequest{Key: key}
	if request.TargetHost != "" {
		target, err := s.findAgent(ctx, request.TargetHost)
		if err != nil {
			return nil, err
		}
		if target.ID == entry.Record.Owner.Host {
			return nil, newError(connect.CodeFailedPrecondition, "VM %s already runs on host %s", request.Name, target.Name)
		}
		migrateRequest.Target = target.ID
	}
	result, err := hostcontrol.MigrateMethod.Call(ctx, s.Transport, entry.Record.Owner.Host, migrateRequest)
	if err != nil {
		return nil, s.explainMigrationError(ctx, entry.Record, err)
	}
	return &evacv1.MigrateVMResponse{
		Vm: s.describeMigratedVM(ctx, entry, result.Owner, result.Epoch), Duration: durationpb.New(result.Duration),
		Pause: durationpb.New(result.Pause), SentBytes: result.SentBytes,
	}, nil
}

// explainMigrationError gives callErr a definite code if a stop, restart or deletion has ended the guest of observed.
func (s *Server) explainMigrationError(ctx context.Context, observed vmrecord.Record, callErr error) error {
	if connect.CodeOf(convertError(callErr)) != connect.CodeUnavailable {
		return callErr
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	hasGuestEnded := func(record vmrecord.Record) bool { return !record.Booted || record.BootID != observed.BootID }
	record, err := vmrecord.Type.Read(ctx, s.Groups, observed.ID)
	if err == nil {
		record, err = s.waitForRecord(ctx, record, func(record vmrecord.Record) bool {
			return record.Intent == vmrecord.IntentRunning || hasGuestEnded(record)
		})
	}
	switch wasRequested := observed.Intent != vmrecord.IntentRunning || record.ChangeCount != observed.ChangeCount; {
	case errors.Is(err, multiraft.ErrGroupNotFound):
		return newError(connect.CodeNotFound, "VM %s has been deleted: %w", observed.Spec.Name, callErr)
	case err == nil && wasRequested && hasGuestEnded(record):
		return newError(connect.CodeFailedPrecondition, "the guest of VM %s has ended: %w", observed.Spec.Name, callErr)
	}
	return callErr
}

// describeMigratedVM falls back to the entry from before the move, so that a completed migration is not
// reported as a failure by an agent that cannot reach the group's leader.
func (s *Server) describeMigratedVM(ctx context.Context, entry catalog.Entry, owner vmrecord.Owner, epoch ids.Epoch) *evacv1.VM {
	if current, err := s.refreshEntry(ctx, entry); err == nil {
		return s.convertAndPublish(ctx, current)
	}
	entry.Record.Owner, entry.Record.Epoch = owner, epoch
	return s.convertVM(entry.Summary)
}

// CancelMigration implements the API call of the same name.
func (s *Server) CancelMigration(ctx context.Context, request *evacv1.CancelMigrationRequest) (*evacv1.CancelMigrationResponse, error) {
	entry, key, err := s.readOwnedVM(ctx, request.Name, request.VmId, request.Epoch)
	if err != nil {
		return nil, err
	}
	if _, err = hostcontrol.CancelMigrationMethod.Call(ctx, s.Transport, entry.Record.Owner.Host, key); err != nil {
		return nil, s.explainMigrationError(ctx, entry.Record, err)
	}
	return &evacv1.CancelMigrationResponse{}, nil
}
