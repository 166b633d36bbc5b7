package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

const staying = hoststate.UnlimitedLifetime

func makeStamps(after, through uint64) coverage.Set {
	return coverage.NewDiskSet(coverage.Interval{After: diskrecord.Stamp{Sequence: after}, Through: diskrecord.Stamp{Sequence: through}})
}

func makePeer(after, through uint64, lifetime time.Duration) peer {
	return peer{covered: makeStamps(after, through), hasAnswered: true, lifetime: lifetime}
}

func describeJobs(jobs []job) (descriptions []string) {
	for _, planned := range jobs {
		bounds := planned.needed.GetBounds()
		description := fmt.Sprintf("%d-%d rank %d", bounds.After.Sequence, bounds.Through.Sequence, planned.rank)
		if planned.isRepair {
			description += " repair"
		}
		if planned.usesOnlyStore {
			description += " store"
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func TestJobsFollowTheLastingCopiesOfEachPart(t *testing.T) {
	whole, earlierReceiver := makeStamps(0, 90), peer{hasAnswered: true, isEarlier: true, lifetime: staying}
	for name, test := range map[string]struct {
		situation situation
		expected  []string
	}{
		"third copy": {
			situation{holes: whole, lifetime: staying, peers: []peer{makePeer(0, 90, staying), makePeer(0, 95, staying)}},
			[]string{"0-90 rank 2"},
		},
		"all sources are leaving": {
			situation{holes: whole, lifetime: staying, peers: []peer{makePeer(0, 90, time.Minute), makePeer(0, 90, time.Minute)}},
			[]string{"0-90 rank 0"},
		},
		"an earlier receiver precedes": {
			situation{holes: whole, lifetime: staying, peers: []peer{makePeer(0, 90, time.Minute), earlierReceiver, makePeer(0, 0, staying)}},
			[]string{"0-90 rank 1"},
		},
		"a silent replica does not count": {
			situation{holes: whole, lifetime: staying, peers: []peer{makePeer(0, 90, time.Minute), {isEarlier: true, lifetime: staying}}},
			[]string{"0-90 rank 0"},
		},
		"a leaving receiver follows a later staying one": {
			situation{holes: whole, lifetime: time.Hour, peers: []peer{makePeer(0, 90, time.Minute), makePeer(0, 0, staying)}},
			[]string{"0-90 rank 1"},
		},
		"a leaving receiver that has almost finished precedes a staying one": {
			situation{
				holes: whole.SelectBlocks(80, coverage.EndOfDisk), blockCount: 100, lifetime: time.Hour,
				peers: []peer{makePeer(0, 90, time.Minute), makePeer(0, 0, staying)},
			},
			[]string{"0-90 rank 0"},
		},
		"only a leaving host has the later writes": {
			situation{holes: whole, lifetime: staying, peers: []peer{makePeer(0, 40, staying), makePeer(0, 90, time.Minute)}},
			[]string{"40-90 rank 0", "0-40 rank 1"},
		},
		"only a leaving host has the earlier writes": {
			situation{holes: whole, lifetime: staying, peers: []peer{makePeer(40, 90, staying), makePeer(0, 40, time.Minute)}},
			[]string{"0-40 rank 0", "40-90 rank 1"},
		},
		"a checkpoint is a copy": {
			situation{holes: whole, lifetime: staying, checkpointed: makeStamps(0, 70), peers: []peer{makePeer(0, 90, time.Minute)}},
			[]string{"70-90 rank 0", "0-70 rank 2 store"},
		},
		"a lost object has no other copy": {
			situation{holes: whole, lifetime: staying, checkpointed: whole, lostInStore: whole.SelectBlocks(5, 9), peers: []peer{makePeer(0, 90, time.Minute)}},
			[]string{"0-90 rank 0", "0-90 rank 2 store"},
		},
		"a short failure of the store uses no lasting replica": {
			situation{holes: whole, lifetime: staying, checkpointed: whole, storeFailureTime: time.Second, peers: []peer{makePeer(0, 90, staying)}},
			[]string{"0-90 rank 2 store"},
		},
		"a short failure of the store uses a leaving replica": {
			situation{holes: whole, lifetime: staying, checkpointed: whole, storeFailureTime: time.Second, peers: []peer{makePeer(0, 90, time.Minute)}},
			[]string{"0-90 rank 2"},
		},
		"a long failure of the store makes the part urgent": {
			situation{holes: whole, lifetime: staying, checkpointed: whole, storeFailureTime: time.Minute, peers: []peer{makePeer(0, 90, time.Minute)}},
			[]string{"0-90 rank 1"},
		},
		"a resync also uses the replicas": {
			situation{holes: makeStamps(50, 60), lifetime: staying, checkpointed: whole, peers: []peer{makePeer(0, 90, staying)}},
			[]string{"50-60 rank 2"},
		},
		"the later hole goes first, and a part without a source is omitted": {
			situation{holes: makeStamps(0, 20).Union(makeStamps(50, 60)), lifetime: staying, peers: []peer{makePeer(10, 90, staying)}},
			[]string{"50-60 rank 1", "10-20 rank 1"},
		},
		"lost blocks go last": {
			situation{holes: makeStamps(50, 60), lost: makeStamps(0, 9).SelectBlocks(5, 6), lifetime: staying, peers: []peer{makePeer(0, 90, staying)}},
			[]string{"50-60 rank 1", "0-9 rank 1 repair"},
		},
	} {
		if actual := describeJobs(test.situation.planJobs()); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: jobs are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestManyBoundariesLeaveNoPartWithoutAJob(t *testing.T) {
	s := situation{lifetime: staying, peers: []peer{makePeer(0, 1000, staying)}}
	for block := range int64(300) {
		s.holes = s.holes.Union(makeStamps(0, uint64(block+1)).SelectBlocks(block, block+1))
	}
	remaining := s.holes
	for _, planned := range s.planJobs() {
		remaining = remaining.Subtract(planned.needed)
	}
	if len(remaining) > 0 {
		t.Errorf("no job has %v", remaining)
	}
}

func TestDeadlineIsThatOfTheLastLeavingSourceOfThePart(t *testing.T) {
	s := situation{peers: []peer{makePeer(0, 40, time.Hour), makePeer(0, 90, time.Minute), makePeer(0, 99, staying)}}
	for after, expected := range map[uint64]time.Duration{0: time.Hour, 40: time.Minute, 90: staying} {
		if actual := s.computeTimeToDeadline(makeStamps(after, 99)); actual != expected {
			t.Errorf("the part after %d has %v, expected %v", after, actual, expected)
		}
	}
}

func TestDeadlineIsThatOfTheMostEndangeredBlock(t *testing.T) {
	whole := makeStamps(0, 90)
	s := situation{peers: []peer{makePeer(0, 90, time.Minute), {covered: whole.SelectBlocks(0, 50), lifetime: time.Hour}}}
	if endangered := s.selectEndangered(whole, time.Minute); endangered.FindBlock(0) != 50 || s.computeTimeToDeadline(whole) != time.Minute {
		t.Errorf("%v is endangered in %v, expected the blocks from 50 on in a minute", endangered, s.computeTimeToDeadline(whole))
	}
}

func TestStoreSuppliesBesideReplicasOnlyWhatTheyLack(t *testing.T) {
	whole := makeStamps(0, 90)
	s := situation{holes: whole, checkpointed: whole, lostInStore: whole.SelectBlocks(0, 5), peers: []peer{{covered: whole.SelectBlocks(0, 50)}}}
	for expectedFirst, planned := range map[int64]job{0: s.planFallback(), 5: {usesOnlyStore: true}, 50: {}} {
		if first := s.selectStored(planned).FindBlock(0); first != expectedFirst {
			t.Errorf("the store supplies job %+v from block %d on, expected %d", planned, first, expectedFirst)
		}
	}
}
