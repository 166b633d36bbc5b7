package pki

import (
	"testing"
	"time"
)

func TestSpotHostResumesAsStableOnlyWithTokenForSigningNodes(t *testing.T) {
	signer := newTestNode(createTestAuthority(t), true)
	host := addNode(signer, false)
	host.IsStable = true
	spotToken := requireSuccess(signer.IssueToken(TokenRequest{Role: RoleJoinSpot, TTL: time.Hour})).Text
	for _, token := range []string{"", spotToken} {
		host.Token = token
		host.restart()
		requireError(t, "resume without a token for signing nodes", host.resumeAt(t, signer), ErrRejected)
	}
	host.Token = requireSuccess(signer.CreateJoinToken(time.Hour))
	if requireError(t, "resume", host.resumeAt(t, signer), nil); !host.IsSigner() {
		t.Error("the stable node has no signing key")
	}
}
