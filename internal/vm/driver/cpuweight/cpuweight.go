// Package cpuweight divides a busy host's CPU time between the agent and each guest.
//
// A nice value applies to one thread, so many guests together outweigh the agent, and the agent's bulk threads outweigh
// the guest that they move. Each process therefore gets a scheduling group of its own: a cgroup if systemd has delegated
// one to the agent, and otherwise the automatic group of its session. Weights have no effect while a CPU is idle.
//
// As values of cpu.weight, a migrating guest has 930, the agent 300, and any other guest 11 per virtual CPU, at most 300.
// Automatic groups need kernel.sched_autogroup_enabled=1, and an agent that runs as root and leads its session. Guests also
// have a lower I/O priority than their agent, and the OOM killer chooses them first.
package cpuweight

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
)

// The weights are in the unit of cpu.weight, in which other processes have 100. journal/performance/cpu-shortage.md has the measurements.
const (
	stationaryWeightPerCPU = 11
	agentWeight            = 300
	migratingWeight        = 930
)

// Class is the urgency of a guest.
type Class uint8

// The classes.
const (
	ClassStationary Class = iota
	// ClassMigrating outweighs the agent, because the guest is on the critical path of its pause.
	ClassMigrating
)

// ComputeWeight returns the weight of a guest with cpuCount virtual CPUs, which is zero for a guest without any.
func ComputeWeight(class Class, cpuCount int) int {
	if class == ClassMigrating {
		return migratingWeight
	}
	return min(stationaryWeightPerCPU*max(cpuCount, 1), agentWeight)
}

// Controller is safe for concurrent use.
type Controller interface {
	// AddGuest returns the group of the process pid, which must lead a session.
	AddGuest(pid int) (Group, error)
}

// Group is the scheduling group of one guest. Close follows the end of the guest.
type Group interface {
	SetWeight(weight int) error
	io.Closer
}

// Open gives the calling process the agent's weight. It returns nil if the host allows no scheduling groups.
func Open(logger *slog.Logger) Controller {
	cgroups, cgroupErr := openDelegatedCgroup()
	if cgroupErr == nil {
		logger.Info("each guest gets a cgroup", "parent", cgroups.directory)
		return cgroups
	}
	sessionErr := openAutogroups()
	if sessionErr == nil {
		logger.Info("each guest gets an automatic scheduling group", "cgroup_error", cgroupErr)
		return autogroups{}
	}
	logger.Info("guests get no scheduling weights, so moves pause them longer while the CPUs are busy",
		"error", errors.Join(fmt.Errorf("cgroup: %w", cgroupErr), fmt.Errorf("automatic groups: %w", sessionErr)))
	return nil
}
