package standby

import (
	"testing"

	"evac/internal/disk/replicaserver"
)

func TestCopiesLeaveMarginBelowEvictionOnAnyDisk(t *testing.T) {
	for replicaBytes, expectedBytes := range map[int64]int64{0: 800, 600: 200, 700: 100, 860: 20, 899: 0, 950: 0} {
		var heldBytes int64
		for computeDiskRoom(replicaserver.Usage{CapacityBytes: 1000, UsedBytes: replicaBytes + heldBytes}, heldBytes) >= 10 {
			heldBytes += 10
		}
		if heldBytes != expectedBytes {
			t.Errorf("a disk with %d of 1000 bytes in replicas accepts %d bytes of copies, expected %d", replicaBytes, heldBytes, expectedBytes)
		}
	}
}

func TestHolderWithRoomForWaveBeatsOneWithFewerCopies(t *testing.T) {
	const sizeBytes = 10
	tight := computeScore(offer{HeldBytes: 120, ZoneBytes: 60, FreeMemoryBytes: 20}, sizeBytes, 1)
	spacious := computeScore(offer{HeldBytes: 150, ZoneBytes: 75, FreeMemoryBytes: 50}, sizeBytes, 1)
	if spacious >= tight {
		t.Errorf("score with room is %g, expected less than %g", spacious, tight)
	}
}
