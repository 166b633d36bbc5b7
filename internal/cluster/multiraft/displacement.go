package multiraft

import (
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The restart rule assumes that earlier boots of a host have ended. That is false if a copy of its store
// is started while the original is cut off: each then lacks what the other has acknowledged. A host that
// helps to verify one boot therefore drops the batches of the others, and tells them to stop. Boots of one origin
// continue each other, so in this file the origin stands for all of them. Like a vote, a displacement is a promise, and is stored.

// displacementNoticeTimeout bounds a displacementNotice, and is the minimum time between two to one host.
const displacementNoticeTimeout = time.Second

var errDisplaced = errors.New("another process has run with a copy of this data directory; this one must restart to catch up")

type displacementNotice struct {
	Displaced bootID `cbor:"1,keyasint"`
	Verified  bootID `cbor:"2,keyasint"`
}

// displacementMethod returns true if Displaced is running and is a successor of Verified, whose request
// was only delayed.
var displacementMethod = transport.Method[displacementNotice, bool]{Name: "multiraft.report-displacement", Class: linksched.ClassControl}

// setDisplacer syncs the change before any message that follows a later write. A zero displacer admits boot.
func (n *Node) setDisplacer(host ids.HostID, boot, displacer bootID) {
	displacers := n.getPeer(host).displacers
	if previous, isKnown := displacers[boot]; !isKnown || previous != displacer {
		displacers[boot], n.pending.mustSync = displacer, true
		n.pending.setValue(encodePeerKey(prefixDisplacers, host), wire.Encode(displacers))
	}
}

// displaceOtherBoots precedes a report that can verify the current boot of host.
func (n *Node) displaceOtherBoots(host ids.HostID) {
	p := n.getPeer(host)
	for boot, displacer := range p.displacers {
		if boot != p.origin && displacer == 0 {
			n.setDisplacer(host, boot, p.origin)
		}
	}
}

// admitBoot returns false, and notifies host, if its boot has been displaced.
func (n *Node) admitBoot(host ids.HostID, boot bootID) bool {
	p := n.getPeer(host)
	notice := displacementNotice{Displaced: boot, Verified: p.displacers[boot]}
	if notice.Verified == 0 {
		n.setDisplacer(host, boot, 0)
		return true
	}
	if time.Since(p.displacementNoticeTime) >= displacementNoticeTimeout {
		p.displacementNoticeTime = time.Now()
		n.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(n.lifetime, displacementNoticeTimeout)
			defer cancel()
			if isSuccessor, err := displacementMethod.Call(ctx, n.config.Transport, host, notice); err == nil && isSuccessor {
				n.postTask(func() { n.setDisplacer(host, boot, 0) })
			}
		})
	}
	return false
}

func (n *Node) serveDisplacement(ctx context.Context, _ ids.HostID, notice displacementNotice) (bool, error) {
	if notice.Displaced != n.origin {
		return false, nil
	}
	return callOnLoop(ctx, n, func(respond func(bool)) {
		if slices.ContainsFunc(n.store.host.Boots, func(own watermark) bool { return own.Boot == notice.Verified && own.Sequence != adoptedSequence }) {
			respond(true)
		} else {
			n.reportFailure(errDisplaced)
		}
	})
}
