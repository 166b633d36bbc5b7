package multiraft

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// partitionHosts blocks all traffic between the hosts of side and the others.
func (c *testCluster) partitionHosts(side ...int) {
	for _, inside := range side {
		for outside := range c.hosts {
			if !slices.Contains(side, outside) {
				c.setLinkBlocked(inside, outside, true)
			}
		}
	}
}

func (c *testCluster) setLinkBlocked(first, second int, isBlocked bool) {
	c.network.SetBlocked(c.hosts[first].id, c.hosts[second].id, isBlocked)
	c.network.SetBlocked(c.hosts[second].id, c.hosts[first].id, isBlocked)
}

func (c *testCluster) recreateRegister(callerIndex, value int, voters ...int) error {
	ctx, caller := c.newContext(time.Minute), c.getNode(callerIndex)
	liveAgents := slices.Collect(maps.Keys(callEachHost(ctx, caller, getBootMethod, c.listHostIDs(), struct{}{})))
	return register.Recreate(ctx, caller, testVM, liveAgents, c.getIDs(voters...), value)
}

// runWithPartitionedGeneration runs body while hosts 0 to 2 run the first generation behind a partition,
// and host 3 runs a second one with the value 100. Host 4 knows both.
func runWithPartitionedGeneration(t *testing.T, body func(c *testCluster)) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.incrementRegister(4, 0)
		c.partitionHosts(0, 1, 2)
		c.requireSuccess(c.recreateRegister(3, 100, 3))
		c.incrementRegister(0, 1)
		time.Sleep(time.Minute) // The connections time out with the messages that they hold.
		body(c)
	})
}

func TestOldMajorityAnswersNoHostThatStoredFence(t *testing.T) {
	runWithPartitionedGeneration(t, func(c *testCluster) {
		c.crashHost(3)
		c.crashHost(4)
		c.startHost(4)
		c.network.Heal()
		c.requireUnavailable(4)
		if c.hasReplica(0) || c.hasReplica(1) || c.hasReplica(2) {
			c.t.Errorf("the first generation still has a replica\n%s", c.describeGroup())
		}
		if err := register.Create(c.newContext(requestTimeout), c.getNode(0), testVM, c.getIDs(0, 1, 2), 0); !errors.Is(err, ErrFenced) {
			c.t.Errorf("a repeated creation of the first generation returned %v, expected ErrFenced", err)
		}
		c.startHost(3)
		c.setMembers(4, 0, 1, 3)
		c.waitUntilSettled(100, 0, 1, 3)
	})
}

func TestLeaderOfOldGenerationCannotChangeCatalogOrPurge(t *testing.T) {
	runWithPartitionedGeneration(t, func(c *testCluster) {
		catalog, oldLeader := ids.GroupID{Kind: ids.KindCatalog}, c.getNode(c.findLeader(0, 1, 2))
		c.requireSuccess(c.getNode(4).CreateGroup(c.newContext(requestTimeout), catalog, c.getIDs(4), nil))
		c.network.Heal()
		_, proposalErr := oldLeader.Propose(c.newContext(requestTimeout), catalog, []byte("put stale"))
		purgeErr := oldLeader.PurgeGroup(c.newContext(requestTimeout), testGroup, c.getIDs(3))
		keys, err := c.getNode(4).Query(c.newContext(requestTimeout), catalog, nil)
		if !errors.Is(proposalErr, ErrFenced) || !errors.Is(purgeErr, ErrFenced) || len(keys) != 0 || err != nil {
			c.t.Errorf("proposal returned %v, purge returned %v, and the catalog has keys %q, %v", proposalErr, purgeErr, keys, err)
		}
		time.Sleep(retirementDuration)
		for index := range 3 {
			c.incrementRegister(index, 100+index)
		}
	})
}

func TestDeletionInOldGenerationDoesNotReachNewOne(t *testing.T) {
	runWithPartitionedGeneration(t, func(c *testCluster) {
		c.requireSuccess(c.getNode(0).DestroyGroup(c.newContext(requestTimeout), testGroup))
		c.network.Heal()
		c.requireSuccess(c.getNode(1).PurgeGroup(c.newContext(requestTimeout), testGroup, c.getIDs(3)))
		c.setMembers(3, 0, 1, 3)
		c.incrementRegister(0, 100)
	})
}

func TestRecoveriesOnBothSidesOfPartitionLeaveOneGeneration(t *testing.T) {
	t.Parallel()
	runCluster(t, 2, 1, func(c *testCluster) {
		c.partitionHosts(0)
		for index, generation := range []Generation{1<<generationRandomBits + 7, 1<<generationRandomBits + 3} {
			request := createRequest{Group: testGroup, Hosts: c.getIDs(index), Generation: generation, Items: []item{{Key: recordKey, Value: wire.Encode(index)}}}
			c.requireSuccess(c.getNode(index).createReplicas(c.newContext(requestTimeout), request))
		}
		c.network.Heal()
		for index := range c.hosts {
			c.requireSuccess(c.getNode(index).FetchFences(c.newContext(requestTimeout), c.hosts[1-index].id))
		}
		if first, second := c.getNode(0).GetFenceDigest(), c.getNode(1).GetFenceDigest(); first != second || first == 0 || c.hasReplica(1) {
			c.t.Errorf("fence digests are %x and %x, expected equal ones and one replica\n%s", first, second, c.describeGroup())
		}
		time.Sleep(retirementDuration)
		c.incrementRegister(1, 0)
	})
}

func TestConcurrentRecreationsCreateOneGroup(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		results := make(chan error, 2)
		for index := range 2 {
			go func() { results <- c.recreateRegister(index, 100, index, index+2) }()
		}
		if first, second := <-results, <-results; (first == nil) == (second == nil) || !errors.Is(errors.Join(first, second), ErrGroupExists) {
			c.t.Fatalf("calls returned %v and %v, expected nil and ErrGroupExists", first, second)
		}
		c.incrementRegister(0, 100)
		c.requireSuccess(c.getNode(0).DestroyGroup(c.newContext(requestTimeout), testGroup))
		if err := c.recreateRegister(0, 0, 0); !errors.Is(err, ErrGroupNotFound) {
			c.t.Errorf("recreation of a destroyed group returned %v", err)
		}
	})
}

func TestRecoveryAppliesItsCommandsOrChangesNothing(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.crashHost(0)
		c.crashHost(1)
		survivor := c.getNode(2)
		err := survivor.ForceRecover(c.newContext(time.Minute), testGroup, nil, wire.Encode(swapCommand{5, 6}))
		if !errors.Is(err, errMismatch) || c.getInfo(2).Generation != 0 {
			c.t.Errorf("recovery with a rejected command returned %v and left %+v", err, c.getInfo(2))
		}
		c.requireSuccess(survivor.ForceRecover(c.newContext(time.Minute), testGroup, nil, wire.Encode(swapCommand{0, 100})))
		if info := c.getInfo(2); info.Generation == 0 || info.Generation != GetGeneration(info.ConfigIndex) {
			c.t.Errorf("recovered group is %+v, expected a new generation", info)
		}
		c.incrementRegister(2, 100)
	})
}
