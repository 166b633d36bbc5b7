package migration

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/memory"
)

// A post-copy that has been committed continues after a restart of either end's agent. The source's memory no longer
// changes and the target knows its missing pages, so any Sender on that memory can replace another.

// ResumeSender returns a Sender that supplies the pages which the target reports as missing. region must be that of the
// parked source of the committed migration key. It fails with ErrRejected while the target has no Receiver.
func (e *Engine) ResumeSender(key Key, target ids.HostID, region *memory.Region) *Sender {
	s := e.createSender(key, target, region, SenderOptions{})
	none := memory.NewBitmap(region.GetPageCount())
	s.handoff, s.isResumed = &pendingHandoff{missing: none, required: none}, true
	s.precopy.isFinalized, s.progress.Postcopy = true, true
	s.queueFinalLocked(none)
	go s.runSessions()
	return s
}

// ResumeReceiver returns a Receiver for the missing pages of a region after memory.Region.Reattach. It accepts only the
// result of ResumeSender.
func (e *Engine) ResumeReceiver(key Key, region *memory.Region) *Receiver {
	r := e.createReceiver(key, region)
	pageCount := region.GetPageCount()
	r.arrived, r.untrusted = memory.NewBitmap(pageCount), memory.NewBitmap(pageCount)
	r.handoff.Postcopy, r.progress.Postcopy = true, true
	r.session = &receiveSession{}
	r.session.ctx, r.session.cancel = context.WithCancel(r.ctx)
	r.session.cancel()
	close(r.ending)
	close(r.handedOff)
	r.updateEventsLocked()
	region.SetPageRequester(r.requestPage)
	e.addReceiver(r)
	return r
}

// rebindLocked lets a resumed sender replace the one to which the receiver is bound. It reports false for one that
// arrives before the handoff.
func (r *Receiver) rebindLocked(request hello) bool {
	if request.IsResumed && isClosed(r.handedOff) && r.senderID != request.SenderID {
		r.session.cancel()
		r.senderID, r.session.generation = request.SenderID, 0
	}
	return !request.IsResumed || isClosed(r.handedOff)
}
