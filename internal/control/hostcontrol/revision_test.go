package hostcontrol

import (
	"errors"
	"testing"
	"time"
)

func TestRequestIsAdmittedOnlyIfNoOtherCanHaveFollowedIt(t *testing.T) {
	now := time.UnixMicro(1e15)
	recent, future := revision(now.Add(-time.Minute).UnixMicro()), revision(now.Add(time.Hour).UnixMicro())
	for name, test := range map[string]struct {
		current     revision
		request     ChangeRequest
		expectedErr error
	}{
		"first request":           {0, ChangeRequest{ExpectedRevision: 1}, nil},
		"current revision":        {recent, ChangeRequest{ExpectedRevision: recent.getNumber(), MaxDelay: time.Hour}, nil},
		"outdated revision":       {recent, ChangeRequest{ExpectedRevision: 1}, ErrOutdatedRevision},
		"sent after the change":   {recent, ChangeRequest{MaxDelay: time.Second}, nil},
		"sent before the change":  {recent, ChangeRequest{MaxDelay: time.Hour}, ErrChangedAfterSend},
		"clock has been set back": {future, ChangeRequest{MaxDelay: time.Second}, nil},
	} {
		next, err := test.current.admitRequest(test.request, now)
		if !errors.Is(err, test.expectedErr) || (next > test.current) != (err == nil) {
			t.Errorf("%s: revision %d became %d with error %v, expected error %v", name, test.current, next, err, test.expectedErr)
		}
	}
}
