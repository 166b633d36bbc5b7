package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
)

// A host without a stored identity needs a join token to restart, which would cost it its guests and replicas.
func TestUnreleasedHostRegainsIdentityWhenItOutlivesDeadline(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		// No host can take its replica. Simulated hosts share one authority.
		host := c.ListHosts()[0]
		requireDiscarded := func(delay time.Duration, description string, expected bool) {
			t.Helper()
			if time.Sleep(delay); isReleased(host) {
				t.Fatalf("%s: the host is released", description)
			} else if actual := c.network.GetAuthority().IsDiscarded(); actual != expected {
				t.Errorf("%s: IsDiscarded is %t, expected %t", description, actual, expected)
			}
		}
		for _, other := range c.ListHosts()[1:] {
			other.Crash()
		}
		setDeadline := func(delay time.Duration) {
			host.GetNode().Controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Deadline: time.Now().Add(delay)}})
		}
		setDeadline(10 * time.Second)
		requireDiscarded(9*time.Second, "just before the deadline", true)
		setDeadline(time.Minute)
		requireDiscarded(time.Second, "after a postponement", false)
		requireDiscarded(80*time.Second, "soon after the deadline", true)
		requireDiscarded(time.Minute, "long after the deadline", false)
	})
}

func TestHostThatIsReleasedAfterALateNoticeDiscardsItsIdentity(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		host := c.ListHosts()[0]
		for _, cloud := range []notice.Notice{{Drain: true}, {Drain: true, IsUntimed: true}, {}} {
			host.GetNode().Controller.ApplyChange(hostcontrol.Change{Cloud: &cloud})
			if time.Sleep(time.Minute); isReleased(host) != cloud.Drain {
				t.Fatalf("isReleased is %t after notice %+v, expected %t", !cloud.Drain, cloud, cloud.Drain)
			} else if actual := c.network.GetAuthority().IsDiscarded(); actual != cloud.IsUntimed {
				t.Errorf("IsDiscarded is %t after notice %+v, expected %t", actual, cloud, cloud.IsUntimed)
			}
		}
	})
}

func TestShutdownDiscardsTheIdentityOnlyUnderANotice(t *testing.T) {
	t.Parallel()
	for _, isRevoked := range []bool{false, true} {
		t.Run(fmt.Sprint("revoked=", isRevoked), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				hosts := getVMHosts(c, subjectVM)
				host := hosts.replicas[slices.IndexFunc(hosts.replicas, func(host *Host) bool { return host != hosts.owner })]
				// Without a third copy, a host that returns keeps its files.
				setCordoned(c, true, listOtherHosts(c, hosts.replicas...)...)
				if isRevoked {
					host.GetNode().Controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Deadline: time.Now().Add(time.Minute)}})
				}
				c.RequireNoError(host.GetNode().Controller.DrainForShutdown(t.Context(), 10*time.Minute))
				if actual := c.network.GetAuthority().IsDiscarded(); actual != isRevoked {
					t.Errorf("IsDiscarded is %t at the exit, expected %t", actual, isRevoked)
				}
			})
		})
	}
}
