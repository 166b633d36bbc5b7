// Package datagram encrypts and authenticates UDP payloads and rejects replays, without a handshake.
//
// A packet is
//
//	version (1) | sender (8) | session (8) | Unix seconds (4) | counter (8) | ciphertext | tag (16)
//
// A Sealer draws a random session for each receiver. The AES-256-GCM key is the HMAC of version,
// sender, session and receiver under the cluster key, so a restarted sender never reuses a nonce
// and a packet is valid at one receiver only. The header is authenticated.
//
// An Opener accepts each counter of a session once. It keeps the state of a session until the
// timestamp check alone rejects all packets of that session, so a restart of the sender does not
// permit replays.
//
// Limits: the state of an Opener is volatile. After the receiver restarts, a recorded packet whose
// timestamp is within MaxClockSkew can be accepted once more, unless a packet that is windowSize
// newer in the same session arrived first. A packet that was withheld can likewise arrive late.
// Protocols must therefore not infer freshness from a packet alone; they need an echoed value or an
// epoch. Hosts whose clocks differ by more than MaxClockSkew cannot communicate.
package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/network/pki"
)

const (
	// Overhead is the difference between the lengths of a packet and its plaintext.
	Overhead = headerSize + tagSize
	// MaxClockSkew is the largest accepted difference between a timestamp and the local clock.
	MaxClockSkew = time.Hour

	// layoutVersion is the cluster version that introduced the layout. A later layout may be sent only
	// once its version is enabled.
	layoutVersion = byte(version.V2)
	tagSize       = 16

	senderOffset    = 1
	sessionOffset   = 9
	timestampOffset = 17 // The timestamp and the counter form the nonce.
	counterOffset   = 21
	headerSize      = 29

	// maxSessionPackets keeps each key within the usage limit of AES-GCM.
	maxSessionPackets = 1 << 28
	// sealSessionLifetime, in seconds, is the age at which the state for a receiver may be dropped.
	sealSessionLifetime = 24 * 3600
)

// Sealer is safe for concurrent use.
type Sealer struct {
	keys *pki.Keyring
	host ids.HostID

	mu       sync.RWMutex
	sessions map[ids.HostID]*sealSession
	// lastExpiryTime, in Unix seconds, limits the scans of sessions to one per second.
	lastExpiryTime int64
}

type sealSession struct {
	prefix       [timestampOffset]byte
	key          [32]byte
	aead         cipher.AEAD
	creationTime int64
	counter      atomic.Uint64
}

// NewSealer returns a Sealer for the packets that host sends.
func NewSealer(keys *pki.Keyring, host ids.HostID) *Sealer {
	return &Sealer{keys: keys, host: host, sessions: map[ids.HostID]*sealSession{}}
}

// Seal appends a packet for the receiver to to dst. plaintext must not overlap the capacity of dst.
func (s *Sealer) Seal(dst, plaintext []byte, to ids.HostID) []byte {
	now := time.Now().Unix()
	s.mu.RLock()
	session := s.sessions[to]
	s.mu.RUnlock()
	if session == nil || session.counter.Load() >= maxSessionPackets || session.key != s.keys.GetKeys()[0] {
		session = s.replaceSession(to, session, now)
	}
	start := len(dst)
	dst = append(dst, session.prefix[:]...)
	dst = binary.BigEndian.AppendUint32(dst, uint32(now))
	dst = binary.BigEndian.AppendUint64(dst, session.counter.Add(1))
	// The key authenticates the part of the header that precedes the nonce.
	return session.aead.Seal(dst, dst[start+timestampOffset:], plaintext, nil)
}

func (s *Sealer) replaceSession(to ids.HostID, previous *sealSession, now int64) *sealSession {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current := s.sessions[to]; current != nil && current != previous {
		return current
	}
	if s.lastExpiryTime != now {
		s.lastExpiryTime = now
		maps.DeleteFunc(s.sessions, func(_ ids.HostID, session *sealSession) bool {
			return now-session.creationTime > sealSessionLifetime
		})
	}
	session := &sealSession{key: s.keys.GetKeys()[0], creationTime: now}
	session.prefix[0] = layoutVersion
	binary.BigEndian.PutUint64(session.prefix[senderOffset:], uint64(s.host))
	binary.BigEndian.PutUint64(session.prefix[sessionOffset:], ids.New[uint64]())
	session.aead = deriveCipher(session.key, session.prefix, to)
	s.sessions[to] = session
	return session
}

func deriveCipher(key [32]byte, prefix [timestampOffset]byte, receiver ids.HostID) cipher.AEAD {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(binary.BigEndian.AppendUint64(prefix[:], uint64(receiver)))
	block, err := aes.NewCipher(mac.Sum(nil))
	if err != nil {
		panic(err) // The key size is constant.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // The block size is constant.
	}
	return aead
}
