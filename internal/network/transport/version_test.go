package transport_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

func TestCallNeedsSupportForTheClusterVersion(t *testing.T) {
	type request struct {
		IsNew bool `cbor:"1,keyasint,omitempty" since:"3"`
	}
	type node struct{ min, max, clusterVersion version.Number }
	method := transport.Method[request, struct{}]{Name: "versioned"}
	for name, test := range map[string]struct {
		dialer, listener node
		request          request
		expected         error
	}{
		"old dialer before the raise": {node{2, 2, 2}, node{2, 3, 2}, request{}, nil},
		"old listener":                {node{2, 3, 2}, node{2, 2, 2}, request{}, nil},
		"joining listener":            {node{2, 3, 3}, node{3, 4, 0}, request{}, nil},
		"listener that lags":          {node{2, 3, 3}, node{2, 3, 2}, request{IsNew: true}, nil},
		"new field before the raise":  {node{2, 3, 2}, node{2, 3, 2}, request{IsNew: true}, version.ErrNotEnabled},
		"old dialer after the raise":  {node{2, 2, 2}, node{2, 3, 3}, request{}, transport.ErrUnreachable},
		"dialer that is too new":      {node{3, 4, 0}, node{2, 3, 2}, request{}, transport.ErrUnreachable},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New(1)
			defer network.Close()
			startNode := func(host ids.HostID, n node) *transport.Transport {
				started, err := network.NewTransport(host, func(config *transport.Config) {
					config.Versions = version.NewTracker(version.Range{Min: n.min, Max: n.max})
					config.Versions.SetClusterVersion(n.clusterVersion)
				})
				if err != nil {
					t.Fatal(err)
				}
				return started
			}
			method.Handle(startNode(2, test.listener), func(context.Context, ids.HostID, request) (struct{}, error) { return struct{}{}, nil })
			_, err := method.Call(t.Context(), startNode(1, test.dialer), 2, test.request)
			if !errors.Is(err, test.expected) || err != nil && !strings.Contains(err.Error(), "cluster version") {
				t.Errorf("%s: the call returned %v, expected %v with an explanation", name, err, test.expected)
			}
		})
	}
}
