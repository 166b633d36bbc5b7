package hostpool

import "testing"

func TestListedInstanceThatMayBeACopyIsUnknown(t *testing.T) {
	first := Sighting{ID: "i-1", Launch: 1, Offering: spotOffering, Address: instanceAddress}
	listed, answered := newListing(first), Change{Outcome: &Outcome{Launch: 1, Instances: []Sighting{first}}}
	joined := Change{Join: &Join{Instance: "i-1", Host: 7}}
	for name, test := range map[string]struct {
		launchedCount int
		changes       []Change
		expected      InstanceState
	}{
		"unanswered launch":                 {2, []Change{listed}, StateLaunched},
		"unanswered launch with a host":     {2, []Change{listed, joined}, StateUnknown},
		"unanswered launch that is full":    {1, []Change{listed}, StateUnknown},
		"complete launch":                   {1, []Change{answered, joined}, StateUnknown},
		"launch that has ended with a part": {2, []Change{answered}, StateUnknown},
	} {
		machine := newTestMachine()
		changes := append([]Change{newListing(), newLaunch(1, test.launchedCount, spotOffering)}, test.changes...)
		listing := Listing{Pool: "main", Instances: []Sighting{{ID: "i-2", Launch: 1, Offering: spotOffering}}, DistrustsTags: true}
		for _, change := range append(changes, Change{Listing: &listing}) {
			if err := machine.ApplyChange(change); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		if state := machine.Instances["i-2"].State; state != test.expected {
			t.Errorf("%s: the instance is %s, expected %s", name, state, test.expected)
		}
	}
}
