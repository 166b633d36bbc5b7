package diskleader

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskprotocol"
)

func TestFillLeavesAQueueThatDelaysIt(t *testing.T) {
	type fill = diskprotocol.QueuedFill
	for name, test := range map[string]struct {
		fill        fill
		copiedBytes int64
		expected    bool
	}{
		"first in the queue":        {fill{Rank: copyrank.Third, Age: time.Minute}, 0, false},
		"short wait":                {fill{Rank: copyrank.Third, Age: time.Second, PrecedingCount: 1, PrecedingTime: time.Minute}, 0, false},
		"long wait":                 {fill{Rank: copyrank.Third, Age: time.Minute, PrecedingCount: 1}, 0, true},
		"half copied":               {fill{Rank: copyrank.Third, Age: time.Minute, PrecedingCount: 1}, 100, false},
		"foreseeable wait":          {fill{TimeToDeadline: hoststate.UnlimitedLifetime, PrecedingCount: 1, PrecedingTime: time.Minute}, 0, true},
		"short wait, far deadline":  {fill{TimeToDeadline: time.Minute, PrecedingCount: 1, PrecedingTime: time.Second}, 0, false},
		"short wait, near deadline": {fill{TimeToDeadline: 3 * time.Second, PrecedingCount: 1, PrecedingTime: time.Second}, 0, true},
	} {
		if test.fill.RemainingBytes = 100; mustLeaveQueue(test.fill, test.copiedBytes) != test.expected {
			t.Errorf("%s: mustLeaveQueue is %t", name, !test.expected)
		}
	}
}

func TestFirstCopyStartsOverOnlyIfItIsLateAndGainsClearly(t *testing.T) {
	const rate = 1 << 20
	candidates := backlogs{1: {IngressRate: rate * 5 / 4}, 2: {IngressRate: 2 * rate}, 3: {IngressRate: 4 * rate}, 4: {}}
	for name, test := range map[string]struct {
		timeToDeadline time.Duration
		sourceRate     int64
		expected       []ids.HostID
	}{
		"late":         {time.Minute, 4 * rate, []ids.HostID{3, 2}},
		"in time":      {time.Hour, 4 * rate, nil},
		"slow sources": {time.Minute, rate, nil},
	} {
		receiver := diskprotocol.Backlog{IngressRate: rate, Fill: &diskprotocol.QueuedFill{RemainingBytes: 100 * rate, TimeToDeadline: test.timeToDeadline}}
		if hosts := selectFasterHosts(receiver, test.sourceRate, candidates); !slices.Equal(hosts, test.expected) {
			t.Errorf("%s: the faster hosts are %v, expected %v", name, hosts, test.expected)
		}
	}
}

func TestMovesKeepEveryReplica(t *testing.T) {
	type hosts = []ids.HostID
	order := hosts{1, 2, 3}
	for _, pair := range [][2]hosts{
		{swapHosts(order, 2, 4), {1, 4, 3, 2}}, {swapHosts(order, 2, 3), {1, 3, 2}},
		{insertHost(order, 2, 4), {1, 4, 2, 3}}, {insertHost(order, 1, 3), {3, 1, 2}}, {insertHost(order, 0, 4), {1, 2, 3, 4}},
	} {
		if !slices.Equal(pair[0], pair[1]) {
			t.Errorf("the order is %v, expected %v", pair[0], pair[1])
		}
	}
}
