package datagram

import (
	"bytes"
	"errors"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"evac/internal/network/pki"
)

var testKey = pki.NewKeyring([32]byte{1})

func requireOpenError(t *testing.T, opener *Opener, packet []byte, expected error) {
	t.Helper()
	if _, _, err := opener.Open(nil, packet); !errors.Is(err, expected) {
		t.Fatalf("Open returned error %v, expected %v", err, expected)
	}
}

func TestOpenAcceptsOnlyUnmodifiedPacketsForThisHost(t *testing.T) {
	packet, opener := NewSealer(testKey, 1).Seal([]byte("prefix"), []byte("payload"), 2)[len("prefix"):], NewOpener(testKey, 2)
	for index := range packet {
		modified := bytes.Clone(packet)
		modified[index] ^= 1
		requireOpenError(t, opener, modified, ErrInvalid)
	}
	requireOpenError(t, NewOpener(testKey, 3), packet, ErrInvalid)
	requireOpenError(t, NewOpener(pki.NewKeyring([32]byte{2}), 2), packet, ErrInvalid)
	if plaintext, from, err := opener.Open(nil, packet); err != nil || from != 1 || string(plaintext) != "payload" || len(packet) != len(plaintext)+Overhead {
		t.Errorf("Open returned %q from host %s with error %v", plaintext, from, err)
	}
}

func TestReplayIsRejectedAfterSenderRestartAndSessionExpiration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opener, recorded := NewOpener(testKey, 2), NewSealer(testKey, 1).Seal(nil, nil, 2)
		time.Sleep(10 * time.Minute)
		requireOpenError(t, opener, recorded, nil)
		requireOpenError(t, opener, NewSealer(testKey, 1).Seal(nil, nil, 2), nil)
		requireOpenError(t, opener, recorded, ErrReplayed)
		time.Sleep(3 * MaxClockSkew)
		requireOpenError(t, opener, NewSealer(testKey, 1).Seal(nil, nil, 2), nil)
		requireOpenError(t, opener, recorded, ErrClockSkew)
		if len(maps.Collect(opener.sessions.Range)) != 1 {
			t.Errorf("opener holds %d sessions, expected 1", len(maps.Collect(opener.sessions.Range)))
		}
	})
}

func TestReplayWindowMatchesSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window replayWindow
		var highest uint64
		seen := map[uint64]bool{}
		for _, offset := range rapid.SliceOfN(rapid.Int64Range(-2*windowSize, 2*windowSize), 50, 500).Draw(t, "offsets") {
			counter := uint64(max(int64(highest)+offset, 0))
			highest = max(highest, counter)
			if expected := !seen[counter] && highest-counter < windowSize; window.acceptCounter(counter) != expected {
				t.Fatalf("counter %d with highest %d: expected acceptance %t", counter, highest, expected)
			}
			seen[counter] = true
		}
	})
}

func FuzzOpenRejectsPacketsWithoutKey(f *testing.F) {
	f.Add(NewSealer(pki.NewKeyring([32]byte{2}), 1).Seal(nil, []byte("payload"), 2))
	f.Fuzz(func(t *testing.T, packet []byte) { requireOpenError(t, NewOpener(testKey, 2), packet, ErrInvalid) })
}

func TestRotationAcceptsBothKeysAndThenRejectsRetiredSession(t *testing.T) {
	oldKey, newKey := [32]byte{1}, [32]byte{2}
	senderKeys, receiverKeys := pki.NewKeyring(oldKey), pki.NewKeyring(oldKey, newKey)
	sealer, staleSealer, opener := NewSealer(senderKeys, 1), NewSealer(pki.NewKeyring(oldKey), 3), NewOpener(receiverKeys, 2)
	requireOpenError(t, opener, sealer.Seal(nil, nil, 2), nil)
	senderKeys.SetKeys(newKey)
	requireOpenError(t, opener, sealer.Seal(nil, nil, 2), nil)
	requireOpenError(t, opener, staleSealer.Seal(nil, nil, 2), nil)
	receiverKeys.SetKeys(newKey)
	requireOpenError(t, opener, sealer.Seal(nil, nil, 2), nil)
	requireOpenError(t, opener, staleSealer.Seal(nil, nil, 2), ErrInvalid)
}
