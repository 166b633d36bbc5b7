package multiraft

import (
	"context"
	"slices"
	"testing"

	"evac/internal/base/ids"
)

func TestObserverGetsNoVoteAndDelaysNoChange(t *testing.T) {
	t.Parallel()
	runCluster(t, 6, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		setMembers := func(observer int, voterIndexes ...int) GroupInfo {
			ctx, cancel := context.WithTimeout(c.t.Context(), requestTimeout)
			defer cancel()
			var voters []ids.HostID
			for _, index := range voterIndexes {
				voters = append(voters, c.hosts[index].id)
			}
			if err := c.getNode(0).SetMembers(ctx, testGroup, voters, c.hosts[observer].id); err != nil {
				c.t.Fatal(err)
			}
			info, err := c.getNode(0).GetGroupInfo(ctx, testGroup)
			if err != nil || !isSameHostSet(info.Voters, voters) {
				c.t.Fatalf("the voters are %v with error %v, expected %v", info.Voters, err, voters)
			}
			return info
		}
		if info := setMembers(4, 0, 1, 2); !slices.Equal(info.Learners, []ids.HostID{c.hosts[4].id}) {
			c.t.Fatalf("the learners are %v, expected the observer", info.Learners)
		}
		c.waitUntil(requestTimeout, "the observer has a replica", func() bool { return c.hasReplica(4) })
		c.crashHost(4)
		c.crashHost(5)
		setMembers(4, 0, 1, 3)
		if info := setMembers(5, 0, 1, 2); len(info.Learners) > 0 {
			c.t.Errorf("the learners are %v, expected none", info.Learners)
		}
	})
}
