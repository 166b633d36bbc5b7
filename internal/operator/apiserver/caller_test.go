package apiserver

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"evac/internal/network/pki"
)

func TestRunningStreamEndsWhenItsTokenIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := New(Config{Authority: createAuthority(t)})
		ctx, err := server.authorizeCall(t.Context(), http.Header{"Authorization": {"Bearer " + createToken(t, server.Authority, pki.RoleAdmin)}}, connect.Spec{})
		if err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		time.AfterFunc(time.Minute, func() { _ = server.Authority.RevokeToken(getCaller(ctx).ID, "caller") })
		err = server.runUntilRevoked(ctx, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		if delay := time.Since(start) - time.Minute; connect.CodeOf(err) != connect.CodeUnauthenticated || delay < 0 || delay > tokenCheckInterval {
			t.Errorf("the stream ended %v after the revocation with error %v", delay, err)
		}
	})
}
