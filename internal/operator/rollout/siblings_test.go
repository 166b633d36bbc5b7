package rollout

import (
	"testing"

	evacv1 "evac/api/evac/v1"
)

func TestSimilarNamesAloneMakeNoGroup(t *testing.T) {
	buildVM := func(name, app, rolloutID, pendingID string) *evacv1.VM {
		return &evacv1.VM{
			Spec:    &evacv1.VMSpec{Name: name, Labels: map[string]string{"app": app}},
			Rollout: &evacv1.Rollout{Id: rolloutID}, PendingUpdate: &evacv1.PendingUpdate{Id: pendingID},
		}
	}
	member := buildVM("node-1", "db", "first", "")
	for description, test := range map[string]struct {
		other    *evacv1.VM
		expected bool
	}{
		"another entry":                      {buildVM("node-2", "chat", "second", ""), false},
		"the same labels":                    {buildVM("node-2", "db", "second", ""), true},
		"waiting for the update of a label":  {buildVM("node-2", "old", "", "first"), true},
		"another entry of the same manifest": {buildVM("chat-2", "chat", "first", ""), false},
	} {
		if actual := isSameGroup(member, test.other); actual != test.expected {
			t.Errorf("%s: isSameGroup returned %t, expected %t", description, actual, test.expected)
		}
	}
}
