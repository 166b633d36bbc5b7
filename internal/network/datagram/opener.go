package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/pki"
)

// Errors of Open.
var (
	ErrInvalid   = errors.New("datagram is malformed or not authentic")
	ErrReplayed  = errors.New("datagram is a duplicate or precedes the replay window")
	ErrClockSkew = errors.New("datagram timestamp is out of range")
)

const maxSkewSeconds = int32(MaxClockSkew / time.Second)

// Opener is safe for concurrent use. Only authentic packets allocate state.
type Opener struct {
	keys *pki.Keyring
	host ids.HostID

	// sessions maps [timestampOffset]byte to *openSession. It is read without a lock, and changed under mu.
	sessions sync.Map
	mu       sync.Mutex
	// lastExpiryTime, in Unix seconds, limits the scans of sessions to one per second.
	lastExpiryTime uint32
}

type openSession struct {
	key  [32]byte
	aead cipher.AEAD

	mu              sync.Mutex
	window          replayWindow
	newestTimestamp uint32
}

// NewOpener returns an Opener for the packets that are addressed to host.
func NewOpener(keys *pki.Keyring, host ids.HostID) *Opener {
	return &Opener{keys: keys, host: host}
}

// Open appends the plaintext of packet to dst. packet must not overlap the capacity of dst.
func (o *Opener) Open(dst, packet []byte) (plaintext []byte, from ids.HostID, err error) {
	if len(packet) < Overhead || packet[0] != layoutVersion {
		return nil, 0, ErrInvalid
	}
	prefix := [timestampOffset]byte(packet)
	session := o.getSession(prefix)
	var aead cipher.AEAD
	var key [32]byte
	err = ErrInvalid
	for _, key = range o.keys.GetKeys() {
		if session == nil {
			aead = deriveCipher(key, prefix, o.host)
		} else if aead = session.aead; session.key != key {
			continue
		}
		if plaintext, err = aead.Open(dst, packet[timestampOffset:headerSize], packet[headerSize:], nil); err == nil {
			break
		}
	}
	if err != nil {
		return nil, 0, ErrInvalid
	}
	from = ids.HostID(binary.BigEndian.Uint64(packet[senderOffset:]))
	// Timestamps are compared modulo 2^32.
	now, timestamp := uint32(time.Now().Unix()), binary.BigEndian.Uint32(packet[timestampOffset:])
	if age := int32(now - timestamp); age > maxSkewSeconds || age < -maxSkewSeconds {
		return nil, 0, fmt.Errorf("%w: host %s, age %d s, limit %s", ErrClockSkew, from, age, MaxClockSkew)
	}
	if session == nil {
		session = o.addSession(prefix, &openSession{key: key, aead: aead, newestTimestamp: timestamp}, now)
	}
	session.mu.Lock()
	defer session.mu.Unlock()
	if !session.window.acceptCounter(binary.BigEndian.Uint64(packet[counterOffset:])) {
		return nil, 0, ErrReplayed
	}
	if int32(timestamp-session.newestTimestamp) > 0 {
		session.newestTimestamp = timestamp
	}
	return plaintext, from, nil
}

func (o *Opener) getSession(prefix [timestampOffset]byte) *openSession {
	value, _ := o.sessions.Load(prefix)
	session, _ := value.(*openSession)
	return session
}

// addSession returns the stored session for prefix and drops the sessions that have expired.
func (o *Opener) addSession(prefix [timestampOffset]byte, session *openSession, now uint32) *openSession {
	o.mu.Lock()
	defer o.mu.Unlock()
	if existing := o.getSession(prefix); existing != nil {
		return existing
	}
	if o.lastExpiryTime != now {
		o.lastExpiryTime = now
		for otherPrefix, value := range o.sessions.Range {
			other := value.(*openSession)
			other.mu.Lock()
			// The factor 2 tolerates a backward step of the local clock by MaxClockSkew.
			if int32(now-other.newestTimestamp) > 2*maxSkewSeconds {
				o.sessions.Delete(otherPrefix)
			}
			other.mu.Unlock()
		}
	}
	o.sessions.Store(prefix, session)
	return session
}

const (
	windowWords = 128
	// windowSize is the distance behind the highest counter at which counters are rejected.
	windowSize = (windowWords - 1) * 64
)

// replayWindow is the ring bitmap of RFC 6479.
type replayWindow struct {
	highest uint64
	words   [windowWords]uint64
}

// acceptCounter marks counter and reports whether it is new and inside the window.
func (w *replayWindow) acceptCounter(counter uint64) bool {
	if counter > w.highest {
		for index := range min(counter/64-w.highest/64, windowWords) {
			w.words[(w.highest/64+1+index)%windowWords] = 0
		}
		w.highest = counter
	} else if w.highest-counter >= windowSize {
		return false
	}
	word, bit := &w.words[counter/64%windowWords], uint64(1)<<(counter%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}
