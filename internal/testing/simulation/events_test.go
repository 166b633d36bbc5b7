package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/operator/apiserver"
)

func countEvents(c *Cluster, name string, eventType vmrecord.EventType) int {
	c.t.Helper()
	events, err := getAPIHost(c).ListEvents(name)
	c.RequireNoError(err)
	return len(slices.DeleteFunc(events, func(event *evacv1.Event) bool { return event.Type != string(eventType) }))
}

func restartGuest(c *Cluster, name string, restartCount int) {
	for range restartCount {
		bootCount := c.GetVMStats(name).BootCount
		c.KillGuests(name, nil)
		waitUntilBootCount(c, name, bootCount+1, time.Minute)
	}
}

// eventFollower reads the history through a cursor.
type eventFollower struct {
	cursor string
	events map[string]*evacv1.Event
}

// countRestarts reads the new events, and returns the number of distinct IDs of restarted events so far.
func (f *eventFollower) countRestarts(c *Cluster) (restartCount int) {
	response, err := CallAPI(getAPIHost(c), (*apiserver.Server).ListEvents, &evacv1.ListEventsRequest{Cursor: f.cursor})
	c.RequireNoError(err)
	f.cursor = response.NextCursor
	for _, event := range response.Events {
		f.events[event.Id] = event
	}
	for _, event := range f.events {
		if event.Type == string(vmrecord.EventRestarted) {
			restartCount++
		}
	}
	return restartCount
}

func TestEveryRestartDuringCatalogOutageIsReported(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		const restartCount = 85 // Their events exceed what a VM group keeps of published ones.
		createVMs(c, 1)
		for _, host := range c.ListHosts()[:5] {
			host.Crash()
		}
		restartGuest(c, subjectVM, restartCount)
		restoreCluster(c)
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		events, err := getAPIHost(c).ListEvents(subjectVM)
		c.RequireNoError(err)
		expected := slices.Concat([]string{"created", "started"}, slices.Repeat([]string{"evicted", "restarted"}, restartCount), []string{"stopped", "deleted"})
		if types := listEventTypes(events); !slices.Equal(types, expected) {
			t.Errorf("the events are %v, expected %v", types, expected)
		}
	})
}

func TestCursorSkipsNoRestartAcrossCatalogRecovery(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		lost, follower := crashCatalogSurvivor(c), eventFollower{events: map[string]*evacv1.Event{}}
		restartGuest(c, subjectVM, 7)
		c.WaitUntilConverged()
		follower.countRestarts(c)
		restartGuest(c, subjectVM, 7)
		loseCatalogHosts(c, lost)
		requireRecovery(c, "")
		restartGuest(c, subjectVM, 1)
		// The lost hosts have the whole history, so they return only after the first check.
		time.Sleep(restartLimit)
		if count := follower.countRestarts(c); count != 15 {
			t.Errorf("the cursor returned %d distinct restarts from the recovered catalog, expected 15", count)
		}
		restoreCluster(c)
		if count := follower.countRestarts(c); count != 15 {
			t.Errorf("the cursor returned %d distinct restarts, expected 15", count)
		}
	})
}

func listEventTypes(events []*evacv1.Event) (types []string) {
	for _, event := range events {
		types = append(types, event.Type)
	}
	return types
}

func waitUntilHostEvents(c *Cluster, host *Host, expected ...string) {
	c.t.Helper()
	c.WaitUntil(time.Minute, func() error {
		events, err := getAPIHost(c, host).ListEvents("")
		types := listEventTypes(slices.DeleteFunc(events, func(event *evacv1.Event) bool { return event.Vm != "" || event.Host != host.Name }))
		if err == nil && !slices.Equal(types, expected) {
			err = fmt.Errorf("the events of %s are %v, expected %v", host.Name, types, expected)
		}
		return err
	})
}

func crashOnRelease(c *Cluster, host *Host) {
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(time.Millisecond) {
		if host.GetNode().Controller.GetStatus(hostcontrol.StatusRequest{}).Released {
			host.Crash()
			return
		}
	}
	c.t.Fatalf("%s was not released", host.Name)
}

func TestHostEventsAreComplete(t *testing.T) {
	for name, test := range map[string]struct {
		afterNotice func(*Cluster, *Host)
		expected    []string
	}{
		"killed-on-release": {crashOnRelease, []string{"host_revoked", "host_released"}},
		"killed-under-notice": {func(c *Cluster, host *Host) {
			setCordoned(c, true, c.ListHosts()...) // Without a successor for its votes, the host is not released.
			time.AfterFunc(time.Second, host.Crash)
		}, []string{"host_revoked", "host_down"}},
		"agent-restarts": {func(_ *Cluster, host *Host) {
			host.Crash()
			host.Start()
		}, []string{"host_revoked", "host_released"}},
		"notice-shortened": {func(c *Cluster, host *Host) {
			c.RequireNoError(host.Revoke(30 * time.Second))
		}, []string{"host_revoked", "host_revoked", "host_released"}},
		"notice-withdrawn-and-repeated": {func(c *Cluster, host *Host) {
			_, err := CallAPI(host, (*apiserver.Server).RevokeHost, &evacv1.RevokeHostRequest{Name: host.Name, Withdraw: true})
			c.RequireNoError(err)
			c.RequireNoError(host.Revoke(time.Minute))
		}, []string{"host_revoked", "host_notice_ended", "host_revoked", "host_released"}},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
				createVMs(c, 1)
				host := getVMHosts(c, subjectVM).replicas[0]
				c.RequireNoError(host.Revoke(2 * time.Minute))
				test.afterNotice(c, host)
				time.Sleep(time.Minute) // A superfluous event would appear within this time.
				waitUntilHostEvents(c, host, test.expected...)
			})
		})
	}
}

func TestHostEventsOutliveHostDuringCatalogOutage(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(_ *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		for _, host := range hosts[:5] {
			host.Crash()
		}
		c.RequireNoError(hosts[7].Revoke(time.Minute))
		crashOnRelease(c, hosts[7])
		time.Sleep(2 * time.Minute)
		for _, host := range hosts[:7] {
			host.Crash()
			host.Start()
		}
		waitUntilHostEvents(c, hosts[7], "host_revoked", "host_released")
	})
}

func TestCrashedHostIsReportedOnce(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		for _, host := range c.ListHosts() {
			host.Crash()
			waitUntilHostEvents(c, host, "host_down")
			restoreCluster(c)
		}
		for _, host := range c.ListHosts() {
			waitUntilHostEvents(c, host, "host_down")
		}
	})
}
