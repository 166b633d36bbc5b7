package poolclaim

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"evac/internal/cluster/catalog/addresspool"
)

func TestHookReportsItsStatusAndOutput(t *testing.T) {
	const script = "../../../../packaging/hooks/linux-claim-pool"
	pool := addresspool.Pool{Prefix: netip.MustParsePrefix("10.200.0.64/26"), Zone: "a"}
	for command, expected := range map[string]string{
		`[ "$PREFIX $ZONE $GATEWAY_ADDRESS" = "10.200.0.64/26 a 192.0.2.2" ]`: "",
		`seq 100000; echo no route >&2; exit 3`:                               `100000\nno route"`,
		`/no/such/hook`:                                                       "exit status 127",
		script:                                                                "usage",
		script + ` sh -c 'echo "$@"; exit 1' -`:                               `"ip route replace 10.200.0.64/26 via 192.0.2.2"`,
	} {
		err := Hook{command, netip.MustParseAddr("192.0.2.2")}.RunCommand(t.Context(), pool)
		if (err == nil) != (expected == "") || err != nil && (!strings.Contains(err.Error(), expected) || len(err.Error()) > 2*maxQuotedBytes) {
			t.Errorf("%s returned %v, expected %q", command, err, expected)
		}
	}
}

func TestHookEndsWithItsContext(t *testing.T) {
	errTimeout := errors.New("timeout")
	ctx, cancel := context.WithTimeoutCause(t.Context(), 50*time.Millisecond, errTimeout)
	defer cancel()
	if err := (Hook{Command: "sleep 1000; true"}).RunCommand(ctx, addresspool.Pool{}); !errors.Is(err, errTimeout) {
		t.Errorf("the hook returned %v, expected %v", err, errTimeout)
	}
}
