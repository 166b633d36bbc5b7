package machines

import (
	"context"
	"net"
	"net/rpc"
	"testing"
	"testing/synctest"
	"time"
)

func TestMachineThatAnswersNoCallIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer remote.Close()
		ctx, abort := context.WithCancelCause(t.Context())
		c, startTime := &Coordinator{ctx: ctx, connections: []*rpc.Client{rpc.NewClient(local)}}, time.Now()
		go c.checkResponses(0, abort)
		<-ctx.Done()
		if elapsed := time.Since(startTime); elapsed != responseCheckInterval+responseTimeout {
			t.Errorf("the drill failed after %s with %v, expected %s", elapsed, context.Cause(ctx), responseCheckInterval+responseTimeout)
		}
	})
}
