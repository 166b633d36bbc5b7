//go:build cluster

package diskconversion

import (
	"flag"
	"math/rand/v2"
	"testing"
)

var isLong = flag.Bool("long", false, "search with large bounds, and walk 100 times as often")

type model struct {
	name      string
	mutation  mutation
	hostCount int
	budget    budget
}

var shortSearches = []model{
	{name: "takeovers", hostCount: 3, budget: budget{writes: 2, takeovers: 2, removals: 1}},
	{name: "resync", hostCount: 3, budget: budget{writes: 2, takeovers: 1, removals: 1, additions: 1}},
	{name: "tail-holder", hostCount: 4, budget: budget{writes: 1, takeovers: 1, removals: 2, additions: 1}},
	{name: "rollback", hostCount: 3, budget: budget{writes: 1, takeovers: 1, removals: 1, additions: 1, snapshots: 1}},
}

var longSearches = []model{
	{name: "takeovers", hostCount: 3, budget: budget{writes: 2, takeovers: 3, removals: 2, additions: 1}},
	{name: "resyncs", hostCount: 3, budget: budget{writes: 2, takeovers: 2, removals: 2, additions: 2}},
	{name: "tail-holder", hostCount: 4, budget: budget{writes: 2, takeovers: 1, removals: 2, additions: 2}},
	{name: "rollback", hostCount: 3, budget: budget{writes: 2, takeovers: 2, removals: 1, additions: 1, snapshots: 1}},
}

var mutations = []model{
	{mutation: trustOneAnswer, hostCount: 3, budget: budget{writes: 1, snapshots: 1}},
	{mutation: countEveryRebuild, hostCount: 3, budget: budget{writes: 1, removals: 1, additions: 1, snapshots: 1}},
	{mutation: trustProgress, hostCount: 3, budget: budget{writes: 1, takeovers: 1, removals: 1}},
	{mutation: trustHeadOfAttachment, hostCount: 3, budget: budget{writes: 1, takeovers: 2, removals: 2, additions: 2}},
	{mutation: trustGapStart, hostCount: 3, budget: budget{writes: 2, takeovers: 1, removals: 1, additions: 1}},
	{mutation: ignoreGap, hostCount: 3, budget: budget{writes: 2, removals: 1, additions: 1}},
	{mutation: keepBlocksInGap, hostCount: 3, budget: budget{writes: 1, takeovers: 1, removals: 1, additions: 1}},
	{mutation: eraseWithoutHole, hostCount: 3, budget: budget{writes: 2}},
}

// search visits the states breadth first, and returns the number of stored states that it has checked.
func (m model) search() (int, error) {
	initial := newInitialState(m.hostCount, m.budget)
	isVisited, isChecked := map[state]bool{initial: true}, map[stored]bool{}
	for queue := []state{initial}; len(queue) > 0; queue = queue[1:] {
		if current := queue[0].stored; !isChecked[current] {
			isChecked[current] = true
			if err := m.checkStoredState(current); err != nil {
				return len(isChecked), err
			}
		}
		for _, next := range queue[0].listSuccessors(m.hostCount) {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	return len(isChecked), nil
}

func TestEveryStoredStateConverts(t *testing.T) {
	t.Parallel()
	searches := shortSearches
	if *isLong {
		searches = longSearches
	}
	for _, m := range searches {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			stateCount, err := m.search()
			if t.Logf("%d stored states", stateCount); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEachMutationHasACounterexample(t *testing.T) {
	t.Parallel()
	for _, m := range mutations {
		t.Run(string(m.mutation), func(t *testing.T) {
			t.Parallel()
			stateCount, err := m.search()
			if t.Log(err); err == nil {
				t.Errorf("none of %d stored states has a violation", stateCount)
			}
		})
	}
}

// TestRandomWalksConvert reaches the proof by the limit of the batches in flight, which needs more writes than a search allows.
func TestRandomWalksConvert(t *testing.T) {
	t.Parallel()
	walkCount := uint64(150)
	if *isLong {
		walkCount *= 100
	}
	for seed := range walkCount {
		random := rand.New(rand.NewPCG(seed, 0))
		m := model{hostCount: maxHostCount, budget: budget{writes: 12, takeovers: maxWriterCount - 1, removals: 5, additions: 5, snapshots: uint8(seed % 2)}}
		current := newInitialState(m.hostCount, m.budget)
		for successors := []state{current}; len(successors) > 0; successors = current.listSuccessors(m.hostCount) {
			// Most steps spend no budget, so that the faults are spread over the walk.
			next := successors[random.IntN(len(successors))]
			for attempt := 0; attempt < 3 && next.budget != current.budget && next.writes == current.writes; attempt++ {
				next = successors[random.IntN(len(successors))]
			}
			current = next
			if err := m.checkStoredState(current.stored); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}
