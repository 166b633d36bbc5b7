package apiserver

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// clockTimeout bounds the reading of another host's clock.
const clockTimeout = 250 * time.Millisecond

var clockMethod = transport.Method[struct{}, time.Time]{Name: "api.clock", Class: linksched.ClassControl}

// ServeClock lets other agents compare their clocks with that of this host.
func ServeClock(t *transport.Transport) {
	clockMethod.Handle(t, func(context.Context, ids.HostID, struct{}) (time.Time, error) { return time.Now(), nil })
}

type conditionalRequest interface {
	GetName() string
	GetVmId() string
	GetRevision() uint64
}

// findTargetVM returns the VM that a change is meant for: the one with expectedID or, if that is
// empty, the one that had the name when the request was sent.
func (s *Server) findTargetVM(ctx context.Context, name, expectedID string) (catalog.Entry, error) {
	return requireCreatedVM(s.resolveName(ctx, name, expectedID, getArrival(ctx).isConnectionNew))
}

// findVMToErase is findTargetVM for a change that destroys the contents of the disk.
func (s *Server) findVMToErase(ctx context.Context, name, expectedID string) (catalog.Entry, error) {
	return requireCreatedVM(s.resolveName(ctx, name, expectedID, true))
}

func (s *Server) resolveName(ctx context.Context, name, expectedID string, isStrict bool) (catalog.Entry, error) {
	arrival := getArrival(ctx)
	entry, err := s.findVMOrReplacement(ctx, name)
	switch {
	case err != nil:
		return entry, err
	case expectedID != "":
		return entry, validateID("vm_id", name, entry.Record.ID, expectedID)
	}
	return entry, s.validateCreatedBefore(ctx, entry.Record, arrival, isStrict)
}

// readTargetVM is findTargetVM with the VM's current record.
func (s *Server) readTargetVM(ctx context.Context, name, expectedID string) (catalog.Entry, error) {
	entry, err := s.findTargetVM(ctx, name, expectedID)
	if err != nil {
		return entry, err
	}
	return s.refreshEntry(ctx, entry)
}

func validateID[ID ~uint64](field, name string, actual ID, expectedText string) error {
	expected, err := ids.Parse[ID](expectedText)
	if err != nil {
		return newError(connect.CodeInvalidArgument, "%s: %w", field, err)
	}
	if actual != expected {
		return newError(connect.CodeNotFound, "the name %s now belongs to ID %v, not to %s %v; nothing was changed", name, actual, field, expected)
	}
	return nil
}

// validateCreatedBefore refuses a VM that may be younger than the request. On a connection that was
// idle, the request is most likely new. Unless isStrict, it is refused only if it could be meant for a deleted VM.
func (s *Server) validateCreatedBefore(ctx context.Context, record vmrecord.Record, arrival arrival, isStrict bool) error {
	createTime := record.CreateTime.Add(-s.measureClockOffset(ctx, record.Creator))
	if !createTime.After(arrival.earliestSendTime) {
		return nil
	}
	if !isStrict && !createTime.After(arrival.time) {
		if wasDeleted, err := s.hasDeletionAfter(ctx, record.Spec.Name, time.Time{}); err != nil || !wasDeleted {
			return err
		}
	}
	return newRefusal(connect.CodeUnavailable, client.RefusalDelayed,
		"VM %s with ID %s may have been created after the request was sent, so it was not executed; repeat it, or set vm_id", record.Spec.Name, record.ID)
}

// validateNoLaterDeletion refuses a creation that may have been delayed by more than maxRequestDelay, past a deletion of name.
func (s *Server) validateNoLaterDeletion(ctx context.Context, name string, arrival arrival) error {
	if arrival.time.Sub(arrival.earliestSendTime) <= maxRequestDelay {
		return nil
	}
	if wasDeleted, err := s.hasDeletionAfter(ctx, name, arrival.earliestSendTime); err != nil || !wasDeleted {
		return err
	}
	return newRefusal(connect.CodeUnavailable, client.RefusalDelayed, "VM %s may have been deleted after the request was sent, so it was not executed; repeat it", name)
}

// hasDeletionAfter reports whether the event history has a deletion of a VM with name that is later than startTime.
func (s *Server) hasDeletionAfter(ctx context.Context, name string, startTime time.Time) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	history, shardErrors := s.Catalog.ListEvents(ctx, name, catalog.Cursor{})
	return slices.ContainsFunc(history.Events, func(event catalog.Event) bool {
		return event.Type == vmrecord.EventDeleted && event.Time.After(startTime)
	}), shardErrors.ToError()
}

// measureClockOffset returns by how much the clock of host is provably ahead of the local one, or
// behind it. That is zero if the host does not answer.
func (s *Server) measureClockOffset(ctx context.Context, host ids.HostID) time.Duration {
	if member, _ := s.Members.GetMember(host); !member.Alive {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	sendTime := time.Now()
	remoteTime, err := clockMethod.Call(ctx, s.Transport, host, struct{}{})
	if err != nil {
		return 0
	}
	return computeClockOffset(sendTime, remoteTime, time.Now())
}

// computeClockOffset returns the offset nearest to zero at which remoteTime lies within the round trip.
func computeClockOffset(sendTime, remoteTime, receiveTime time.Time) time.Duration {
	return min(max(0, remoteTime.Sub(receiveTime)), remoteTime.Sub(sendTime))
}

// getRevision returns the revision of the API, in which zero means no precondition.
func getRevision(record vmrecord.Record) uint64 { return record.ChangeCount + 1 }

// validateCounter compares a revision or an epoch. Without an expected value, actual is a valid
// substitute only if the agent has not stalled before reading it.
func validateCounter(ctx context.Context, name, field string, actual, expected uint64) error {
	switch expected {
	case 0:
		return getArrival(ctx).validateDelay()
	case actual:
		return nil
	}
	return newRefusal(connect.CodeAborted, client.RefusalOutdated, "VM %s has changed: its %s is %d, expected %d; the request was not executed", name, field, actual, expected)
}

func (s *Server) requireRevision(ctx context.Context, expected uint64) provision.Precondition {
	return func(record vmrecord.Record) error {
		if expected == 0 && s.mayPrecedeChange(ctx, getLatestChange(record)) {
			return newRefusal(connect.CodeUnavailable, client.RefusalDelayed,
				"VM %s may have been changed after the request was sent, so it was not executed; repeat it, or set revision", record.Spec.Name)
		}
		return validateCounter(ctx, record.Spec.Name, "revision", getRevision(record), expected)
	}
}

// requireUnchangedSpec is requireRevision for an update. One without a revision that follows a GetVM
// on its connection is the write of a read-modify-write, and needs the spec that was read.
func (s *Server) requireUnchangedSpec(ctx context.Context, vm ids.VMID, expectedRevision uint64) provision.Precondition {
	readSpec, wasRead := getArrival(ctx).connection.takeSpecRead(vm)
	return func(record vmrecord.Record) error {
		if expectedRevision == 0 && wasRead && !record.GetDesiredSpec().Equal(readSpec) {
			return newRefusal(connect.CodeAborted, client.RefusalOutdated, "VM %s was updated after this client read it; the request was not executed", record.Spec.Name)
		}
		return s.requireRevision(ctx, expectedRevision)(record)
	}
}
