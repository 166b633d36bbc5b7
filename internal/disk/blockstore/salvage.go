package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var (
	// unservedMethod reports, without I/O, whether the called host has files for salvageMethod.
	unservedMethod = transport.Method[ids.VMID, bool]{Name: "disk.v2.unserved", Class: linksched.ClassControl}
	salvageMethod  = transport.Method[salvageRequest, replicastore.Status]{Name: "disk.v2.salvage", Class: linksched.ClassControl}
)

// salvageRequest has the arguments of replicastore.Engine.SalvageReplica.
type salvageRequest struct {
	Disk      ids.VMID `cbor:"1,keyasint"`
	SizeBytes int64    `cbor:"2,keyasint"`
	IsDryRun  bool     `cbor:"3,keyasint,omitempty"`
}

func (s *Store) handleUnserved(_ context.Context, _ ids.HostID, disk ids.VMID) (bool, error) {
	return slices.Contains(s.engine.ListUnservedDisks(), disk), nil
}

func (s *Store) handleSalvage(ctx context.Context, _ ids.HostID, request salvageRequest) (replicastore.Status, error) {
	status, err := s.engine.SalvageReplica(ctx, request.Disk, request.SizeBytes, request.IsDryRun)
	if err == nil && !request.IsDryRun {
		s.config.Logger.Warn("salvaged a disk replica, which may lack acknowledged writes", "disk", request.Disk, "progress", status.Progress)
		s.startWorker(request.Disk)
	}
	return status, err
}

// salvageReplicas salvages the most advanced of the copies that isUsable accepts, and reports whether
// there was one. Several equal ones repair each other's damage.
func (s *Store) salvageReplicas(ctx context.Context, disk ids.VMID, sizeBytes int64, isUsable func(ids.HostID, replicastore.Status) bool) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*replicastore.SalvageTimeout)
	defer cancel()
	var hosts []ids.HostID
	var latest diskrecord.Stamp
	for host, hasFiles := range fetchResponses(ctx, s, unservedMethod, membership.ListAgents(s.config.Members), disk) {
		if !hasFiles {
			continue
		}
		switch status, err := salvageMethod.Call(ctx, s.config.Transport, host, salvageRequest{Disk: disk, SizeBytes: sizeBytes, IsDryRun: true}); {
		case errors.Is(err, replicastore.ErrNotFound):
		case err != nil:
			return false, fmt.Errorf("inspect the quarantined files of disk %s on host %s: %w", disk, host, err)
		case !isUsable(host, status):
		case latest.IsBefore(status.Progress):
			hosts, latest = []ids.HostID{host}, status.Progress
		case latest == status.Progress:
			hosts = append(hosts, host)
		}
	}
	for _, host := range hosts {
		// ErrNotFound follows a concurrent salvage, or a rebuild from the first of hosts.
		_, err := salvageMethod.Call(ctx, s.config.Transport, host, salvageRequest{Disk: disk, SizeBytes: sizeBytes})
		if err != nil && !errors.Is(err, replicastore.ErrNotFound) {
			return false, fmt.Errorf("salvage disk %s on host %s: %w", disk, host, err)
		}
	}
	return len(hosts) > 0, nil
}
