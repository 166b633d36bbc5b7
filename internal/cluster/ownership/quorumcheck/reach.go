package quorumcheck

import (
	"context"
	"iter"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// reachTimeout is how long a host waits for the heartbeats of hosts that it may not have watched before.
const reachTimeout = 500 * time.Millisecond

type reachRequest struct {
	Hosts    []ids.HostID `cbor:"1,keyasint"`
	MinCount int          `cbor:"2,keyasint"`
}

// reachMethod reports whether the called host has contact with MinCount of Hosts, or signs of life from them.
var reachMethod = transport.Method[reachRequest, bool]{Name: "quorumcheck.reach", Class: linksched.ClassControl}

func serveReach(t *transport.Transport, monitor *liveness.Monitor) {
	reachMethod.Handle(t, func(ctx context.Context, _ ids.HostID, request reachRequest) (bool, error) {
		for _, host := range request.Hosts {
			defer monitor.Watch(host)()
		}
		countReached := func() int {
			contacts := listContacts(t, monitor, request.Hosts)
			return len(slices.DeleteFunc(slices.Clone(request.Hosts), func(host ids.HostID) bool {
				return !slices.Contains(contacts, host) && !monitor.GetStatus(host).HasLifeSign()
			}))
		}
		for delay, start := time.Millisecond, time.Now(); countReached() < request.MinCount; delay = min(2*delay, pollInterval) {
			if time.Since(start) >= reachTimeout {
				return false, nil
			}
			if err := workqueue.Sleep(ctx, delay); err != nil {
				return false, err
			}
		}
		return true, nil
	})
}

// IsCutFromHosts reports whether candidate has contact with fewer than sufficientCount of hosts, and with fewer than the
// local host has. It is false without an answer.
func IsCutFromHosts(ctx context.Context, t *transport.Transport, monitor *liveness.Monitor, candidate ids.HostID, hosts []ids.HostID, sufficientCount int) bool {
	hosts = listContacts(t, monitor, hosts)
	hasContact, isAnswered := fetchReach(ctx, t, candidate, reachRequest{Hosts: hosts, MinCount: min(len(hosts), sufficientCount)})
	return isAnswered && !hasContact
}

// PollWitnesses yields, in the order of their answers, whether each of witnesses has contact with host, which it need
// not watch. It omits those that do not answer.
func PollWitnesses(ctx context.Context, t *transport.Transport, witnesses []ids.HostID, host ids.HostID) iter.Seq2[ids.HostID, bool] {
	type answer struct {
		witness                ids.HostID
		hasContact, isAnswered bool
	}
	return func(yield func(ids.HostID, bool) bool) {
		answers := make(chan answer, len(witnesses))
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for _, witness := range witnesses {
			go func() {
				hasContact, isAnswered := fetchReach(ctx, t, witness, reachRequest{Hosts: []ids.HostID{host}, MinCount: 1})
				answers <- answer{witness, hasContact, isAnswered}
			}()
		}
		for range witnesses {
			if a := <-answers; a.isAnswered && !yield(a.witness, a.hasContact) {
				return
			}
		}
	}
}

func fetchReach(ctx context.Context, t *transport.Transport, host ids.HostID, request reachRequest) (hasContact, isAnswered bool) {
	if len(request.Hosts) == 0 {
		return false, false
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	hasContact, err := reachMethod.Call(ctx, t, host, request)
	return hasContact, err == nil
}
