package simulation

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
)

// clusterFlag is a value that an API call sets.
type clusterFlag struct {
	// setValue sends revision unless it is zero.
	setValue  func(ctx context.Context, api evacv1connect.EvacServiceClient, value bool, revision uint64) error
	readValue func(ctx context.Context, api evacv1connect.EvacServiceClient) (value bool, revision uint64, err error)
}

func newHostFlag(name string, setValue func(context.Context, evacv1connect.EvacServiceClient, bool, uint64) error) clusterFlag {
	return clusterFlag{setValue, func(ctx context.Context, api evacv1connect.EvacServiceClient) (bool, uint64, error) {
		response, err := api.GetHost(ctx, &evacv1.GetHostRequest{Name: name})
		return response.GetHost().GetState() != evacv1.HostState_HOST_STATE_READY, response.GetHost().GetRevision(), err
	}}
}

func listClusterFlags(hostName string) map[string]clusterFlag {
	return map[string]clusterFlag{
		"drain": newHostFlag(hostName, func(ctx context.Context, api evacv1connect.EvacServiceClient, value bool, revision uint64) error {
			if value {
				return getError(api.DrainHost(ctx, &evacv1.DrainHostRequest{Name: hostName, Revision: revision}))
			}
			return getError(api.CordonHost(ctx, &evacv1.CordonHostRequest{Name: hostName, Revision: revision}))
		}),
		"notice": newHostFlag(hostName, func(ctx context.Context, api evacv1connect.EvacServiceClient, value bool, revision uint64) error {
			return getError(api.RevokeHost(ctx, &evacv1.RevokeHostRequest{Name: hostName, Notice: durationpb.New(time.Hour), Withdraw: !value, Revision: revision}))
		}),
		"setting": {
			func(ctx context.Context, api evacv1connect.EvacServiceClient, value bool, revision uint64) error {
				return getError(api.UpdateSettings(ctx, &evacv1.UpdateSettingsRequest{PauseRebalancing: &value, Revision: revision}))
			},
			func(ctx context.Context, api evacv1connect.EvacServiceClient) (bool, uint64, error) {
				response, err := api.GetSettings(ctx, &evacv1.GetSettingsRequest{})
				return response.GetSettings().GetPauseRebalancing(), response.GetSettings().GetRevision(), err
			},
		},
	}
}

// The later request repeats the current value, so only its revision can show that it was made.
func TestDelayedChangeOfAHostOrASettingDoesNotUndoALaterOne(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 5}, func(t *testing.T, c *Cluster) {
		ctx, hosts, network := t.Context(), c.ListHosts(), startAPINetwork(c)
		operator := network.newClient(&sendGate{}, hosts[1])
		for name, flag := range listClusterFlags(hosts[4].Name) {
			for _, value := range []bool{true, false} {
				for _, expectedCode := range []connect.Code{connect.CodeAborted, connect.CodeUnavailable} {
					c.RequireNoError(flag.setValue(ctx, operator, value, 0))
					gate := &sendGate{}
					api := network.newPlainClient(gate, hosts[0])
					_, revision, err := flag.readValue(ctx, api)
					if c.RequireNoError(err); expectedCode == connect.CodeUnavailable {
						revision = 0
					}
					release, result := gate.holdWrites(), make(chan error, 1)
					go func() { result <- flag.setValue(ctx, api, !value, revision) }()
					time.Sleep(time.Second)
					c.RequireNoError(flag.setValue(ctx, operator, value, 0))
					time.Sleep(time.Second)
					release()
					requireErrorCode(c, expectedCode, <-result)
					if actual, _, err := flag.readValue(ctx, operator); err != nil || actual != value {
						t.Errorf("the %s is %t with error %v, expected %t", name, actual, err, value)
					}
					c.RequireNoError(flag.setValue(ctx, api, value, 0)) // A repetition is not refused.
				}
			}
		}
	})
}

func TestHostKeepsItsRevisionAcrossAnAgentRestart(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4}, func(t *testing.T, c *Cluster) {
		host := c.ListHosts()[3]
		ctx, api, flag := t.Context(), startAPINetwork(c).newClient(&sendGate{}, c.ListHosts()[0]), listClusterFlags(host.Name)["drain"]
		_, revision, err := flag.readValue(ctx, api)
		c.RequireNoError(err)
		c.RequireNoError(flag.setValue(ctx, api, false, revision))
		host.KillAgent()
		host.Start()
		c.WaitUntilConverged()
		requireErrorCode(c, connect.CodeAborted, flag.setValue(ctx, api, true, revision))
	})
}
