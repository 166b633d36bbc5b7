//go:build cluster

package qemu

import (
	"net"
	"strconv"
	"testing"
	"time"

	"evac/test/sandboxtest"
)

// createInsertScript gives pgbench rows of 256 random bytes, so that only the structure of PostgreSQL's files is compressible.
const createInsertScript = `cat >/tmp/insert.sql <<'END'
insert into messages (body) select string_agg(uuid_send(gen_random_uuid()), '') from generate_series(1, 16);
END`

func (f *fixture) sumCrossZoneDiskBytes() (byteCount int64) {
	for _, name := range []string{apiHost, "a-1", "b-1", "c-1"} {
		totals := f.getHost(name).GetDetail().GetBilledTotals()
		byteCount += totals["cross_zone_guest_io_bytes"] - totals["cross_zone_gateway_bytes"]
	}
	return byteCount
}

func (g *debianGuest) readWrittenBytes() int64 {
	sectorCount, err := strconv.ParseInt(g.requireOutput("sync; awk '{print $7}' /sys/block/vda/stat"), 10, 64)
	requireNoError(g.t, err)
	return 512 * sectorCount
}

// TestDebianDatabaseWritesAreCompressed measures the bytes between zones per byte that a database writes, at ten commits a second.
func TestDebianDatabaseWritesAreCompressed(t *testing.T) {
	if debianDirectory == "" {
		t.Skip("EVAC_TEST_DEBIAN_DIR is not set")
	}
	sandboxtest.RunLongTest(t, 20*time.Minute, func() {
		t.Setenv("EVAC_QEMU_IMAGE_DIR", debianDirectory)
		f := importDebianImage(startPlayerCluster(t, true))
		f.runTimed(0, "apply", "-f", f.writeCountedManifest(1, "debian", 512, 1024, 2, ""))
		vm := f.waitForVM("db-1", "runs", isRunning)
		guest := &debianGuest{t: t, signer: f.signer, vm: vm, dialSSH: func() (net.Conn, error) {
			return net.DialTimeout("tcp", net.JoinHostPort(vm.Address, "22"), time.Second)
		}}
		guest.connect()
		guest.requireOutput(createInsertScript)
		guest.requireOutput(psql + " -c 'create table messages (id bigserial primary key, body bytea)' -c checkpoint")
		for range 3 {
			writtenBytes, sentBytes := -guest.readWrittenBytes(), -f.sumCrossZoneDiskBytes()
			guest.requireOutput("cd /; runuser -u postgres -- " + postgresDirectory + "/pgbench --no-vacuum --file /tmp/insert.sql --rate 10 --transactions 300")
			guest.requireOutput(psql + " -c checkpoint")
			writtenBytes, sentBytes = writtenBytes+guest.readWrittenBytes(), sentBytes+f.sumCrossZoneDiskBytes()
			ratio := float64(sentBytes) / float64(writtenBytes)
			if t.Logf("the guest has written %d bytes, and %.2f times as many have crossed zones", writtenBytes, ratio); ratio >= 2 {
				t.Error("expected fewer than the bytes of two uncompressed copies")
			}
		}
	})
}
