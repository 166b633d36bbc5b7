//go:build cluster

package qemu

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

// debianDirectory has the output of scripts/build-debian-image.
var debianDirectory = os.Getenv("EVAC_TEST_DEBIAN_DIR")

const (
	debianCount    = 10
	batchSize      = debianCount / 2
	debianManifest = `vms:
  - name: db
    count: %d
    driver: qemu
    image: %s
    memory: %dMiB
    disk: %dMiB
    labels: {app: db}
    options:
      cpus: %d
      kernel: debian.vmlinuz
      initramfs: debian.initramfs
      # The last two stages of cloud-init have no work here, and are slow under emulation.
      append: console=ttyS0 root=/dev/vda quiet panic=1 systemd.mask=cloud-config.service systemd.mask=cloud-final.service
    probe: {port: 22, failure_timeout: 1m, start_timeout: 15m}
    dns_servers: [10.200.255.53]
    ssh_keys: [%s]
    user_data: |
      #cloud-config
      disable_root: false
      ssh_genkeytypes: [ed25519]
      write_files: [{path: /etc/greeting, content: hello}]
`
	psql = "cd /; runuser -u postgres -- /usr/lib/postgresql/15/bin/psql -X -At -v ON_ERROR_STOP=1"
)

// debianGuest is a VM that a test reaches by SSH. It must keep the host key of its first connection.
type debianGuest struct {
	t       testing.TB
	vm      *evacv1.VM
	signer  ssh.Signer
	dialSSH func() (net.Conn, error)
	hostKey string
	client  *ssh.Client
	// PostgreSQL has acknowledged the rows from 1 to rowCount.
	rowCount atomic.Int64
	writeErr atomic.Pointer[error]
	// writeEndTime is valid while writeErr is set.
	writeEndTime time.Time
}

func (g *debianGuest) runCommand(command string) (string, error) {
	session, err := g.client.NewSession()
	if err != nil {
		return "", err
	}
	defer session.Close()
	output, err := session.CombinedOutput(command)
	return strings.TrimSpace(string(output)), err
}

func (g *debianGuest) requireOutput(command string) string {
	g.t.Helper()
	output, err := g.runCommand(command)
	if err != nil {
		g.t.Fatalf("VM %s: %s: %v: %s", g.vm.Spec.Name, command, err, output)
	}
	return output
}

// connect returns when PostgreSQL answers.
func (g *debianGuest) connect() {
	g.t.Helper()
	var hostKey string
	config := &ssh.ClientConfig{User: "root", Auth: []ssh.AuthMethod{ssh.PublicKeys(g.signer)}, HostKeyCallback: func(_ string, _ net.Addr, key ssh.PublicKey) error {
		hostKey = ssh.FingerprintSHA256(key)
		return nil
	}}
	waitUntil(g.t, "VM "+g.vm.Spec.Name+" accepts the SSH key", func() error {
		connection, err := g.dialSSH()
		if err != nil {
			return err
		}
		session, channels, requests, err := ssh.NewClientConn(connection, g.vm.Address, config)
		if err == nil {
			g.client = ssh.NewClient(session, channels, requests)
		}
		return err
	})
	if g.hostKey = cmp.Or(g.hostKey, hostKey); hostKey != g.hostKey {
		g.t.Fatalf("VM %s has host key %s, expected %s", g.vm.Spec.Name, hostKey, g.hostKey)
	}
	waitUntil(g.t, "PostgreSQL answers", func() error {
		output, err := g.runCommand(psql + " -c 'select 1'")
		return expect(err == nil, "%v: %s", err, output)
	})
}

// createTable fails if the disk has the table already.
func (g *debianGuest) createTable() {
	g.requireOutput(psql + " -c 'create table entries (id int primary key, digest text)'")
}

// insertRows commits one row at a time, on one SSH session, until that fails.
func (g *debianGuest) insertRows() error {
	session, err := g.client.NewSession()
	if err != nil {
		return err
	}
	input, inputErr := session.StdinPipe()
	output, outputErr := session.StdoutPipe()
	for err = cmp.Or(inputErr, outputErr, session.Start(psql)); err == nil; time.Sleep(100 * time.Millisecond) {
		fmt.Fprintf(input, "insert into entries values (%d, md5('%[1]d'));\n", g.rowCount.Load()+1)
		if _, err = fmt.Fscanf(output, "INSERT 0 1\n"); err == nil {
			g.rowCount.Add(1)
		}
	}
	return err
}

func (g *debianGuest) startWriter() {
	g.writeErr.Store(nil)
	go func() {
		err := g.insertRows()
		g.writeEndTime = time.Now()
		g.writeErr.Store(&err)
	}()
	g.requireProgress()
}

