package blockstore

import (
	"context"
	"errors"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/format/version"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var errWriterCannotReach = errors.New("the disk's writer cannot reach the host")

// unreachableMethod reports whether the called host has attached Disk and gets no answer from Host.
var unreachableMethod = transport.Method[unreachableRequest, bool]{Name: "disk.v3.unreachable", Class: linksched.ClassControl}

type unreachableRequest struct {
	Disk ids.VMID   `cbor:"1,keyasint"`
	Host ids.HostID `cbor:"2,keyasint"`
}

// listResponsiveHosts returns the hosts that answer a fresh request within confirmationTimeout.
func (s *Store) listResponsiveHosts(ctx context.Context, hosts []ids.HostID) []ids.HostID {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return slices.Collect(maps.Keys(fetchResponses(ctx, s, backlogMethod, hosts, backlogRequest{})))
}

func (s *Store) handleUnreachable(ctx context.Context, _ ids.HostID, request unreachableRequest) (bool, error) {
	s.mu.Lock()
	isAttached := slices.ContainsFunc(slices.Collect(maps.Keys(s.devices)), func(d *Device) bool { return d.disk == request.Disk })
	s.mu.Unlock()
	return isAttached && len(s.listResponsiveHosts(ctx, []ids.HostID{request.Host})) == 0, nil
}

// listDisputedHosts returns the staying hosts that have failed in the local view, but not in that of the voters of the
// disk's group. They may be the only ones that the writer reaches, and the writer removes them otherwise.
func (s *Store) listDisputedHosts(ctx context.Context, disk ids.VMID, hosts []ids.HostID) []ids.HostID {
	failed := filterHosts(hosts, func(host ids.HostID) bool { return s.isFailed(host) && !s.isLeaving(host) })
	_, info, _ := diskrecord.Type.GetLocal(s.config.Groups, disk)
	return quorumcheck.ListDisputedHosts(ctx, s.config.Transport, s.config.Liveness, info.Voters, failed)
}

// isCutFromWriter reports whether a replica on host would only stall the writer until that removes it. A disk
// without a lasting copy takes any host.
func (s *Store) isCutFromWriter(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) bool {
	if _, isMember := s.config.Members.GetMember(record.Owner); !isMember || s.isSuspect(record.Owner) ||
		!s.config.Transport.GetVersions().IsEnabled(version.V3) || !slices.ContainsFunc(record.ListCompleteHosts(), s.isStable) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	isUnreachable, err := callHost(ctx, s, unreachableMethod, record.Owner, unreachableRequest{Disk: disk, Host: host})
	return err == nil && isUnreachable
}
