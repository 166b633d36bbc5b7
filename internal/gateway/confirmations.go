package gateway

import (
	"sync"
	"time"

	"evac/internal/ids"
	"evac/internal/overlay/tunnel"
)

const (
	// maxEvidenceAge is how long after its arrival in the kernel a packet or a confirmation counts
	// as evidence that its sender still runs the VM.
	maxEvidenceAge = 40 * time.Millisecond
	// confirmationRequestInterval limits the requests about one VM and epoch.
	confirmationRequestInterval = maxEvidenceAge / 2
	// confirmationRetention is the period at which all entries are discarded.
	confirmationRetention = 10 * time.Second
)

type instanceKey struct {
	vm    ids.VMID
	epoch ids.Epoch
}

type confirmation struct{ arrivalTime, requestTime time.Time }

// confirmationTable holds the latest evidence about the senders of delayed packets. Its methods are
// safe for concurrent use. The zero value is empty.
type confirmationTable struct {
	mu        sync.Mutex
	entries   map[instanceKey]confirmation
	resetTime time.Time
}

// getDeadline returns the time until which the guest packet in message may be forwarded.
func (t *confirmationTable) getDeadline(message tunnel.Message) time.Time {
	deadline := message.ArrivalTime.Add(maxEvidenceAge)
	if time.Until(deadline) <= 0 {
		t.updateEntry(message, func(entry *confirmation) { deadline = entry.arrivalTime.Add(maxEvidenceAge) })
	}
	return deadline
}

// recordEvidence takes a KindConfirm or KindFromGuest message.
func (t *confirmationTable) recordEvidence(message tunnel.Message) {
	t.updateEntry(message, func(entry *confirmation) { entry.arrivalTime = message.ArrivalTime })
}

// startRequest reports whether the caller should send KindConfirmRequest to the sender of message.
func (t *confirmationTable) startRequest(message tunnel.Message) (isDue bool) {
	t.updateEntry(message, func(entry *confirmation) {
		if isDue = time.Since(entry.requestTime) >= confirmationRequestInterval; isDue {
			entry.requestTime = time.Now()
		}
	})
	return isDue
}

func (t *confirmationTable) updateEntry(message tunnel.Message, update func(*confirmation)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.resetTime) > confirmationRetention {
		t.entries, t.resetTime = map[instanceKey]confirmation{}, time.Now()
	}
	key := instanceKey{message.VM, message.Epoch}
	entry := t.entries[key]
	update(&entry)
	t.entries[key] = entry
}
