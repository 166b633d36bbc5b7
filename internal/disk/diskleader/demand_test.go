package diskleader

import (
	"strings"
	"testing"
)

func TestOnlyADiskWithoutTwoLastingReplicasDisplacesASavedState(t *testing.T) {
	for replicas, expected := range map[string]bool{
		",drain,drain": false, "drain,drain,drain": false, ",drain,notice": false, ",,failed": false,
		",notice,notice": true, ",failed,failed": true, "drain,notice,failed": true, ",drain filling,failed": true,
	} {
		o := makeObservation(t, strings.Split(replicas, ",")...)
		if demand := o.buildDiskRequest(o.listKeptHosts()).GetDemand(); demand.MayDisplaceSavedState() != expected {
			t.Errorf("the demand for %q is %+v, expected the displacement of a saved state: %t", replicas, demand, expected)
		}
	}
}
