package testbed

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	tunDevicePath = "/dev/net/tun"
	// firstZoneTable is above the routing tables that the kernel reserves.
	firstZoneTable = 1000
	// maxDelayedPackets bounds the memory of a delay line to 512 MiB of GSO packets.
	maxDelayedPackets = 8192
)

// zoneDelay delays packets between hosts of different zones. It works without netem, which many
// cloud kernels lack: policy routes send such packets to a TUN device, one per source zone, and a
// goroutine writes them back after the delay. Gateways belong to no zone and see no delay.
type zoneDelay struct {
	fabric *namespace
	oneWay time.Duration
	tables map[string]int // by zone
	files  []*os.File
	// packetCount and latenessNanoseconds cover all lines. Lateness is the delay beyond oneWay.
	packetCount, latenessNanoseconds atomic.Int64
}

// addHost diverts the packets that host sends. It must be called once for each host.
func (d *zoneDelay) addHost(host Node) error {
	return d.fabric.runInside(func() error {
		table, exists := d.tables[host.Zone]
		if !exists {
			table = firstZoneTable + len(d.tables)
			if err := d.startDelayLine(table); err != nil {
				return fmt.Errorf("delay packets of zone %s: %w", host.Zone, err)
			}
			d.tables[host.Zone] = table
		}
		rule := netlink.NewRule()
		rule.IifName, rule.Table, rule.Priority = formatPeerLinkName(host.Address), table, firstZoneTable
		return errors.Join(addThrowRoute(table, netip.PrefixFrom(host.Address, 32)), netlink.RuleAdd(rule))
	})
}

// addThrowRoute exempts destination from table.
func addThrowRoute(table int, destination netip.Prefix) error {
	return netlink.RouteAdd(&netlink.Route{Table: table, Dst: convertPrefix(destination), Type: unix.RTN_THROW})
}

func (d *zoneDelay) startDelayLine(table int) error {
	name := fmt.Sprintf("delay%d", table)
	file, err := createTUN(name)
	if err != nil {
		return err
	}
	d.files = append(d.files, file)
	link, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	// The lines carry the traffic of all hosts, as a gateway does. The sandbox has its own session.
	setSessionNice("self")
	go d.delayPackets(file)
	return errors.Join(
		netlink.LinkSetTxQLen(link, maxDelayedPackets),
		netlink.LinkSetUp(link),
		netlink.RouteAdd(&netlink.Route{Table: table, Dst: convertPrefix(nodeNetwork), LinkIndex: link.Attrs().Index, Scope: netlink.SCOPE_LINK}),
		addThrowRoute(table, gatewayNetwork),
	)
}

// createTUN creates a TUN device that passes TCP GSO packets whole.
func createTUN(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	descriptor, err := unix.Open(tunDevicePath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", tunDevicePath, err)
	}
	err = errors.Join(
		unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
	)
	if err != nil {
		_ = unix.Close(descriptor)
		return nil, fmt.Errorf("create TUN device %s: %w", name, err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// delayPackets writes each packet from device back to it after d.oneWay, until device is closed.
func (d *zoneDelay) delayPackets(device *os.File) {
	type delayedPacket struct {
		data    []byte
		dueTime time.Time
	}
	queue := make(chan delayedPacket, maxDelayedPackets)
	defer close(queue)
	go func() {
		for packet := range queue {
			// time.Sleep rounds short waits up to about 1 ms. A signal can end nanosleep early.
			for remaining := time.Until(packet.dueTime); remaining > 0; remaining = time.Until(packet.dueTime) {
				timeout := unix.NsecToTimespec(remaining.Nanoseconds())
				_ = unix.Nanosleep(&timeout, nil)
			}
			d.packetCount.Add(1)
			d.latenessNanoseconds.Add(int64(time.Since(packet.dueTime)))
			_, _ = device.Write(packet.data) // a failed write is a lost packet
		}
	}()
	buffer := make([]byte, 128<<10)
	for {
		length, err := device.Read(buffer)
		if err != nil {
			return
		}
		queue <- delayedPacket{data: slices.Clone(buffer[:length]), dueTime: time.Now().Add(d.oneWay)}
	}
}

func (d *zoneDelay) close() {
	for _, file := range d.files {
		_ = file.Close()
	}
}
