package standby

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/base/runtimetune"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/disk/replicaserver"
	"evac/internal/memory"
	"evac/internal/memory/bulkbudget"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

const (
	benchmarkSizeBytes = 512 << 20
	benchmarkLinkRate  = 1_250_000_000
)

// benchmarkDisk has room for any copy.
type benchmarkDisk struct{ testDisk }

func (*benchmarkDisk) GetUsage() replicaserver.Usage {
	return replicaserver.Usage{CapacityBytes: 1 << 40}
}

// startLoopbackManagers returns hosts 1 and 2, with the kernel's sockets, memory and files.
func startLoopbackManagers(b *testing.B, options Options) (managers [2]*Manager) {
	authority, members, addresses := simnet.New(1).GetAuthority(), membership.NewStatic(), map[ids.HostID]netip.AddrPort{}
	for index := range managers {
		host, link := ids.HostID(index+1), linksched.New(benchmarkLinkRate)
		b.Cleanup(link.Close)
		peers, err := transport.New(transport.Config{
			Host: host, Address: netip.MustParseAddrPort("127.0.0.1:0"), Authority: authority, Scheduler: link,
			Resolve: func(peer ids.HostID) (netip.AddrPort, bool) { return addresses[peer], true },
		})
		requireSuccess(b, err)
		b.Cleanup(func() { peers.Close() })
		addresses[host] = peers.GetAddress()
		managers[index], err = Start(Config{
			BulkBudget: bulkbudget.New(bulkbudget.ComputeSlotCount(runtime.NumCPU(), runtime.GOMAXPROCS(0))),
			Options:    options, FS: vfs.Default, Directory: b.TempDir(), Transport: peers, Disks: &benchmarkDisk{}, NewRegion: memory.NewRegion,
			Members: members.Join(membership.Member{ID: host}), Ledger: placement.NewLedger(2*benchmarkSizeBytes, 0), Logger: slog.Default(),
		})
		requireSuccess(b, err)
		b.Cleanup(managers[index].Close)
	}
	return managers
}

// BenchmarkRefresh sweeps a copy in which 60% of the pages have had three writes of 64 to 512 bytes. The CPU time is
// that of the owner and the holder. TMPDIR holds the file.
func BenchmarkRefresh(b *testing.B) {
	b.Run("file", func(b *testing.B) { measureRefresh(b, Options{FilesOnly: true}) })
	b.Run("resident", func(b *testing.B) { measureRefresh(b, Options{}) })
}

func measureRefresh(b *testing.B, options Options) {
	managers := startLoopbackManagers(b, options)
	region, err := memory.NewRegion("guest", benchmarkSizeBytes)
	requireSuccess(b, err)
	defer region.Close()
	source, contents := rand.NewChaCha8([32]byte{}), make([]byte, blockBytes)
	random, written := rand.New(source), make([]selection, benchmarkSizeBytes/blockBytes)
	for block := range written {
		_, _ = source.Read(contents)
		requireSuccess(b, region.InstallPages(selection{block: uint32(block), mask: math.MaxUint64}.appendPages(nil), contents))
		for written[block].block = uint32(block); written[block].countPages() < blockPages*6/10; {
			written[block].mask |= 1 << random.IntN(blockPages)
		}
	}
	c := &Copy{manager: managers[0], guest: Guest{VM: 1, Region: region}, ctx: b.Context()}
	held, err := c.manager.createCopy(c.ctx, copyRequest{VM: 1, PageCount: region.GetPageCount(), Share: 1}, holderConstraints{isInZone: true})
	requireSuccess(b, err)
	u := &uploader{replica: c.newReplica(held), copy: c}
	defer u.resetStream()
	requireSuccess(b, u.fillPages(c.ctx))
	requireSuccess(b, u.confirmPages(c.ctx))
	var cpuTime time.Duration
	pageCount := 0
	for b.Loop() {
		b.StopTimer()
		for _, pages := range written {
			_, err := readRegion(region, pages, contents)
			requireSuccess(b, err)
			for index := range 3 * pages.countPages() {
				length := 64 + random.IntN(449)
				_, _ = source.Read(contents[index/3*memory.PageSize+random.IntN(memory.PageSize-length):][:length])
			}
			requireSuccess(b, region.InstallPages(pages.appendPages(nil), contents[:pages.getSizeBytes()]))
			u.movePagesLocked(u.stale, pages)
			pageCount += pages.countPages()
		}
		_, err := renewMethod.Call(c.ctx, c.manager.config.Transport, held.Holder, renewRequest{ID: held.ID, Share: 1})
		requireSuccess(b, err)
		b.StartTimer()
		cpuTime -= runtimetune.GetProcessorTime()
		u.setGrant(refreshGrant{maxScore: math.MaxUint8, wireBytes: benchmarkSizeBytes, probePageCount: maxProbePageCount})
		requireSuccess(b, u.useGrant(c.ctx, u.takeGrant()))
		cpuTime += runtimetune.GetProcessorTime()
		if staleCount := u.stale.GetCount(); staleCount > 0 {
			b.Fatalf("%d pages are stale after a sweep", staleCount)
		}
	}
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(pageCount), "CPU-us/page")
}
