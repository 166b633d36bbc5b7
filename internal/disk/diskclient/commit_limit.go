package diskclient

import (
	"context"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// journal/disks/last-member-after-a-restart.md has the reasons for these values.
const (
	// limitLeadTime is the time before a member's deadline from which the log prepares for its end.
	limitLeadTime = 10 * time.Second
	// maxLimitRaiseRate bounds the proposals per second by which the devices of a busy host raise their commit limits.
	maxLimitRaiseRate = 500
)

// needsCommitLimit reports whether one loss would leave the log with a single member, which proves nothing after a restart.
func needsCommitLimit(members []diskrecord.Member) bool {
	return len(members) == diskrecord.MinCopyCount
}

// hasSoleSurvivor reports whether all of members but one refuse entries or are about to end. The limit lets that one prove after a restart
// that it has every write. Silence does not count, because the writer may be the one that is partitioned.
func hasSoleSurvivor(members []diskrecord.Member, replicas []replicaObservation) bool {
	survivorCount := 0
	for _, replica := range replicas {
		index := slices.IndexFunc(members, func(member diskrecord.Member) bool { return member.Host == replica.host })
		if index >= 0 && !replica.isEnding && (!replica.hasRefused || members[index].Incarnation != replica.memberIncarnation) {
			survivorCount++
		}
	}
	return survivorCount == 1 && len(members) >= diskrecord.MinCopyCount
}

// commitLimit is the writer's side of diskrecord.Log.CommitLimit. Only the device's goroutine uses it.
type commitLimit struct {
	device *Device
	events *eventQueue
	// accepted is the highest limit that the record is known to have.
	accepted  diskrecord.Stamp
	isRaising bool
}

// waitForLimitRaise keeps the raises from delaying the repairs on a busy host. On another one it suffices that each device has only one in flight.
func (c *Client) waitForLimitRaise(ctx context.Context) error {
	if c.node.Transport.GetScheduler().IsShortOfCPU() || c.node.IsCongested() || c.node.Groups.GetWorkLimit().IsOverloaded() {
		return c.limitRaises.Wait(ctx)
	}
	return ctx.Err()
}

// summarizeRounds describes the entries after after and up to through, which must all be among rounds.
func summarizeRounds(rounds []*round, after, through diskrecord.Stamp) diskrecord.WriteSummary {
	var ranges []diskrecord.BlockRange
	for _, r := range rounds {
		if after.IsBefore(r.stamp) && !through.IsBefore(r.stamp) {
			for _, write := range r.writes {
				ranges = append(ranges, diskrecord.BlockRange{First: write.first, End: write.first + write.count})
			}
		}
	}
	return diskrecord.NewWriteSummary(after, through, ranges)
}

// raiseLimit proposes stamp, unless the limit has reached it or a proposal is in flight. rounds has the entries after committed.
func (l *commitLimit) raiseLimit(ctx context.Context, stamp, committed diskrecord.Stamp, rounds []*round) {
	if l.isRaising || !l.accepted.IsBefore(stamp) {
		return
	}
	l.isRaising = true
	command := diskrecord.RaiseCommitLimit(stamp).WithSummary(summarizeRounds(rounds, replicastore.GetLaterStamp(l.accepted, committed), stamp))
	go func() {
		d := l.device
		for d.client.waitForLimitRaise(ctx) == nil {
			record, err := d.client.node.ProposeCommand(ctx, d.disk, command)
			if d.observeRecord(record); err == nil {
				l.events.postEvent(func() error {
					l.accepted, l.isRaising = stamp, false
					return nil
				})
				return
			}
			workqueue.SleepWhileActive(ctx, retryInterval) // The record of a rejection ends the pipeline, and so ctx.
		}
	}()
}
