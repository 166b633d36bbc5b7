package replicaserver

import (
	"evac/internal/base/ids"
	"evac/internal/disk/replicastore"
)

// GetEngine returns the engine, whose unconverted replicas the server does not change.
func (s *Server) GetEngine() *replicastore.Engine { return s.engine }

// TrackReplica follows a replica that the server has not created, or takes up its conversion. The replica counts as quarantined
// until it has been converted and a record lists it, and the server does not report it as missing meanwhile.
func (s *Server) TrackReplica(disk ids.VMID) {
	if local, err := s.engine.GetCopy(disk); err == nil {
		s.replicas.marks.exposeRollback(local)
	}
	s.replicas.mu.Lock()
	defer s.replicas.mu.Unlock()
	t := s.replicas.startTrackerLocked(disk)
	t.isQuarantined.Store(true)
	t.recordWake.Notify()
}
