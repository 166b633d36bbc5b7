package clusterstate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
)

const (
	// shardTimeout bounds the read of a catalog shard from its leader.
	shardTimeout = 3 * time.Second
	// If the leader has not described its shard after viewDelay, any voter is asked as well, and the leader has another lateLeaderTimeout.
	// Together they cover the search for a relay. If the local host is the slow one, twice the time of its survey replaces viewDelay.
	viewDelay         = 350 * time.Millisecond
	lateLeaderTimeout = 250 * time.Millisecond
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

// shardSurvey is a call of surveyShards. result is set once done is closed.
type shardSurvey struct {
	result *leaderSurvey
	done   chan struct{}
}

func (c *Collector) startShardSurvey(ctx context.Context) *shardSurvey {
	survey := &shardSurvey{done: make(chan struct{})}
	go func() {
		defer close(survey.done)
		survey.result = c.surveyShards(ctx)
	}()
	return survey
}

func (c *Collector) surveyShards(ctx context.Context) *leaderSurvey {
	candidates := map[ids.GroupID][]ids.HostID{}
	for shard := range catalog.Shard(catalog.ShardCount) {
		candidates[shard.GetGroup()] = slices.Concat(catalog.LocateGroup(ctx, c.Transport, c.Members, shard.GetGroup()), c.Groups.GetHints(shard.GetGroup()))
	}
	return c.surveyLeaders(ctx, candidates, nil)
}

func (c *Collector) readShards(ctx context.Context, survey *shardSurvey) (shards [catalog.ShardCount]Shard) {
	var reads sync.WaitGroup
	for shard := range catalog.Shard(catalog.ShardCount) {
		reads.Go(func() { shards[shard] = c.readShard(ctx, shard, survey) })
	}
	reads.Wait()
	return shards
}

// leaderRead is a linearizable read of a shard. result is set once done is closed.
type leaderRead struct {
	result Shard
	// hasQuorum is set once the leader has described the shard, after which only the transfer of the entries remains.
	hasQuorum atomic.Bool
	done      chan struct{}
	cancel    context.CancelFunc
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
			read.hasQuorum.Store(err == nil)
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

// waitForResult returns ErrLateLeader if the read has not ended within timeout, or when ctx ends.
func (r *leaderRead) waitForResult(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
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

func (c *Collector) readShard(ctx context.Context, index catalog.Shard, survey *shardSurvey) Shard {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, read := time.Now(), c.startLeaderRead(ctx, index, cancel)
	var shard Shard
	select {
	case <-survey.done:
		shard.Leadership = survey.result.getLeadership(index.GetGroup())
	case <-ctx.Done(): // The read has succeeded, or the caller has left.
	}
	const untilEnd = 2 * shardTimeout
	if surveyTime := time.Since(startTime); !shard.HasLeader {
		read.cancel()
	} else if read.waitForResult(ctx, max(viewDelay-surveyTime, surveyTime)) != nil && read.hasQuorum.Load() {
		_ = read.waitForResult(ctx, untilEnd) // A view would only transfer the entries again.
	}
	if err := read.waitForResult(ctx, 0); err == nil {
		return read.result
	} else if ctx.Err() != nil {
		return Shard{Err: ctx.Err()}
	}
	viewTime := time.Now()
	viewCtx, cancelView := context.WithTimeout(ctx, hostTimeout)
	defer cancelView()
	timeout := untilEnd
	if shard.Voters, shard.Entries = c.Catalog.ViewShardEntries(viewCtx, index); len(shard.Voters) > 0 {
		timeout = lateLeaderTimeout - time.Since(viewTime)
	}
	if shard.Err = read.waitForResult(ctx, timeout); shard.Err == nil {
		return read.result
	} else if !shard.HasLeader {
		return c.describeLeaderlessShard(shard, index, survey.result)
	}
	return shard
}

// describeLeaderlessShard completes view, which lacks the outgoing voters of a joint configuration.
func (c *Collector) describeLeaderlessShard(view Shard, index catalog.Shard, survey *leaderSurvey) Shard {
	voters, _ := c.selectBlockingVoters(survey, index.GetGroup(), view.Voters)
	return Shard{Err: ErrNoLeader, Voters: voters, Entries: view.Entries}
}
