package pki

import "sync/atomic"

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

// GetKeyring returns the cluster-wide keys of purpose. Keys of different purposes are independent.
func (a *Authority) GetKeyring(purpose string) *Keyring { return NewKeyring(a.DeriveKey(purpose)) }
