package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/objectstore"
)

const (
	// maxFanout bounds the number of VMs that are recovered at once times the number of agents, all of which each recovery calls.
	maxFanout = 50_000
	// silenceTimeout exceeds the time that gossip needs to report a crash.
	silenceTimeout      = 30 * time.Second
	silencePollInterval = time.Second
)

// Disks is the part of a replication protocol that a recovery uses. Each method is idempotent. Those that take
// a selection return a *diskcopy.SilenceError if one of its required hosts does not answer.
type Disks interface {
	// SurveyCopies asks each of agents once, and changes nothing.
	SurveyCopies(ctx context.Context, disk ids.VMID, agents []ids.HostID) diskcopy.Survey
	// SalvageCopies makes a copy of the files of disk that no manifest names on each of hosts. The next survey has the result.
	SalvageCopies(ctx context.Context, disk ids.VMID, hosts []ids.HostID, sizeBytes int64)
	// RebuildGroup is multiraft.Node.ForceRecover with selection in the first state of the new generation. If no replica of the
	// group is left, it creates the group again unless voters is empty.
	RebuildGroup(ctx context.Context, disk ids.VMID, agents, voters []ids.HostID, selection diskcopy.Selection) error
	// CommitSelection records selection in a group that has a majority. It has no effect after RebuildGroup.
	CommitSelection(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) error
	// RestoreReplica follows the commit of selection, and returns nil once the disk can be attached.
	RestoreReplica(ctx context.Context, disk ids.VMID, selection diskcopy.Selection) error
	// ResumeDisk lets a usable disk continue without the replicas that do not answer. If the object store has
	// checkpoints that its record lacks, it fails, or with acceptsRecord lets new ones follow them.
	ResumeDisk(ctx context.Context, disk ids.VMID, acceptsRecord bool) error
	// DeleteFork deletes the forked copy of disk on host.
	DeleteFork(ctx context.Context, disk ids.VMID, host ids.HostID) error
}

// Recoverer has no state of its own.
type Recoverer struct {
	Groups  *multiraft.Node
	Catalog *catalog.Client
	Placer  *placement.Placer
	Objects *objectstore.Follower
	Disks   Disks
}

// Result describes a recovery, or what it would do in a dry run.
type Result struct {
	// Groups were rebuilt.
	Groups []ids.GroupID
	// VMs has those that needed a recovery, in order of name.
	VMs []VMResult
	// Failures has an error for the catalog, and for each VM that is missing from it.
	Failures []error
	// Warnings says what the recovery cannot know.
	Warnings []string
	// DownHosts names the members of the rebuilt groups that are down, and DownGateways the gateways. They may only be partitioned.
	DownHosts, DownGateways []string
}

// VMResult describes the recovery of one VM.
type VMResult struct {
	Name string
	ID   ids.VMID
	Plan Plan
	// Source is the name of the copy from which the disk continues, or empty.
	Source string
	// Copies has those that an operator can name, latest first.
	Copies []CopyDescription
	// Err is Plan.Err, or the failure of the last stage.
	Err error
}

// CopyDescription describes one copy of a disk to the operator.
type CopyDescription struct {
	Name, Description string
}

// run is one request.
type run struct {
	*Recoverer
	request Request
	// silenceDeadline ends the wait for agents that gossip lists as alive, for all VMs together.
	silenceDeadline time.Time
	// storeTimeout is the error of a read that has waited for the object store in vain. Later VMs do not repeat that wait.
	storeTimeout atomic.Pointer[error]
	// catalogDone is closed when this run has finished with the shards.
	catalogDone chan struct{}

	mu     sync.Mutex
	result Result
	// members has the last known voters of the groups that the run rebuilds.
	members []ids.HostID
}

func (r *Recoverer) newRun(request Request) *run {
	return &run{Recoverer: r, request: request, silenceDeadline: time.Now().Add(silenceTimeout), catalogDone: make(chan struct{})}
}

// RecoverAll recovers the catalog and, at the same time, every VM that needs it.
func (r *Recoverer) RecoverAll(ctx context.Context, request Request) Result {
	return r.newRun(request).recoverCluster(ctx, true)
}

// RecoverCatalog starts a new generation of each catalog shard that has no majority, even if a majority
// of an earlier generation runs. It returns once their leaders have rebuilt them from the VM groups.
func (r *Recoverer) RecoverCatalog(ctx context.Context, request Request) Result {
	return r.newRun(request).recoverCluster(ctx, false)
}

// RecoverVM recovers the VM of summary, also if the catalog does not list it. The result has exactly one VM.
func (r *Recoverer) RecoverVM(ctx context.Context, summary catalog.Summary, request Request) Result {
	request.IsForOneVM = true
	current := r.newRun(request)
	close(current.catalogDone)
	discover := sync.OnceValue(func() catalog.Discovery { return current.discoverVMs(ctx) })
	current.result.VMs = []VMResult{current.recoverVM(ctx, summary, discover, false)}
	return current.finishResult(ctx)
}

