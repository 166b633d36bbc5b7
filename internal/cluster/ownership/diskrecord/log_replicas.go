package diskrecord

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

// The operations on the replicas of a record with Log.IsEnabled that need no evidence. The values are part of the disk and wire formats.
const (
	operationOrderReplicas Operation = iota + 180
	operationForgetReplica
)

// OrderReplicas gives the replicas the order of hosts, from which the ranks of their fills follow. hosts must have every
// replica once. The command adds the other hosts like AddReplicas.
func OrderReplicas(expected Version, hosts []ids.HostID) Command {
	return Command{Operation: operationOrderReplicas, Expected: expected, Hosts: hosts}
}

// ForgetReplica moves a replica outside the log to FormerHosts, so that nothing waits for its host. It permits no deletion
// of files, for which that host needs evidence of its own. It is rejected with ErrTooFewCopies unless two replicas remain.
func ForgetReplica(expected Version, host ids.HostID) Command {
	return Command{Operation: operationForgetReplica, Expected: expected, Hosts: []ids.HostID{host}}
}

// ListUnlistedHosts returns the replicas that c removes from a record with Log.IsEnabled.
func (c Command) ListUnlistedHosts() []ids.HostID {
	if c.Operation == operationDeleteReplicas || c.Operation == operationForgetReplica {
		return c.Hosts
	}
	return nil
}

// ListLeavingHosts returns the hosts of the replicas that have IsLeaving set.
func (r Record) ListLeavingHosts() []ids.HostID {
	return r.selectHosts(func(replica Replica) bool { return replica.IsLeaving })
}

// ListLaggingHosts returns the hosts of the replicas that have IsLagging set.
func (r Record) ListLaggingHosts() []ids.HostID {
	return r.selectHosts(func(replica Replica) bool { return replica.IsLagging })
}

// ListBackedHosts returns the hosts of the replicas that lack only writes of a checkpoint.
func (r Record) ListBackedHosts() []ids.HostID { return r.selectHosts(Replica.IsBacked) }

func (r Record) selectHosts(isIncluded func(Replica) bool) (hosts []ids.HostID) {
	for _, replica := range r.Replicas {
		if isIncluded(replica) {
			hosts = append(hosts, replica.Host)
		}
	}
	return hosts
}

func (r *Record) orderReplicas(hosts []ids.HostID) error {
	if added := slices.DeleteFunc(slices.Clone(hosts), r.HasReplica); len(added) > 0 {
		if err := r.addReplicas(added); err != nil {
			return err
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(hosts)), slices.Sorted(slices.Values(r.ListHosts()))) {
		return fmt.Errorf("order %v does not have each of the replicas %v once: %w", hosts, r.ListHosts(), ErrInvalidCommand)
	}
	slices.SortFunc(r.Replicas, func(a, b Replica) int { return slices.Index(hosts, a.Host) - slices.Index(hosts, b.Host) })
	return nil
}

// unlistReplicas moves the replicas on hosts to FormerHosts.
func (r *Record) unlistReplicas(hosts []ids.HostID) error {
	for _, host := range hosts {
		if !r.HasReplica(host) {
			return fmt.Errorf("host %s holds no replica: %w", host, ErrInvalidCommand)
		}
		if r.Log.HasMember(host) {
			return fmt.Errorf("host %s is a member of the log: %w", host, ErrTooFewCopies)
		}
		r.Replicas = slices.DeleteFunc(r.Replicas, func(replica Replica) bool { return replica.Host == host })
		r.FormerHosts = append(slices.Clip(r.FormerHosts), host)
	}
	if len(r.Replicas) < MinCopyCount {
		return fmt.Errorf("%d replicas would remain beside %v, expected at least %d: %w", len(r.Replicas), hosts, MinCopyCount, ErrTooFewCopies)
	}
	r.FormerHosts, r.RemovalVersion = r.FormerHosts[max(0, len(r.FormerHosts)-maxFormerHostCount):], r.SetVersion
	return nil
}