func (g *debianGuest) requireProgress() {
	g.t.Helper()
	expectedCount := g.rowCount.Load() + 5
	waitUntil(g.t, "PostgreSQL acknowledges rows", func() error {
		if err := g.writeErr.Load(); err != nil {
			g.t.Fatalf("the session of VM %s has ended: %v", g.vm.Spec.Name, *err)
		}
		return expect(g.rowCount.Load() >= expectedCount, "it has acknowledged %d", g.rowCount.Load())
	})
}

// requireRows returns the number of the last row.
func (g *debianGuest) requireRows(expectedCount int64) (lastRow int64) {
	g.t.Helper()
	var count int64
	output := g.requireOutput(fmt.Sprintf(`%s -c "select count(*) filter (where id <= %d and digest = md5(id::text)), max(id) from entries"`, psql, expectedCount))
	if _, err := fmt.Sscanf(output, "%d|%d", &count, &lastRow); err != nil || count != expectedCount {
		g.t.Fatalf("VM %s answers %q, expected %d rows", g.vm.Spec.Name, output, expectedCount)
	}
	return lastRow
}

func (g *debianGuest) requireAtLeast(command string, expected int) {
	g.t.Helper()
	if actual, _ := strconv.Atoi(g.requireOutput(command)); actual < expected {
		g.t.Fatalf("VM %s: %s gives %d, expected at least %d", g.vm.Spec.Name, command, actual, expected)
	}
}

// runConcurrently ends the test if a call has failed.
func runConcurrently(t *testing.T, step string, guests []*debianGuest, run func(*debianGuest)) {
	t.Helper()
	var calls sync.WaitGroup
	start := time.Now()
	for _, g := range guests {
		calls.Go(func() { run(g) })
	}
	if calls.Wait(); t.Failed() {
		t.FailNow()
	}
	t.Logf("%s: %v", step, time.Since(start).Round(time.Millisecond))
}

// TestDebianFleet takes about seven minutes, and 20 GiB of temporary files.
func TestDebianFleet(t *testing.T) {
	if debianDirectory == "" {
		t.Skip("EVAC_TEST_DEBIAN_DIR is not set")
	}
	sandboxtest.RunLongTest(t, time.Hour, func() { runDebianFleet(t) })
}

// debianFleet is six hosts in three zones, and an SSH key for their guests.
type debianFleet struct {
	*fixture
	signer ssh.Signer
}

func startDebianFleet(t *testing.T) debianFleet {
	t.Setenv("EVAC_QEMU_IMAGE_DIR", debianDirectory)
	var hosts []scenario.Host
	for _, name := range []string{apiHost, "a-1", "a-2", "b-1", "b-2", "c-1"} {
		hosts = append(hosts, scenario.Host{Name: name, Zone: name[:1], MemoryBytes: 4 << 30, DiskBytes: 24 << 30, LinkBytesPerSecond: 10 * gigabit})
	}
	return importDebianImage(startHosts(t, testbed.ClusterConfig{Standby: true, ObjectStore: true, GatewayZones: map[string]string{gatewayName: "a"}}, hosts))
}

func importDebianImage(cluster *fixture) debianFleet {
	_, key, _ := ed25519.GenerateKey(nil)
	signer, err := ssh.NewSignerFromKey(key)
	requireNoError(cluster.t, err)
	f := debianFleet{cluster, signer}
	f.runTimed(0, "image", "import", "debian", filepath.Join(debianDirectory, "debian.qcow2"))
	return f
}

func (f debianFleet) runTimed(expectedStatus int, arguments ...string) {
	f.t.Helper()
	start := time.Now()
	output := f.runEvac(expectedStatus, arguments...)
	f.t.Logf("evac %s: %v\n%s", strings.Join(arguments, " "), time.Since(start).Round(time.Millisecond), output)
}

// writeManifest appends extraKeys to the entry, and returns the path.
func (f debianFleet) writeManifest(image string, memoryMiB, diskMiB, cpuCount int, extraKeys string) string {
	return f.writeCountedManifest(debianCount, image, memoryMiB, diskMiB, cpuCount, extraKeys)
}

func (f debianFleet) writeCountedManifest(count int, image string, memoryMiB, diskMiB, cpuCount int, extraKeys string) string {
	publicKey := strings.TrimSpace(string(ssh.MarshalAuthorizedKey(f.signer.PublicKey())))
	return f.writeTestFile("data/fleet.yaml", fmt.Sprintf(debianManifest, count, image, memoryMiB, diskMiB, cpuCount, publicKey)+extraKeys)
}

func (f debianFleet) waitForGuests(dialSSH func(*evacv1.VM) (net.Conn, error)) (guests []*debianGuest) {
	for index := range debianCount {
		vm := f.waitForVM(fmt.Sprint("db-", index+1), "runs", isRunning)
		guests = append(guests, &debianGuest{t: f.t, signer: f.signer, vm: vm, dialSSH: func() (net.Conn, error) { return dialSSH(vm) }})
	}
	return guests
}

