// Package diskservice assembles the disk service of one host from the packages that implement package diskprotocol.
package diskservice

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/conversion"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/diskleader"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/diskrecovery"
	"evac/internal/disk/replicaserver"
	"evac/internal/format/wire"
)

// Service joins the three roles of package diskprotocol on one host: writer, replica and leader.
type Service struct {
	*diskclient.Client
	*replicaserver.Server
	*checkpointClient
	*diskrecovery.Recoverer
	node        diskpeers.Node
	leader      *diskleader.Leader
	converter   *conversion.Converter
	resolver    *diskrecovery.Resolver
	unsubscribe func()
}

// Open starts the service. It converts the disks of format versions 1 to 3 in the background; see package conversion.
func Open(config Config) (*Service, error) {
	node := diskpeers.Node{
		Transport: config.Transport, Groups: config.Groups, Logger: config.Logger,
		Hosts: hoststate.View{Members: config.Members, Liveness: config.Liveness},
	}
	salvaged := workqueue.NewSignal()
	server, err := replicaserver.Open(replicaserver.Config{
		Node: node, FS: config.FS, Directory: config.Directory, CapacityBytes: config.CapacityBytes, ReserveFraction: config.ReserveFraction,
		Removals: config.Removals, JournalSegmentBytes: config.JournalSegmentBytes, ScrubInterval: config.ScrubInterval, ReportDamage: config.ReportDamage,
		GetObjectStore: config.GetObjectStore, CheckpointInterval: config.CheckpointInterval, Failpoints: config.Failpoints, HighWaterMarkPath: config.WitnessPath,
		HighWaterMarkFS: config.WitnessFS, Salvaged: salvaged, RankHosts: config.RankHosts,
	})
	if err != nil {
		return nil, err
	}
	checkpoints := checkpointer.NewClient(node, config.GetObjectStore)
	s := &Service{Client: diskclient.New(node, config.Failpoints, checkpoints.HasObjectStore), Server: server, checkpointClient: checkpoints, node: node}
	s.Recoverer, s.resolver = diskrecovery.New(node, s.checkpointClient), diskrecovery.StartResolver(node)
	s.unsubscribe = node.Groups.OnChange(ids.KindDisk, s.handleGroupChange)
	node.Transport.HandleMessage(diskprotocol.RecordMessageName, s.handleRecordMessage)
	s.leader = diskleader.Start(diskleader.Config{Node: node, RankHosts: config.RankHosts, HasObjectStore: s.HasObjectStore})
	s.converter = conversion.Start(conversion.Config{
		Node: node, Engine: server.GetEngine(), Removals: config.Removals, HighWaterMarks: server.GetInitialHighWaterMarks(), TrackReplica: server.TrackReplica,
		RankHosts: config.RankHosts, Salvaged: salvaged,
	})
	return s, nil
}

// Close stops all roles.
func (s *Service) Close() {
	s.unsubscribe()
	s.converter.Close()
	s.resolver.Close()
	s.leader.Close()
	s.Client.Close()
	s.Server.Close()
}

// ValidateNotLost returns diskprotocol.ErrDiskLost if the committed record reports a loss.
func (s *Service) ValidateNotLost(ctx context.Context, disk ids.VMID) error {
	record, err := s.node.ReadRecord(ctx, disk)
	if err == nil && record.Lost {
		return fmt.Errorf("disk %s: %w; see evac status", disk, diskprotocol.ErrDiskLost)
	}
	return err
}

func (s *Service) handleGroupChange(group ids.GroupID) {
	if record, _, exists := diskrecord.Type.GetLocal(s.node.Groups, ids.VMID(group.Key)); exists {
		s.distributeRecord(ids.VMID(group.Key), record)
	}
}

func (s *Service) handleRecordMessage(from ids.HostID, payload []byte) {
	message, err := wire.Decode[diskprotocol.RecordMessage](payload)
	if err != nil {
		s.node.Logger.Warn("invalid disk record message", "from", from, "error", err)
		return
	}
	s.node.Groups.AddHints(message.Disk.GetGroup(ids.KindDisk), []ids.HostID{from})
	s.distributeRecord(message.Disk, message.Record)
}

func (s *Service) distributeRecord(disk ids.VMID, record diskrecord.Record) {
	s.Client.ObserveRecord(disk, record)
	s.Server.ObserveRecord(disk, record)
}
