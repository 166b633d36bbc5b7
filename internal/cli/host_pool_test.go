package cli

import (
	"regexp"
	"strings"
	"testing"

	evacv1 "evac/api/evac/v1"
)

func TestJoinedInstanceIsListedWithTheStateOfItsHost(t *testing.T) {
	var output strings.Builder
	printHostPool(&output, &evacv1.HostPool{Spec: &evacv1.HostPoolSpec{Name: "main"}, Instances: []*evacv1.PoolInstance{
		{Id: "i-1", Host: "host-1", State: "joined"}, {Id: "i-2", Host: "host-2", State: "retired"}, {Id: "i-3", Host: "unlisted", State: "joined"},
	}}, []*evacv1.Host{{Name: "host-1", State: evacv1.HostState_HOST_STATE_REVOKED}, {Name: "host-2", State: evacv1.HostState_HOST_STATE_DRAINING}})
	for _, pattern := range []string{`host-1\s+revoked`, `host-2\s+retired`, `unlisted\s+joined`} {
		if !regexp.MustCompile(pattern).MatchString(output.String()) {
			t.Errorf("the output does not match %q:\n%s", pattern, &output)
		}
	}
}