// revokeHosts returns when the hosts are released and have crashed.
func (f debianFleet) revokeHosts(names ...string) {
	f.runTimed(0, append([]string{"host", "revoke", "--notice", "2m"}, names...)...)
	for _, name := range names {
		waitUntil(f.t, "host "+name+" is released", func() error { return expect(f.getHost(name).GetHost().GetReleased(), "it is not") })
	}
	requireNoError(f.t, f.testbed.Crash(names...))
}

func runDebianFleet(t *testing.T) {
	f := startDebianFleet(t)
	f.runTimed(0, "apply", "-f", f.writeManifest("debian", 384, 1024, 1, ""))
	guests := f.waitForGuests(func(vm *evacv1.VM) (net.Conn, error) {
		return net.DialTimeout("tcp", net.JoinHostPort(vm.Address, "22"), time.Second)
	})
	runConcurrently(t, "first boot", guests, func(g *debianGuest) {
		f.waitForConsole(g.vm.Spec.Name, `(Cloud-init v\S* \S+ running 'init' )`)
		g.connect()
		g.requireOutput(fmt.Sprintf(`[ "$(hostname) $(cat /etc/greeting)" = "%s hello" ] && grep -r '^DNS=10.200.0.2 10.200.255.53$' /run/systemd/netif/leases`, g.vm.Spec.Name))
		g.requireOutput("grep -w sse4_2 /proc/cpuinfo | grep -w aes | grep -vw avx")
		g.createTable()
		g.startWriter()
	})
	hostKeys := map[string]bool{}
	for _, g := range guests {
		hostKeys[g.hostKey] = true
	}
	if len(hostKeys) != debianCount {
		t.Fatalf("the host keys are %v, expected %d", hostKeys, debianCount)
	}

	f.runTimed(0, "apply", "-f", f.writeManifest("debian", 512, 1536, 2, ""))
	runConcurrently(t, "writes after the change", guests, (*debianGuest).requireProgress)
	getMaxDownCount := watchPort(guests, "22")
	f.runTimed(0, "vm", "restart", "-l", "app=db", "--changed", "--max-unavailable", fmt.Sprint(batchSize), "--shutdown-timeout", "3m")
	if downCount := getMaxDownCount(); downCount != batchSize {
		t.Fatalf("at most %d VMs were down at once, expected %d", downCount, batchSize)
	}
	runConcurrently(t, "check of the growth", guests, func(g *debianGuest) {
		g.connect()
		g.vm = f.waitForVM(g.vm.Spec.Name, "has its new resources", func(vm *evacv1.VM) bool { return vm.ActiveSpec == nil && vm.Id == g.vm.Id })
		g.requireAtLeast("nproc", 2)
		g.requireAtLeast("awk '/MemTotal/ { print $2 }' /proc/meminfo", 420<<10)
		g.requireAtLeast("df --output=size / | tail -1", 1400<<10)
		g.rowCount.Store(g.requireRows(g.rowCount.Load()))
		g.startWriter()
	})

	f.revokeHosts("a-1", "a-2")
	runConcurrently(t, "writes after the wave", guests, (*debianGuest).requireProgress)

	runConcurrently(t, "snapshot and restore", guests, func(g *debianGuest) {
		name, expectedCount := g.vm.Spec.Name, g.rowCount.Load()
		f.runEvac(0, "vm", "snapshot", "create", name, "checked")
		g.requireProgress()
		g.requireOutput(psql + " -c 'delete from entries'")
		f.runEvac(0, "vm", "snapshot", "restore", name, "checked", "--yes")
		g.connect()
		t.Logf("VM %s from host %s, host key %s: all %d rows from before the snapshot, the last is %d", name, g.vm.Host, g.hostKey, expectedCount, g.requireRows(expectedCount))
	})
}

// watchPort counts the guests that refuse or ignore a connection, until the result is called.
func watchPort(guests []*debianGuest, port string) (getMaxDownCount func() int64) {
	var isStopped atomic.Bool
	result := make(chan int64)
	go func() {
		maxCount := int64(0)
		for ; !isStopped.Load(); time.Sleep(time.Second) {
			var downCount atomic.Int64
			var dials sync.WaitGroup
			for _, g := range guests {
				dials.Go(func() {
					if connection, err := net.DialTimeout("tcp", net.JoinHostPort(g.vm.Address, port), 3*time.Second); err == nil {
						connection.Close()
					} else {
						downCount.Add(1)
					}
				})
			}
			dials.Wait()
			maxCount = max(maxCount, downCount.Load())
		}
		result <- maxCount
	}()
	return func() int64 {
		isStopped.Store(true)
		return <-result
	}
}
