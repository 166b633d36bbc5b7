package testbed

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// uncappedBytesPerSecond is far above what one machine can forward.
const uncappedBytesPerSecond = 400e9 / 8

var (
	rootHandle  = netlink.MakeHandle(1, 0)
	classHandle = netlink.MakeHandle(1, 1)
	queueHandle = netlink.MakeHandle(2, 0)
)

// computeSegmentBytes returns the largest GSO packet for a link: 1 ms of data. HTB sends a GSO
// packet whole, and 64 KiB would occupy a 3 MB/s link for 21 ms.
func computeSegmentBytes(bytesPerSecond int64) int {
	return int(min(max(bytesPerSecond/1000, 8<<10), 64<<10))
}

// computeBurstBytes returns the size of the token bucket: 4 ms of data, so that a late timer on a
// busy machine does not lower the average rate.
func computeBurstBytes(bytesPerSecond int64) uint32 {
	return uint32(max(bytesPerSecond/250, 3<<10))
}

// computeQueueBytes returns the depth of the FIFO: 30 ms of data, but room for two 64 KiB packets
// and no more than the buffer of a switch.
func computeQueueBytes(bytesPerSecond int64) uint32 {
	return uint32(min(max(bytesPerSecond*3/100, 140<<10), 32<<20))
}

// capLink limits what link, in the calling thread's namespace, sends: one HTB class with one FIFO.
// A later call changes the rate and keeps the queued packets.
func capLink(link netlink.Link, bytesPerSecond int64) error {
	if bytesPerSecond == 0 || bytesPerSecond > uncappedBytesPerSecond {
		bytesPerSecond = uncappedBytesPerSecond
	}
	index := link.Attrs().Index
	root := netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: index, Handle: rootHandle, Parent: netlink.HANDLE_ROOT})
	root.Defcls = 1
	if err := netlink.QdiscAdd(root); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add HTB qdisc (kernel option NET_SCH_HTB): %w", err)
	}
	burstBytes := computeBurstBytes(bytesPerSecond)
	class := netlink.NewHtbClass(
		netlink.ClassAttrs{LinkIndex: index, Handle: classHandle, Parent: rootHandle},
		netlink.HtbClassAttrs{Rate: uint64(bytesPerSecond) * 8, Buffer: burstBytes, Cbuffer: burstBytes, Quantum: 64 << 10},
	)
	if err := netlink.ClassReplace(class); err != nil {
		return fmt.Errorf("set HTB rate to %d bytes per second: %w", bytesPerSecond, err)
	}
	// The netlink package has no type for bfifo. A limit in packets would vary with the GSO size.
	request := nl.NewNetlinkRequest(unix.RTM_NEWQDISC, unix.NLM_F_CREATE|unix.NLM_F_REPLACE|unix.NLM_F_ACK)
	request.AddData(&nl.TcMsg{Family: nl.FAMILY_ALL, Ifindex: int32(index), Handle: queueHandle, Parent: classHandle})
	request.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bfifo")))
	request.AddData(nl.NewRtAttr(nl.TCA_OPTIONS, nl.Uint32Attr(computeQueueBytes(bytesPerSecond))))
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return fmt.Errorf("set bfifo qdisc: %w", err)
	}
	return nil
}

// setRate caps both directions of the node's link to the fabric.
func (a *attachment) setRate(fabric *namespace, bytesPerSecond int64) error {
	return errors.Join(
		a.namespace.runInside(func() error { return capLink(a.nodeLink, bytesPerSecond) }),
		fabric.runInside(func() error { return capLink(a.fabricLink, bytesPerSecond) }),
	)
}

func (a *attachment) readCounters(fabric *namespace) (LinkCounters, error) {
	var counters LinkCounters
	readLink := func(link netlink.Link, sentBytes *int64) func() error {
		return func() error {
			current, err := netlink.LinkByIndex(link.Attrs().Index)
			if err != nil {
				return err
			}
			*sentBytes = int64(current.Attrs().Statistics.TxBytes)
			classes, err := netlink.ClassList(link, netlink.HANDLE_NONE)
			for _, class := range classes {
				if statistics := class.Attrs().Statistics; statistics != nil && statistics.Queue != nil {
					counters.DroppedPackets += int64(statistics.Queue.Drops)
				}
			}
			return err
		}
	}
	err := errors.Join(
		a.namespace.runInside(readLink(a.nodeLink, &counters.SentBytes)),
		fabric.runInside(readLink(a.fabricLink, &counters.ReceivedBytes)),
	)
	return counters, err
}

func (c LinkCounters) addCounters(other LinkCounters) LinkCounters {
	return LinkCounters{
		SentBytes:      c.SentBytes + other.SentBytes,
		ReceivedBytes:  c.ReceivedBytes + other.ReceivedBytes,
		DroppedPackets: c.DroppedPackets + other.DroppedPackets,
	}
}
