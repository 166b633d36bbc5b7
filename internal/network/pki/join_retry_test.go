package pki

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/workqueue"
)

func TestSilentAddressDoesNotDelayJoinThroughRestartingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const restartDuration = 600 * time.Millisecond
		startTime := time.Now()
		exchange := func(ctx context.Context, address string) (joinResponse, error) {
			switch {
			case address == "silent":
				_ = workqueue.Sleep(ctx, joinConnectTimeout)
				return joinResponse{}, context.DeadlineExceeded
			case address == "stopped" || time.Since(startTime) < restartDuration:
				return joinResponse{}, syscall.ECONNREFUSED
			}
			return joinResponse{}, nil
		}
		response, err := sendJoinRequest(t.Context(), []string{"restarting", "silent"}, exchange)
		if elapsed := time.Since(startTime); err != nil || response.address != "restarting" || elapsed > restartDuration+joinStagger {
			t.Errorf("the join returned %v after %v, expected success within %v", err, elapsed, restartDuration+joinStagger)
		}
		_, err = sendJoinRequest(t.Context(), []string{"stopped", "silent"}, exchange)
		requireError(t, "a join without a running node", err, syscall.ECONNREFUSED)
	})
}
