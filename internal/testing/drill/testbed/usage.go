package testbed

import (
	"maps"
	"slices"
	"strings"
	"time"

	"evac/internal/testing/drill/history"
)

// capacityDirectories are the directories of an agent whose files count against its disk capacity.
var capacityDirectories = []string{"disks", "standby"}

// GetUsages implements Controller.
func (l *Local) GetUsages(names []string) ([]history.HostUsage, error) {
	trees := l.getProcessTrees()
	maps.DeleteFunc(trees, func(name string, _ *processTree) bool { return !slices.Contains(names, name) })
	guests, err := listGuests(trees)
	if err != nil {
		return nil, err
	}
	guestsByNode := map[string][]history.GuestProcess{}
	for _, guest := range guests {
		guestsByNode[guest.Node] = append(guestsByNode[guest.Node], history.GuestProcess{PID: guest.PID, MemoryBytes: guest.MemoryBytes})
	}
	var usages []history.HostUsage
	for _, name := range names {
		files, err := l.ListFiles(name)
		if err != nil {
			return nil, err
		}
		counters, err := l.GetLinkCounters(name)
		if err != nil {
			return nil, err
		}
		usage := history.HostUsage{
			Time: history.Now(), Host: name, Guests: guestsByNode[name], SentBytes: counters.SentBytes, ReceivedBytes: counters.ReceivedBytes,
		}
		if l.delay != nil {
			usage.DelayedPacketCount, usage.DelayLateness = l.delay.packetCount.Load(), time.Duration(l.delay.latenessNanoseconds.Load())
		}
		for _, file := range files {
			if slices.ContainsFunc(strings.Split(file.Path, "/"), func(name string) bool { return slices.Contains(capacityDirectories, name) }) {
				usage.FileBytes += file.AllocatedBytes
			}
		}
		if tree, ok := trees[name]; ok {
			usage.Agent, usage.MemoryFileBytes = readAgentActivity(tree.rootPID), sumMemoryFiles(tree.rootPID)
		}
		usages = append(usages, usage)
	}
	return usages, nil
}
