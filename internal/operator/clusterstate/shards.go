package clusterstate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
)

const (
	// shardTimeout bounds the read of a catalog shard from its leader.
	shardTimeout = 3 * time.Second
	// After viewDelay any voter is asked as well. If it answers, the leader has until lateLeaderTimeout, which leaves time for
	// the survey of the VMs' groups within hostTimeout.
	viewDelay         = 350 * time.Millisecond
	lateLeaderTimeout = 600 * time.Millisecond
)

// ErrLateLeader is the Err of a catalog shard that has a leader or elects one, but of which only another voter has answered in time.
var ErrLateLeader = errors.New("the leader has not answered in time")

// Shard is the state of one catalog shard.
type Shard struct {
	// Leadership is set if Err is.
	Leadership
	// Err is nil if the shard is available. Otherwise Entries comes from any replica and may be outdated.
	Err error
	// Voters are, with ErrNoLeader, those of the voter set that lacks its majority.
	Voters  []ids.HostID
	Entries []catalog.Entry
}

// startShardSurvey returns a function that waits for the result of surveyShards.
func (c *Collector) startShardSurvey(ctx context.Context) func() *leaderSurvey {
	var survey *leaderSurvey
	done := make(chan struct{})
	go func() {
		defer close(done)
		survey = c.surveyShards(ctx)
	}()
	return func() *leaderSurvey {
		<-done
		return survey
	}
}

func (c *Collector) surveyShards(ctx context.Context) *leaderSurvey {
	candidates := map[ids.GroupID][]ids.HostID{}
	for shard := range catalog.Shard(catalog.ShardCount) {
		candidates[shard.GetGroup()] = slices.Concat(catalog.LocateGroup(ctx, c.Transport, c.Members, shard.GetGroup()), c.Groups.GetHints(shard.GetGroup()))
	}
	return c.surveyLeaders(ctx, candidates, nil)
}

func (c *Collector) readShards(ctx context.Context, getSurvey func() *leaderSurvey) (shards [catalog.ShardCount]Shard) {
	var reads sync.WaitGroup
	for shard := range catalog.Shard(catalog.ShardCount) {
		reads.Go(func() { shards[shard] = c.readShard(ctx, shard, getSurvey) })
	}
	reads.Wait()
	return shards
}

// leaderRead is a linearizable read of a shard. result is set once done is closed.
type leaderRead struct {
	result Shard
	done   chan struct{}
	cancel context.CancelFunc
}

// startLeaderRead calls onSuccess after a result without an error. The read outlasts ctx, so that the next one finds the
// leader, its relay and its entries.
func (c *Collector) startLeaderRead(ctx context.Context, index catalog.Shard, onSuccess func()) *leaderRead {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shardTimeout)
	read := &leaderRead{done: make(chan struct{}), cancel: cancel}
	// With only the leader as a hint, the first search for a relay would find none.
	c.Groups.AddHints(index.GetGroup(), catalog.LocateGroup(ctx, c.Transport, c.Members, index.GetGroup()))
	go func() {
		defer cancel()
		var calls errgroup.Group
		calls.Go(func() error {
			info, err := c.Groups.GetGroupInfo(ctx, index.GetGroup())
			read.result.Voters = info.Voters
			return err
		})
		calls.Go(func() (err error) {
			read.result.Entries, err = c.Catalog.ListShardEntries(ctx, index)
			return err
		})
		read.result.Err = calls.Wait()
		if close(read.done); read.result.Err == nil {
			onSuccess()
		}
	}()
	return read
}

// waitForResult returns ErrLateLeader if the read has not ended by deadline, or when ctx ends.
func (r *leaderRead) waitForResult(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case <-r.done:
	case <-ctx.Done():
	}
	select {
	case <-r.done:
		return r.result.Err
	default:
		return ErrLateLeader
	}
}

func (c *Collector) readShard(ctx context.Context, index catalog.Shard, getSurvey func() *leaderSurvey) Shard {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, read := time.Now(), c.startLeaderRead(ctx, index, cancel)
	if read.waitForResult(ctx, startTime.Add(viewDelay)) == nil {
		return read.result
	}
	var shard Shard
	viewCtx, cancelView := context.WithTimeout(ctx, hostTimeout)
	defer cancelView()
	if shard.Voters, shard.Entries = c.Catalog.ViewShardEntries(viewCtx, index); read.waitForResult(ctx, startTime) == nil {
		return read.result
	}
	deadline := startTime.Add(lateLeaderTimeout)
	if shard.Leadership = getSurvey().getLeadership(index.GetGroup()); !shard.HasLeader {
		read.cancel()
	} else if len(shard.Voters) == 0 {
		deadline = startTime.Add(2 * shardTimeout) // The read ends first, with an error of its own.
	}
	if shard.Err = read.waitForResult(ctx, deadline); shard.Err == nil {
		return read.result
	} else if !shard.HasLeader {
		return c.describeLeaderlessShard(shard, index, getSurvey())
	}
	return shard
}

// describeLeaderlessShard completes view, which lacks the outgoing voters of a joint configuration.
func (c *Collector) describeLeaderlessShard(view Shard, index catalog.Shard, survey *leaderSurvey) Shard {
	voters, _ := c.selectBlockingVoters(survey, index.GetGroup(), view.Voters)
	return Shard{Err: ErrNoLeader, Voters: voters, Entries: view.Entries}
}
