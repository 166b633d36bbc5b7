package pki

import (
	"slices"
	"sync/atomic"
)

// Keyring holds the symmetric keys of one purpose, which change when the cluster's keys are rotated.
// It is safe for concurrent use.
type Keyring struct{ keys atomic.Pointer[[][32]byte] }

// NewKeyring returns a Keyring that holds keys.
func NewKeyring(keys ...[32]byte) *Keyring {
	keyring := &Keyring{}
	keyring.SetKeys(keys...)
	return keyring
}

// GetKeys returns the keys that a receiver accepts. A sender uses the first. The caller must not modify the slice.
func (k *Keyring) GetKeys() [][32]byte { return *k.keys.Load() }

// SetKeys replaces the keys.
func (k *Keyring) SetKeys(keys ...[32]byte) { k.keys.Store(&keys) }

// GetKeyring returns the cluster-wide keys of purpose. Keys of different purposes are independent. The
// node must have its secrets (see Resume).
func (a *Authority) GetKeyring(purpose string) *Keyring {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.keyrings[purpose] == nil {
		a.keyrings[purpose] = NewKeyring()
		a.refreshKeyringsLocked()
	}
	return a.keyrings[purpose]
}

func (a *Authority) refreshKeyringsLocked() {
	for purpose, keyring := range a.keyrings {
		var trusted, retired [][32]byte
		for _, key := range a.keys {
			if key.secret == nil || !key.isAccepted() {
				continue
			}
			if derived := [32]byte(computeMAC(key.secret, []byte(purpose))); key.isRetired {
				retired = append(retired, derived)
			} else {
				trusted = append(trusted, derived)
			}
		}
		if keys := append(trusted, retired...); len(keys) > 0 && !slices.Equal(keys, keyring.GetKeys()) {
			keyring.SetKeys(keys...)
		}
	}
}
