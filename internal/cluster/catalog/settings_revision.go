package catalog

import (
	"context"
	"time"
)

// SettingsRevision increases with every change of any setting. It is at least the time of that change in Unix microseconds.
type SettingsRevision uint64

// GetTime returns the time of the latest change, by the clock of the host that made it.
func (r SettingsRevision) GetTime() time.Time { return time.UnixMicro(int64(r)) }

func (values settingValues) getRevision() SettingsRevision {
	revision := uint64(1) // The API takes zero for no precondition.
	for _, value := range values {
		revision = max(revision, value.Revision)
	}
	return SettingsRevision(revision)
}

// ReadSettingsRevision is linearizable.
func (c *Client) ReadSettingsRevision(ctx context.Context) (SettingsRevision, error) {
	values, err := c.readSettings(ctx)
	return values.getRevision(), err
}

type settingsRequestKey struct{}

// settingsRequest is an operator's request, which changes several settings in turn.
type settingsRequest struct {
	baseRevision SettingsRevision
	// isConditional is true if the operator has named baseRevision.
	isConditional bool
	// ownRevisions holds the revision that the request has given each setting.
	ownRevisions map[string]uint64
}

// BeginSettingsRequest returns a context under which an update fails if another request has set its setting after
// baseRevision, however long the caller has stalled. An update that changes no value then still increases the
// revision, so that it supersedes earlier requests. The updates must not run concurrently.
func BeginSettingsRequest(ctx context.Context, baseRevision SettingsRevision, isConditional bool) context.Context {
	return context.WithValue(ctx, settingsRequestKey{}, &settingsRequest{baseRevision, isConditional, map[string]uint64{}})
}

// getSettingsRequest returns nil outside an operator's request.
func getSettingsRequest(ctx context.Context) *settingsRequest {
	request, _ := ctx.Value(settingsRequestKey{}).(*settingsRequest)
	return request
}

func (r *settingsRequest) isSuperseded(name string, current settingValue) bool {
	return current.Revision > uint64(r.baseRevision) && current.Revision != r.ownRevisions[name]
}
