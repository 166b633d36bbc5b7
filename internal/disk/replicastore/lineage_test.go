package replicastore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// modelChain has the state of a replica after each batch. Two chains share a batch only if they share the pointer.
type modelChain []*State

// The chains fork at random batches, and their recoveries allocate colliding epochs.
func TestCommonStampCoversOnlySharedBatches(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		chains := []modelChain{{{Progress: diskrecord.Stamp{Epoch: 1}}}}
		for recoveryCount := range uint64(24) {
			index := random.IntN(len(chains))
			chain := chains[index]
			head := chain[len(chain)-1]
			epoch, lineage := head.Progress.Epoch+1, head.Lineage
			if isRecovery := random.IntN(2) == 0; isRecovery {
				chain = slices.Clone(chain[:1+random.IntN(len(chain))])
				head, index, chains = chain[len(chain)-1], len(chains), append(chains, nil)
				epoch = max(head.Progress.Epoch+ids.Epoch(1+random.IntN(2)*RecoveryEpochGap), RecoveryEpochGap)
				lineage = NewLineage(head.Lineage.BeginBranch(1+recoveryCount, head.Progress, head.Progress))
			}
			for sequence := range uint64(3) {
				chain = append(chain, &State{Progress: diskrecord.Stamp{Epoch: epoch, Sequence: sequence}, Lineage: lineage})
			}
			chains[index] = chain
		}
		for _, local := range chains {
			for _, source := range chains {
				end := source[len(source)-1]
				common, _ := local[len(local)-1].FindCommonStamp(end.Lineage, end.Progress)
				for _, batch := range local {
					if isCovered, isShared := !common.IsBefore(batch.Progress), slices.Contains(source, batch); isCovered != isShared {
						t.Fatalf("seed %d: the common stamp is %s, and batch %s has isShared=%t", seed, common, batch.Progress, isShared)
					}
				}
			}
		}
	}
}

func TestLongLineageKeepsItsFirstBranch(t *testing.T) {
	states := []State{{Progress: diskrecord.Stamp{Epoch: 1}}}
	for branchID := range uint64(maxAncestorCount + 1) {
		head := states[len(states)-1]
		lineage := NewLineage(head.Lineage.BeginBranch(1+branchID, head.Progress, head.Progress))
		states = append(states, State{Progress: diskrecord.Stamp{Epoch: head.Progress.Epoch + RecoveryEpochGap}, Lineage: lineage})
	}
	last := states[len(states)-1]
	for index, state := range states {
		expected := state.Progress
		if index == 1 { // That branch has been dropped.
			expected = states[0].Progress
		}
		if common, isRelated := state.FindCommonStamp(last.Lineage, last.Progress); !isRelated || common != expected {
			t.Errorf("branch %d has the common stamp %s and isRelated=%t, expected %s", index, common, isRelated, expected)
		}
	}
}
