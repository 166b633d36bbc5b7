package planner

import "testing"

func TestOutdatedOfferingsPermitNoLaunch(t *testing.T) {
	f := newFleet()
	f.Hosts[0].Condition, f.HasOutdatedOfferings = Revoked, map[string]bool{"main": true}
	if actual := describePlan(MakePlan(f.Input)); actual != "short" {
		t.Errorf("the plan is %q, expected only a shortage", actual)
	}
}
