package machines

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/load"
	"evac/internal/testing/drill/testbed"
)

const (
	segmentFileName   = "history-segment.zst"
	segmentChunkBytes = 4 << 20
)

// clientLoad is the load generator of one machine with its history.
type clientLoad struct {
	generator *load.Generator
	history   *history.Writer
}

func (c *clientLoad) close() {
	c.generator.Close()
	_ = c.history.Close() // ConvertHistory reports the error of a history that is used.
}

// SetLoadRequest holds the arguments of load.Generator.SetLoad.
type SetLoadRequest struct {
	Name string
	Load load.Load
}

func (s *Service) getClients() (*clientLoad, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clients == nil {
		return nil, errors.New("the load has not been started")
	}
	return s.clients, nil
}

func (s *Service) useGenerator(use func(*load.Generator) error) error {
	clients, err := s.getClients()
	if err != nil {
		return err
	}
	return use(clients.generator)
}

func (s *Service) getDataPath(name string) string {
	return filepath.Join(s.config.Testbed.DataDirectory, name)
}

// ReadClock returns the machine's time.
func (s *Service) ReadClock(_ Empty, now *history.Time) error {
	*now = history.Now()
	return nil
}

// StartLoad starts the machine's load generator.
func (s *Service) StartLoad(Empty, *Empty) (err error) {
	if _, err := s.getClients(); err == nil {
		return errors.New("the load has already been started")
	}
	config := s.config.Load
	config.MachineIndex, config.TunnelInterface = s.config.Peers.Index, testbed.TunnelLinkName
	if config.History, err = history.NewWriter(s.getDataPath(history.FileName)); err != nil {
		return err
	}
	generator, err := load.Start(s.ctx, config)
	if err != nil {
		return errors.Join(err, config.History.Close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clients = &clientLoad{generator, config.History}
	return nil
}

// AddVM starts the load on a VM.
func (s *Service) AddVM(vm load.VM, _ *Empty) error {
	return s.useGenerator(func(g *load.Generator) error { return g.AddVM(s.ctx, vm) })
}

// SetLoad replaces the load of a VM.
func (s *Service) SetLoad(request SetLoadRequest, _ *Empty) error {
	return s.useGenerator(func(g *load.Generator) error { return g.SetLoad(s.ctx, request.Name, request.Load) })
}

// StartProbes starts the probes of the named VMs.
func (s *Service) StartProbes(names []string, _ *Empty) error {
	return s.useGenerator(func(g *load.Generator) error { return g.StartProbes(s.ctx, names...) })
}

// WaitForProbeReply returns when the probe of the named VM has had a reply.
func (s *Service) WaitForProbeReply(name string, _ *Empty) error {
	return s.useGenerator(func(g *load.Generator) error { return g.WaitForProbeReply(s.ctx, name) })
}

// StopProbes stops the probes of the named VMs.
func (s *Service) StopProbes(names []string, _ *Empty) error {
	return s.useGenerator(func(g *load.Generator) error {
		g.StopProbes(names...)
		return nil
	})
}

// FinishLoad stops the load and makes the final checks.
func (s *Service) FinishLoad(Empty, *Empty) error {
	return s.useGenerator(func(g *load.Generator) error { return g.Finish(s.ctx) })
}

// ConvertHistory ends the machine's history and converts it to a segment on the coordinator's clock.
func (s *Service) ConvertHistory(clock history.Clock, recordCount *int64) error {
	clients, err := s.getClients()
	if err != nil {
		return err
	}
	clients.generator.Close()
	if err := clients.history.Close(); err != nil {
		return err
	}
	segment, err := os.OpenFile(s.getDataPath(segmentFileName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	*recordCount, err = history.WriteSegment(segment, s.getDataPath(history.FileName), clock)
	return errors.Join(err, segment.Close())
}

// ReadSegment returns the next bytes of the result of ConvertHistory from offset, or none at its end.
func (s *Service) ReadSegment(offset int64, chunk *[]byte) error {
	segment, err := os.Open(s.getDataPath(segmentFileName))
	if err != nil {
		return err
	}
	defer segment.Close()
	*chunk, err = io.ReadAll(io.NewSectionReader(segment, offset, segmentChunkBytes))
	return err
}
