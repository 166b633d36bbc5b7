package blockstore

import (
	"context"
	"errors"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var errWriterCannotReach = errors.New("the disk's writer cannot reach the host")

// unreachableMethod reports whether the called host has attached Disk and gets no answer from Host.
var unreachableMethod = transport.Method[unreachableRequest, bool]{Name: "disk.v3.unreachable", Class: linksched.ClassControl}

// relayUnreachableMethod returns the result of unreachableMethod on Writer, or false without an answer.
var relayUnreachableMethod = transport.Method[relayUnreachableRequest, bool]{Name: "disk.v3.relay_unreachable", Class: linksched.ClassControl}

type relayUnreachableRequest struct {
	Writer  ids.HostID         `cbor:"1,keyasint"`
	Request unreachableRequest `cbor:"2,keyasint"`
}

type unreachableRequest struct {
	Disk ids.VMID   `cbor:"1,keyasint"`
	Host ids.HostID `cbor:"2,keyasint"`
}

// listResponsiveHosts returns the hosts that answer a fresh request within confirmationTimeout.
func (s *Store) listResponsiveHosts(ctx context.Context, hosts []ids.HostID) []ids.HostID {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return slices.Collect(maps.Keys(fetchResponses(ctx, s, transport.PingMethod, hosts, struct{}{})))
}

func (s *Store) handleUnreachable(ctx context.Context, _ ids.HostID, request unreachableRequest) (bool, error) {
	s.mu.Lock()
	isAttached := slices.ContainsFunc(slices.Collect(maps.Keys(s.devices)), func(d *Device) bool { return d.disk == request.Disk })
	s.mu.Unlock()
	return isAttached && len(s.listResponsiveHosts(ctx, []ids.HostID{request.Host})) == 0, nil
}

func (s *Store) handleRelayUnreachable(ctx context.Context, _ ids.HostID, relayed relayUnreachableRequest) (bool, error) {
	return s.queryWriter(ctx, relayed.Writer, relayed.Request), nil
}

// queryWriter returns false without an answer, and does not wait for a suspect writer.
func (s *Store) queryWriter(ctx context.Context, writer ids.HostID, request unreachableRequest) bool {
	ctx, cancelCall := s.cancelOnSuspicion(ctx, writer)
	defer cancelCall()
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	isUnreachable, err := callHost(ctx, s, unreachableMethod, writer, request)
	return err == nil && isUnreachable
}

// listDisputedHosts returns the staying hosts that have failed in the local view, but not in that of the voters of the
// disk's group. They may be the only ones that the writer reaches, and the writer removes them otherwise.
func (s *Store) listDisputedHosts(ctx context.Context, disk ids.VMID, hosts []ids.HostID) []ids.HostID {
	failed := filterHosts(hosts, func(host ids.HostID) bool { return s.isFailed(host) && !s.isLeaving(host) })
	_, info, _ := diskrecord.Type.GetLocal(s.config.Groups, disk)
	return quorumcheck.ListDisputedHosts(ctx, s.config.Transport, s.config.Liveness, info.Voters, failed)
}

// isCutFromWriter reports whether a replica on host would only stall the writer until that removes it. A disk
// without a lasting copy takes any host. The other voters relay the request to a writer that the local host suspects.
func (s *Store) isCutFromWriter(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) bool {
	if _, isMember := s.config.Members.GetMember(record.Owner); !isMember || !slices.ContainsFunc(record.ListCompleteHosts(), s.isStable) {
		return false
	}
	request := unreachableRequest{Disk: disk, Host: host}
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	if isUnreachable := s.queryWriter(ctx, record.Owner, request); isUnreachable || !s.isSuspect(record.Owner) {
		return isUnreachable
	}
	_, info, _ := diskrecord.Type.GetLocal(s.config.Groups, disk)
	relays := filterHosts(subtractHosts(info.Voters, s.host), s.isAlive)
	answers := fetchResponses(ctx, s, relayUnreachableMethod, relays, relayUnreachableRequest{Writer: record.Owner, Request: request})
	return slices.Contains(slices.Collect(maps.Values(answers)), true)
}
