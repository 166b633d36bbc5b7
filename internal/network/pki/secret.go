package pki

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"slices"
)

const sealedSecretVersion = 1

// SealSecret encrypts plaintext so that only running nodes and signing nodes can read it. The result
// may be stored on any host. It is sealedSecretVersion followed by an AES-256-GCM message.
func (a *Authority) SealSecret(purpose string, plaintext []byte) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range slices.Backward(a.keys) {
		if key.secret != nil {
			return newCipher(key.secret, "secret "+purpose).Seal([]byte{sealedSecretVersion}, nil, plaintext, nil)
		}
	}
	panic("SealSecret was called before the node had its secrets")
}

// OpenSecret reverses SealSecret, also after a rotation of the keys.
func (a *Authority) OpenSecret(purpose string, sealed []byte) ([]byte, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(sealed) > 0 && sealed[0] == sealedSecretVersion {
		for _, secret := range a.listSecretsLocked() {
			if plaintext, err := newCipher(secret, "secret "+purpose).Open(nil, nil, sealed[1:], nil); err == nil {
				return plaintext, nil
			}
		}
	}
	return nil, fmt.Errorf("secret %q is damaged, or was sealed with a key that this node does not have", purpose)
}

// newCipher returns AES-256-GCM with random nonces, under a key that is derived from secret for purpose.
func newCipher(secret []byte, purpose string) cipher.AEAD {
	block, err := aes.NewCipher(computeMAC(secret, []byte(purpose)))
	if err != nil {
		panic(err) // The key size is constant.
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // The block cipher is AES.
	}
	return aead
}
