package pki

import (
	"crypto/sha256"
	"time"
)

// SignLaunchToken returns the RoleJoinSpot token of the instances of one launch of a host pool. Every signing node returns
// the same text for the same arguments, until the keys are rotated. The registry does not list it, because a fleet uses
// hundreds each day, so only its expiry ends it.
func (a *Authority) SignLaunchToken(launch uint64, expiry time.Time) (string, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := a.getNewestKeyLocked()
	if key.signer == nil {
		return "", ErrNoSigningKey
	}
	caHash := sha256.Sum256(key.certificate.Raw)
	text, _ := joinTokenType.signClaims(key.signer, tokenClaims{Role: RoleJoinSpot, ExpiryTime: expiry.Unix(), CAHash: caHash[:], Cluster: a.cluster, Launch: launch})
	return text, nil
}

// GetTokenLaunch returns the launch of a result of SignLaunchToken, without verifying it, and zero for any other text.
func GetTokenLaunch(token string) uint64 {
	parsed, _ := joinTokenType.parseToken(token)
	return parsed.claims.Launch
}
