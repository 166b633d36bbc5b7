package blockstore

import (
	"math/rand/v2"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/disk/replicastore"
)

const (
	// firstScrubDelay keeps the scrub away from the repairs that follow a start.
	firstScrubDelay = time.Hour
	// scrubInterval is the time between the end of one pass and the start of the next.
	scrubInterval = 24 * time.Hour
	// scrubExtentDelay limits the scrub to 8 MiB/s, which reads 1 TiB of written blocks in 36 hours.
	scrubExtentDelay = time.Second * extentBytes / (8 << 20)
)

// runScrub verifies the checksums of all local blocks, so that a block which no guest reads is
// repaired while it still has an intact copy.
func (s *Store) runScrub() {
	for delay := firstScrubDelay; workqueue.Sleep(s.ctx, delay) == nil; delay = scrubInterval {
		// The position is not stored, so a fixed order could keep the last disks from being reached.
		replicas := s.engine.ListReplicas()
		for _, index := range rand.Perm(len(replicas)) {
			s.scrubReplica(replicas[index])
		}
	}
}

// scrubReplica ends early if the replica is deleted or its storage fails, which its worker handles.
func (s *Store) scrubReplica(replica *replicastore.Replica) {
	for first := int64(0); workqueue.Sleep(s.ctx, scrubExtentDelay) == nil; {
		extent, found := replica.FindAllocatedExtent(first)
		if !found {
			return
		}
		blocks, err := replica.ReadExtent(extent)
		if err != nil {
			return
		}
		s.reportCorruptBlocks(replica.GetDisk(), blocks)
		first = extent + 1
	}
}
