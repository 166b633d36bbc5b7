package machines

import (
	"maps"
	"slices"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
)

// SampleMachine returns the counters of this machine.
func (s *Service) SampleMachine(_ Empty, samples *[]history.MachineSample) (err error) {
	*samples, err = s.local.SampleMachines()
	return err
}

// DigestLogs counts the messages in the logs of this machine's nodes.
func (s *Service) DigestLogs(_ Empty, messages *[]history.LogMessage) (err error) {
	*messages, err = s.local.DigestLogs()
	return err
}

// collectRecords asks every machine, and calls adjust for each record when its reply arrives.
func collectRecords[Record any](c *Coordinator, method string, adjust func(record *Record, machineIndex int)) ([]Record, error) {
	replies := make([][]Record, len(c.connections))
	err := workqueue.RunForEach(listIndexes(len(replies)), func(machineIndex int) (err error) {
		replies[machineIndex], err = callMachine[[]Record](c.ctx, c, machineIndex, method, Empty{})
		for index := range replies[machineIndex] {
			adjust(&replies[machineIndex][index], machineIndex)
		}
		return err
	})
	return slices.Concat(replies...), err
}

// SampleMachines implements testbed.Controller. The time of a sample is that of its arrival.
func (c *Coordinator) SampleMachines() ([]history.MachineSample, error) {
	return collectRecords(c, "SampleMachine", func(sample *history.MachineSample, machineIndex int) {
		sample.Time, sample.MachineIndex = history.Now(), machineIndex
	})
}

// DigestLogs implements testbed.Controller.
func (c *Coordinator) DigestLogs() ([]history.LogMessage, error) {
	return collectRecords(c, "DigestLogs", func(message *history.LogMessage, machineIndex int) { message.MachineIndex = machineIndex })
}

// ListMachines implements testbed.Controller.
func (c *Coordinator) ListMachines() []history.Machine {
	machines := make([]history.Machine, len(c.connections))
	for index := range machines {
		machines[index] = history.Machine{Index: index, Role: c.layout.describeMachine(index)}
	}
	for _, name := range slices.Sorted(maps.Keys(c.layout.nodeMachines)) {
		machine := &machines[c.getNodeMachine(name)]
		machine.Nodes = append(machine.Nodes, name)
	}
	return machines
}
