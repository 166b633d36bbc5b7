package hostcontrol

import (
	"testing"
	"time"
)

func TestPoolEndsOnlyItsOwnDrain(t *testing.T) {
	for _, test := range []struct {
		changes  []Change
		expected State
	}{
		{[]Change{{EndPoolDrain: true}}, State{}},
		{[]Change{{Uncordon: true}}, State{}},
		{[]Change{{Cordon: true}, {EndPoolDrain: true}}, State{Cordoned: true}},
		{[]Change{{Drain: true}, {EndPoolDrain: true}}, State{Draining: true}},
		{[]Change{{Cordon: true}}, State{Cordoned: true, Draining: true}},
	} {
		inputs := stateInputs{}.applyChange(Change{DrainForPool: true}, time.Now())
		for _, change := range test.changes {
			inputs = inputs.applyChange(change, time.Now())
		}
		if actual := inputs.getState(); actual != test.expected {
			t.Errorf("after %+v the state is %+v, expected %+v", test.changes, actual, test.expected)
		}
	}
}
