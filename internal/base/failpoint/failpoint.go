// Package failpoint lets a drill hold an agent at named points, so that a fault can be injected
// in a phase that lasts milliseconds. A nil *Set, which production agents have, holds nothing.
package failpoint

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Name identifies a point.
type Name string

// The migration points hold one migration per arming. StaleInstance holds every instance that
// learns that it has lost ownership.
const (
	Precopy       Name = "precopy"
	Cutover       Name = "cutover"
	Postcopy      Name = "postcopy"
	StaleInstance Name = "stale-instance"
	// Unprobed prolongs the pre-copy of every migration, so that a drill can start its probe before the cutover.
	Unprobed Name = "unprobed"
	// Seeding holds nothing. It lifts the pacing of checkpoint uploads while a drill has lifted its link caps.
	Seeding Name = "seeding"
	// StorageDelay holds every sync in the file system of WrapFS.
	StorageDelay Name = "storage-delay"
	// DiskFill holds every background fill of the host's disk replicas before its next pass.
	DiskFill Name = "disk-fill"
)

const defaultMaxHold = 10 * time.Second

// Rule restricts what an armed point holds. Empty fields match everything.
type Rule struct {
	VM          string
	ExemptVMs   []string
	TargetHosts []string
	MaxHold     time.Duration
}

func (r Rule) matchesMigration(vm, targetHost string) bool {
	matchesVM := (r.VM == "" || r.VM == vm) && !slices.Contains(r.ExemptVMs, vm)
	return matchesVM && (len(r.TargetHosts) == 0 || slices.Contains(r.TargetHosts, targetHost))
}

func (r Rule) getMaxHold() time.Duration {
	if r.MaxHold <= 0 {
		return defaultMaxHold
	}
	return r.MaxHold
}

type armedPoint struct {
	rule     Rule
	used     bool
	released chan struct{}
}

// Set is the state of one agent's failpoints. The zero value has none armed.
type Set struct {
	mu     sync.Mutex
	points map[Name]*armedPoint
}

// Configure releases what the point holds, and arms it again if rule is not nil.
func (s *Set) Configure(name Name, rule *Rule) error {
	if names := []Name{Precopy, Cutover, Postcopy, StaleInstance, Unprobed, Seeding, StorageDelay, DiskFill}; !slices.Contains(names, name) {
		return fmt.Errorf("failpoint %.40q is not one of %v", name, names)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if point, ok := s.points[name]; ok {
		close(point.released)
		delete(s.points, name)
	}
	if rule != nil {
		if s.points == nil {
			s.points = map[Name]*armedPoint{}
		}
		s.points[name] = &armedPoint{rule: *rule, released: make(chan struct{})}
	}
	return nil
}

// Hold blocks while the point is armed for vm and targetHost. It calls setHeld before and after
// blocking, and not at all if it does not block.
func (s *Set) Hold(ctx context.Context, name Name, vm, targetHost string, setHeld func(bool)) {
	point := s.findPoint(name, vm, targetHost, true)
	if point == nil {
		return
	}
	setHeld(true)
	defer setHeld(false)
	select {
	case <-point.released:
	case <-time.After(point.rule.getMaxHold()):
	case <-ctx.Done():
	}
}

// IsHoldingStaleInstances reports whether StaleInstance is armed for every VM.
func (s *Set) IsHoldingStaleInstances() bool { return s.IsArmed(StaleInstance, "", "") }

// IsArmed reports whether Hold would block.
func (s *Set) IsArmed(name Name, vm, targetHost string) bool {
	return s.findPoint(name, vm, targetHost, false) != nil
}

// GetMaxHold returns the longest time for which Hold would block, or zero.
func (s *Set) GetMaxHold(name Name, vm, targetHost string) time.Duration {
	if point := s.findPoint(name, vm, targetHost, false); point != nil {
		return point.rule.getMaxHold()
	}
	return 0
}

func (s *Set) findPoint(name Name, vm, targetHost string, isUsed bool) *armedPoint {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	point, ok := s.points[name]
	if !ok || point.used || !point.rule.matchesMigration(vm, targetHost) {
		return nil
	}
	point.used = isUsed && !slices.Contains([]Name{StaleInstance, StorageDelay, DiskFill}, name)
	return point
}