func (r *run) recoverCluster(ctx context.Context, includesVMs bool) Result {
	// The rebuild of a shard drops its pending replacements, so they are read first.
	discovery := r.discoverVMs(ctx)
	var shards catalogResult
	go func() {
		defer close(r.catalogDone)
		shards = r.recoverCatalog(ctx, !includesVMs)
	}()
	recoverVMs := func(summaries []catalog.Summary, onlyDeletes bool) {
		var recoveries errgroup.Group
		recoveries.SetLimit(maxFanout / max(len(r.listAgents()), 1))
		for _, summary := range summaries {
			recoveries.Go(func() error {
				result := r.recoverVM(ctx, summary, func() catalog.Discovery { return discovery }, onlyDeletes)
				if r.mu.Lock(); result.Plan.Action == ActionDelete || result.Plan.Action != ActionNone && !errors.Is(result.Err, ErrDeleted) {
					r.result.VMs = append(r.result.VMs, result)
				}
				r.mu.Unlock()
				return nil
			})
		}
		_ = recoveries.Wait() // The errors are in the result.
	}
	// The creation of a VM with revision zero is unfinished.
	created := slices.DeleteFunc(slices.Clone(discovery.VMs), func(summary catalog.Summary) bool { return summary.Record.Revision == 0 })
	if includesVMs {
		recoverVMs(created, false)
	}
	<-r.catalogDone
	if deleted := r.findMissingVMs(ctx, discovery, shards, includesVMs); !includesVMs {
		recoverVMs(slices.DeleteFunc(created, func(summary catalog.Summary) bool { return !deleted[summary.Record.ID] }), true)
	}
	return r.finishResult(ctx)
}

// recoverVM runs the three stages. With onlyDeletes, every other plan than ActionDelete becomes ActionNone.
func (r *run) recoverVM(ctx context.Context, summary catalog.Summary, discover func() catalog.Discovery, onlyDeletes bool) VMResult {
	evidence := r.collectEvidence(ctx, summary, discover)
	result := VMResult{Name: summary.Record.Spec.Name, ID: summary.Record.ID, Plan: ComputePlan(evidence, r.request)}
	if hosts := result.Plan.SalvageHosts; len(hosts) > 0 && !r.request.IsDryRun && !onlyDeletes {
		r.Disks.SalvageCopies(ctx, result.ID, hosts, max(getLargestSize(evidence), selectSettings(evidence).Spec.DiskBytes))
		evidence = r.collectEvidence(ctx, summary, discover)
		evidence.IsSalvaged = true
		result.Plan = ComputePlan(evidence, r.request)
	}
	if ctx.Err() != nil { // The evidence is incomplete.
		result.Plan = Plan{Action: ActionRefuse, Err: ctx.Err()}
	} else if onlyDeletes && result.Plan.Action != ActionDelete {
		result.Plan = Plan{Action: ActionNone}
	}
	for _, candidate := range listCandidates(evidence) {
		result.Copies = append(result.Copies, CopyDescription{evidence.getCopyName(*candidate.source), describeCandidate(evidence, candidate)})
	}
	if disk := result.Plan.Disk; disk != nil && disk.Source != nil {
		result.Source = evidence.getCopyName(*disk.Source)
	}
	var rebuilt []ids.GroupID
	if r.request.IsDryRun {
		rebuilt, result.Err = listGroups(result.ID, result.Plan.Groups), result.Plan.Err
	} else {
		rebuilt, result.Err = r.applyPlan(ctx, evidence, &result.Plan)
	}
	r.addRebuiltGroups(rebuilt, summary.Voters)
	return result
}

func listGroups(vm ids.VMID, kinds []ids.GroupKind) (groups []ids.GroupID) {
	for _, kind := range kinds {
		groups = append(groups, vm.GetGroup(kind))
	}
	return groups
}

func (r *run) listAgents() []ids.HostID { return membership.ListAgents(r.Placer.Members) }

func (r *run) addRebuiltGroups(groups []ids.GroupID, voters []ids.HostID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.result.Groups = append(r.result.Groups, groups...); len(groups) > 0 {
		r.members = append(r.members, voters...)
	}
}

func (r *run) addFailure(format string, arguments ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Failures = append(r.result.Failures, fmt.Errorf(format, arguments...))
}

// finishResult follows the end of all goroutines of the run.
func (r *run) finishResult(ctx context.Context) Result {
	slices.SortFunc(r.result.Groups, func(a, b ids.GroupID) int { return cmp.Compare(a.String(), b.String()) })
	slices.SortFunc(r.result.VMs, func(a, b VMResult) int { return cmp.Compare(a.Name, b.Name) })
	if len(r.result.Groups) > 0 {
		r.result.DownHosts, r.result.DownGateways = r.listDownNodes(ctx)
		r.result.Warnings = append(r.result.Warnings, describeDownNodes(r.result.DownHosts, r.result.DownGateways)...)
	}
	return r.result
}
