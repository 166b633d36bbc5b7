// Package diskpeers is how a disk's writer and the leader of its group reach the record and the replicas: calls with
// timeouts, status polls of several hosts, and watches on those hosts.
package diskpeers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/network/transport"
)

const (
	// GroupTimeout bounds one read of, or proposal to, a disk group. It exceeds the time that multiraft needs to report
	// ErrGroupUnknown.
	GroupTimeout = 3 * time.Second
	// CallTimeout bounds a control request to a replica.
	CallTimeout = 3 * time.Second
	// suspicionInterval is the period at which a call checks its host, and so the time that a suspect host has to answer.
	suspicionInterval = 250 * time.Millisecond
	// roundTripsPerRequest covers a request that opens a connection, or that a group's leader passes to its followers.
	roundTripsPerRequest = 4
)

// Node holds the services of the local host. It is safe for concurrent use.
type Node struct {
	Transport *transport.Transport
	Groups    *multiraft.Node
	Hosts     hoststate.View
	Logger    *slog.Logger
}

// IsCongested reports whether most round trips are long. Work that no loss or notice requires then waits.
func (n Node) IsCongested() bool { return n.Transport.GetCongestion().IsDelayed() }

// IsHostSlow reports whether a host's own state explains the lag of its replicas. One with slow storage is only avoided for its health.
func IsHostSlow(state hoststate.State) bool {
	return state.IsSlow() || state.IsAvoided() && state.IsDegraded()
}

// IsInOtherZone reports whether traffic to host crosses zones.
func (n Node) IsInOtherZone(host ids.HostID) bool {
	local, _ := n.Hosts.Members.GetMember(n.Transport.GetHost())
	peer, _ := n.Hosts.Members.GetMember(host)
	return peer.Zone != local.Zone
}

// AddCommonDelay extends the timeout or the interval of a request by the time that it takes in a congested network.
func (n Node) AddCommonDelay(duration time.Duration) time.Duration {
	return max(duration+roundTripsPerRequest*n.Hosts.Liveness.GetCommonDelay(), duration) // The sum overflows for an unlimited duration.
}

// ReadRecord performs a linearizable read. It returns diskprotocol.ErrDiskLost for a deleted disk.
func (n Node) ReadRecord(ctx context.Context, disk ids.VMID) (diskrecord.Record, error) {
	return classifyDeletion(n.ReadAnyRecord(ctx, disk))
}

// ReadAnyRecord is diskrecord.Type.Read with GroupTimeout. It also returns the record of a deleted disk.
func (n Node) ReadAnyRecord(ctx context.Context, disk ids.VMID) (diskrecord.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, n.AddCommonDelay(GroupTimeout))
	defer cancel()
	return diskrecord.Type.Read(ctx, n.Groups, disk)
}

// ProposeCommand is ProposeToAnyRecord, but returns diskprotocol.ErrDiskLost for a deleted disk.
func (n Node) ProposeCommand(ctx context.Context, disk ids.VMID, command diskrecord.Command) (diskrecord.Record, error) {
	return classifyDeletion(n.ProposeToAnyRecord(ctx, disk, command))
}

// ProposeToAnyRecord is diskrecord.Type.Propose with GroupTimeout.
func (n Node) ProposeToAnyRecord(ctx context.Context, disk ids.VMID, command diskrecord.Command) (diskrecord.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, n.AddCommonDelay(GroupTimeout))
	defer cancel()
	return diskrecord.Type.Propose(ctx, n.Groups, disk, command)
}

func classifyDeletion(record diskrecord.Record, err error) (diskrecord.Record, error) {
	if record.Deleted || errors.Is(err, multiraft.ErrGroupNotFound) {
		err = fmt.Errorf("%w: it has been deleted", diskprotocol.ErrDiskLost)
	}
	return record, err
}

// LimitCall returns the context of a call to host, which ends after AddCommonDelay(timeout) or when host is suspect.
func (n Node) LimitCall(ctx context.Context, host ids.HostID, timeout time.Duration) (context.Context, context.CancelFunc) {
	return n.LimitCallUntil(ctx, host, timeout, func() bool { return false })
}

// LimitCallUntil is LimitCall, and also ends the call within suspicionInterval once isAbandoned returns true.
func (n Node) LimitCallUntil(ctx context.Context, host ids.HostID, timeout time.Duration, isAbandoned func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, n.AddCommonDelay(timeout))
	go func() {
		defer cancel()
		for workqueue.SleepWhileActive(ctx, suspicionInterval) && !n.Hosts.GetState(host).IsSuspect() && !isAbandoned() {
		}
	}()
	return ctx, cancel
}

// CallHost performs a control request under LimitCall.
func CallHost[Request, Response any](ctx context.Context, n Node, method transport.Method[Request, Response], host ids.HostID, request Request) (Response, error) {
	ctx, cancel := n.LimitCall(ctx, host, CallTimeout)
	defer cancel()
	response, err := method.Call(ctx, n.Transport, host, request)
	if err != nil {
		err = fmt.Errorf("%s on host %s: %w", method.Name, host, err)
	}
	return response, err
}

// EstimateLinkTime returns how long the local link needs for byteCount, or zero if its rate is unlimited.
func (n Node) EstimateLinkTime(byteCount int64) time.Duration {
	if rate := n.Transport.GetScheduler().GetRate(); rate > 0 {
		return time.Duration(float64(byteCount) / float64(rate) * float64(time.Second))
	}
	return 0
}

// ComputeLinkBytes returns what linkRate bytes per second carry in duration, or maxBytes if that is less. A linkRate of zero is unlimited.
func ComputeLinkBytes(linkRate int64, duration time.Duration, maxBytes int64) int64 {
	if linkRate == 0 {
		return maxBytes
	}
	return min(int64(float64(linkRate)*duration.Seconds()), maxBytes)
}

// IsExpiring reports whether the deadline of host is within diskprotocol.ClosingLifetime.
func (n Node) IsExpiring(host ids.HostID) bool {
	state := n.Hosts.GetState(host)
	return state.HasDeadline() && time.Until(state.Deadline) <= diskprotocol.ClosingLifetime
}
