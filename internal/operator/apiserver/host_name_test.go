package apiserver

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

func TestNameOfAgentAndGatewaySelectsAgent(t *testing.T) {
	for _, gateway := range []ids.HostID{1, 3} {
		members, server := membership.NewStatic(), &Server{}
		members.Join(membership.Member{ID: gateway, Name: "shared", Role: membership.RoleGateway})
		server.Members = members.Join(membership.Member{ID: 2, Name: "shared", Role: membership.RoleAgent})
		if member, err := server.findAgent(t.Context(), "shared"); err != nil || member.ID != 2 {
			t.Errorf("beside gateway %s, the result is host %s with error %v, expected host 2", gateway, member.ID, err)
		}
	}
}
