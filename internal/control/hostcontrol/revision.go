package hostcontrol

import (
	"context"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var (
	// ErrOutdatedRevision means that another request has changed the host since its revision was read.
	ErrOutdatedRevision = wire.NewError("host.outdated_revision", "the host has changed")
	// ErrChangedAfterSend means that another request may have changed the host since a request without a revision was sent.
	ErrChangedAfterSend = wire.NewError("host.changed_after_send", "the host may have been changed after the request was sent")
)

// ChangeMethod applies an operator's request on the called host and returns its status afterwards.
var ChangeMethod = transport.Method[ChangeRequest, Status]{Name: "host.change", Class: linksched.ClassControl}

// ChangeRequest is a Change with the preconditions that keep it from undoing a later one.
type ChangeRequest struct {
	Change Change
	// ExpectedRevision is a Status.Revision, or zero.
	ExpectedRevision uint64
	// MaxDelay is the longest time for which a request without ExpectedRevision can have been on its way.
	MaxDelay time.Duration
}

// revision identifies the latest request of an operator, even one without an effect. It is at least the time of that
// request in Unix microseconds, so that a host with an old data directory repeats no revision. Zero precedes all requests.
type revision uint64

// getNumber returns the revision of the API, in which zero means no precondition.
func (r revision) getNumber() uint64 { return uint64(r) + 1 }

// admitRequest returns the revision that follows request, or the reason why it must not be executed.
func (r revision) admitRequest(request ChangeRequest, now time.Time) (revision, error) {
	switch age := now.Sub(time.UnixMicro(int64(r))); {
	case request.ExpectedRevision != 0 && request.ExpectedRevision != r.getNumber():
		return r, fmt.Errorf("%w: its revision is %d, expected %d", ErrOutdatedRevision, r.getNumber(), request.ExpectedRevision)
	case request.ExpectedRevision == 0 && 0 < age && age < request.MaxDelay:
		return r, ErrChangedAfterSend
	}
	return max(r+1, revision(now.UnixMicro())), nil
}

func (c *Controller) handleChange(_ context.Context, _ ids.HostID, request ChangeRequest) (Status, error) {
	c.mu.Lock()
	next, err := c.revision.admitRequest(request, time.Now())
	if c.revision = next; err == nil {
		c.updateInputsLocked(request.Change)
	}
	c.mu.Unlock()
	if err != nil {
		return Status{}, err
	}
	c.saveState()
	return c.GetStatus(StatusRequest{}), nil
}

func (c *Controller) getRevision() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.revision.getNumber()
}
