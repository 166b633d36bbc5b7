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
			record := diskrecord.Record{Epoch: head.Progress.Epoch + 1, Checkpoints: diskrecord.Checkpoints{FirstVersion: head.Lineage.FirstVersion}}
			if isRecovery := random.IntN(2) == 0; isRecovery {
				chain = slices.Clone(chain[:1+random.IntN(len(chain))])
				head, index, chains = chain[len(chain)-1], len(chains), append(chains, nil)
				record.Epoch = max(head.Progress.Epoch+ids.Epoch(1+random.IntN(2)*RecoveryEpochGap), RecoveryEpochGap)
				record.Checkpoints.FirstVersion = 1 + recoveryCount
			}
			lineage := head.Lineage.ContinueChain(head.Progress, record)
			for sequence := range uint64(3) {
				chain = append(chain, &State{Progress: diskrecord.Stamp{Epoch: record.Epoch, Sequence: sequence}, Lineage: lineage})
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

func TestLineageDropsItsOldestBranches(t *testing.T) {
	states := []State{{Progress: diskrecord.Stamp{Epoch: 1}}}
	for range maxAncestorCount + 1 {
		head := states[len(states)-1]
		record := diskrecord.Record{Epoch: head.Progress.Epoch + RecoveryEpochGap}
		states = append(states, State{Progress: diskrecord.Stamp{Epoch: record.Epoch}, Lineage: head.Lineage.ContinueChain(head.Progress, record)})
	}
	last := states[len(states)-1]
	for index, state := range states {
		if _, isRelated := state.FindCommonStamp(last.Lineage, last.Progress); isRelated != (index > 0) {
			t.Errorf("branch %d of %d has isRelated=%t", index, len(states), isRelated)
		}
	}
}
