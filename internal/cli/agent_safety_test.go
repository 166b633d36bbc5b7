package cli

import (
	"errors"
	"testing"
)

func TestGuestsShareTheAgentsUserOnlyByChoice(t *testing.T) {
	privilegeErr := errors.New("user 1000 lacks CAP_SETUID")
	if user, err := lookupGuestUser("nobody", privilegeErr); !errors.Is(err, privilegeErr) {
		t.Errorf("an agent without capabilities gets user %v and error %v, expected a refusal", user, err)
	}
	for _, privilegeErr := range []error{privilegeErr, nil} {
		if user, err := lookupGuestUser(ownGuestUser, privilegeErr); user != nil || err != nil {
			t.Errorf("--guest-user %s gives user %v and error %v, expected neither", ownGuestUser, user, err)
		}
	}
}
