package standby

import "testing"

func TestHolderWithRoomForWaveBeatsOneWithFewerCopies(t *testing.T) {
	const sizeBytes = 10
	tight := computeScore(offer{HeldBytes: 120, ZoneBytes: 60, FreeMemoryBytes: 20}, sizeBytes, 1)
	spacious := computeScore(offer{HeldBytes: 150, ZoneBytes: 75, FreeMemoryBytes: 50}, sizeBytes, 1)
	if spacious >= tight {
		t.Errorf("score with room is %g, expected less than %g", spacious, tight)
	}
}
