// Package qemu tests the qemu driver with real Linux guests, and compares evac with plain QEMU.
// The tests need the build tag cluster and root. They install QEMU and build the guest themselves.
//
// They check the following:
//   - Revocation, post-copy and aborted cutover: guests under redis-benchmark keep their connections, their memory and every
//     acknowledged write, for both values of the option migration.
//   - Crash: the guests boot elsewhere with every acknowledged write, and e2fsck finds no error after the journal replay.
//   - Frozen host: replicas and the gateway reject all writes and packets of the old guest.
//   - Pause: a stalled write completes on the target, no datagram is lost in 40 pauses, and the clock does not fall behind.
//   - Agent restarts: a guest keeps its connections when its source, its target or all agents are killed in each phase.
//   - Shutdown: a stop saves an unsynced file, and a guest that powers off stays stopped. QEMU has no privilege.
//   - Health: a panic, a watchdog expiry, a frozen QEMU and a failed probe each restart the guest with their cause. The
//     tests program the watchdog device directly, without the module iTCO_wdt.
//   - Images: a raw image boots, an empty disk is a problem, import and export are exact and fenced, and the console follows
//     a migration.
//
// The test guest has Debian's cloud kernel, busybox, redis-server with appendfsync always on ext4, and a page dirtier on
// port 7000 that verifies its memory.
//
// TestDebianFleet boots ten Debian VMs from one image, grows and restarts them, evacuates two hosts and restores snapshots.
// It compares the SSH host keys and every row that PostgreSQL has acknowledged, and needs about 20 GiB in $TMPDIR:
//
//	sudo scripts/build-debian-image /var/tmp/debian
//	sudo EVAC_TEST_DEBIAN_DIR=/var/tmp/debian go test -tags cluster ./test/qemu -run TestDebianFleet -v -timeout 1h
//
// TestDebianGuestKeepsItsPlayers needs the same image and the package postgresql-15. WebSockets behind nginx, a UDP echo and an
// outbound psql session keep their connections through ten moves, an agent restart and the crash of their gateway.
// TestDebianDatabaseWritesAreCompressed measures the traffic between zones for the writes of PostgreSQL.
//
// make known-bugs-test builds Debian 12 and 13 with their cloud settings, boots both from GRUB with a BIOS and with UEFI,
// and migrates them. For Debian 13 it also checks the UUID, DNS, and the network in another VM. scripts/benchmark-qemu
// compares evac with plain QEMU for a synthetic writer on a slow link, where pre-copy does not converge. The tests of
// internal/vm/driver/nbd run qemu-io, nbdcopy and fio against the NBD server.
package qemu
