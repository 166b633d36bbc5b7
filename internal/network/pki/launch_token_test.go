package pki

import (
	"errors"
	"net/netip"
	"testing"
	"time"
)

func TestLaunchTokenIsRepeatableUnlistedAndOnlyForSpotAgents(t *testing.T) {
	authority, err := CreateAuthority(Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 5})
	if err != nil {
		t.Fatal(err)
	}
	sign := func(expiry time.Time) string {
		token, err := authority.SignLaunchToken(7, expiry)
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	expiry := time.Now().Add(time.Hour)
	token := sign(expiry)
	if token != sign(expiry) || GetTokenLaunch(token) != 7 {
		t.Errorf("the token changes, or has the launch %d instead of 7", GetTokenLaunch(token))
	}
	if _, err := authority.ServeRequest(Node{}, 0, Message{Token: token}); err != nil || len(authority.ListTokens()) > 0 {
		t.Errorf("a spot agent got the error %v, and the registry has %v", err, authority.ListTokens())
	}
	if _, err := authority.ServeRequest(Node{}, 0, Message{Token: token, IsStable: true}); !errors.Is(err, ErrInvalidToken) {
		t.Errorf("a request for the signing keys got the error %v, expected %v", err, ErrInvalidToken)
	}
	if _, err := authority.ServeRequest(Node{}, 0, Message{Token: sign(time.Now().Add(-time.Minute))}); !errors.Is(err, ErrExpiredToken) {
		t.Errorf("an expired token got the error %v, expected %v", err, ErrExpiredToken)
	}
}
