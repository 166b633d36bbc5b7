package memory_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/memory"
)

func TestCompressionRatioFollowsRewrittenMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := bytes.Repeat([]byte{1}, 64*memory.PageSize)
		region := memory.NewSimulatedRegion(64 * memory.PageSize)
		defer region.Close()
		requireSuccess(t, region.WriteAsGuest(0, content))
		time.Sleep(5 * time.Second)
		rand.Read(content)
		requireSuccess(t, region.WriteAsGuest(0, content))
		time.Sleep(time.Minute)
		if ratio := region.GetProfile().CompressionRatio; ratio < 0.9 {
			t.Errorf("the compression ratio of random memory is %.2f, expected 1", ratio)
		}
	})
}
