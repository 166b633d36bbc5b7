package quorumcheck

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// contactsMethod returns those of the named hosts with which the called host has contact.
var contactsMethod = transport.Method[[]ids.HostID, []ids.HostID]{Name: "quorumcheck.contacts", Class: linksched.ClassControl}

// Contacts holds, for each voter that has answered, the hosts with which it has contact.
type Contacts map[ids.HostID][]ids.HostID

// ListWitnesses returns the voters that have contact with host, in the order of their IDs.
func (c Contacts) ListWitnesses(host ids.HostID) (witnesses []ids.HostID) {
	for voter, hosts := range c {
		if slices.Contains(hosts, host) {
			witnesses = append(witnesses, voter)
		}
	}
	slices.Sort(witnesses)
	return witnesses
}

// FetchContacts asks those of voters with which the local host has contact about hosts.
func FetchContacts(ctx context.Context, t *transport.Transport, monitor *liveness.Monitor, voters, hosts []ids.HostID) Contacts {
	if len(hosts) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var (
		mu       sync.Mutex
		calls    sync.WaitGroup
		contacts = Contacts{}
	)
	for _, voter := range listContacts(t, monitor, voters) {
		calls.Go(func() {
			if answer, err := contactsMethod.Call(ctx, t, voter, hosts); err == nil {
				mu.Lock()
				defer mu.Unlock()
				contacts[voter] = answer
			}
		})
	}
	calls.Wait()
	return contacts
}

// ListDisputedHosts returns those of failed whose failure the voters do not confirm: one of them has contact with the host, or
// no majority answers.
func ListDisputedHosts(ctx context.Context, t *transport.Transport, monitor *liveness.Monitor, voters, failed []ids.HostID) []ids.HostID {
	contacts := FetchContacts(ctx, t, monitor, voters, failed)
	return slices.DeleteFunc(slices.Clone(failed), func(host ids.HostID) bool {
		return contacts == nil || 2*len(contacts) > len(voters) && len(contacts.ListWitnesses(host)) == 0
	})
}

func listContacts(t *transport.Transport, monitor *liveness.Monitor, hosts []ids.HostID) []ids.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool {
		status := monitor.GetStatus(host)
		return host != t.GetHost() && (!status.HasContact || status.Suspect)
	})
}

// IsCutFromMajority reports whether a majority of voters has no contact with the local host, and would therefore
// evict it as an owner. It waits for at most liveness.FailureTimeout.
func IsCutFromMajority(ctx context.Context, t *transport.Transport, monitor *liveness.Monitor, voters []ids.HostID) (bool, error) {
	startTime := time.Now()
	for _, voter := range voters {
		defer monitor.Watch(voter)()
		monitor.ProbeHost(voter)
	}
	isMajority := func(matches func(liveness.Status) bool) bool {
		matching := slices.DeleteFunc(slices.Clone(voters), func(voter ids.HostID) bool { return voter == t.GetHost() || !matches(monitor.GetStatus(voter)) })
		return 2*len(matching) > len(voters)
	}
	isPending := func(status liveness.Status) bool { return !status.HasContact || status.Silence > time.Since(startTime) }
	for delay := time.Millisecond; isMajority(isPending); delay = min(2*delay, pollInterval) {
		if isMajority(func(status liveness.Status) bool { return status.Failed }) && time.Since(startTime) >= probeTimeout {
			return true, nil
		}
		if err := workqueue.Sleep(ctx, delay); err != nil {
			return false, err
		}
	}
	return false, nil
}
