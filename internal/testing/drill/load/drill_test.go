package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/testing/drill/history"
)

const testMemoryBytes = 16 << 20

var integerReplyPattern = regexp.MustCompile(`^:\d+\r\n`)

// updateChecksums recomputes the IPv4 and TCP checksums of a packet without IP options.
func updateChecksums(packet []byte) {
	computeChecksum := func(data []byte) uint16 {
		var sum uint32
		for index, value := range data {
			sum += uint32(value) << (8 * (1 - index%2))
		}
		for sum > 0xffff {
			sum = sum>>16 + sum&0xffff
		}
		return ^uint16(sum)
	}
	segment := packet[ipHeaderBytes:]
	clear(packet[10:12])
	clear(segment[16:18])
	binary.BigEndian.PutUint16(packet[10:], computeChecksum(packet[:ipHeaderBytes]))
	pseudoHeader := binary.BigEndian.AppendUint16(append(slices.Clone(packet[12:20]), 0, 6), uint16(len(segment)))
	binary.BigEndian.PutUint16(segment[16:], computeChecksum(append(pseudoHeader, segment...)))
}

// alterPacket lets alter see the guest's packets, except retransmissions, until it has changed one.
func (f *fixture) alterPacket(alter func(packet []byte) bool) {
	var altered atomic.Bool
	f.setOutputFilter(func(packet []byte, isRetransmission bool) bool {
		if !altered.Load() && !isRetransmission && alter(packet) {
			updateChecksums(packet)
			altered.Store(true)
		}
		return true
	})
	for !altered.Load() {
		f.waitForWrites(1)
	}
	f.setOutputFilter(nil)
}

func TestLiveMigrationsPassAndAreMeasured(t *testing.T) {
	t.Parallel()
	const pause = 300 * time.Millisecond
	f := startFixture(t, testMemoryBytes, getTestLoad())
	f.migrateGuest(func([]byte) { time.Sleep(pause) })
	f.waitForCondition("the probe has stopped and the checks after a move have run", f.observer.hasVerification)
	f.migrateGuest(func([]byte) {})
	h, result := f.finishRun()
	requireViolations(t, result)
	if result.PauseMS.Count != 2 || result.PauseMS.Max < float64(pause.Milliseconds()) {
		t.Errorf("pause is %+v, expected 2 samples and a maximum of at least %s", result.PauseMS, pause)
	}
	counts := result.Counts
	if counts.SeededBlocks != 514 || counts.FinalReads == 0 || counts.DiskReads <= counts.FinalReads || counts.Connections <= f.load.Connections ||
		counts.Packets < int64(counts.Requests)/4 || counts.BrokenConnections+counts.UnansweredRequests != 0 {
		t.Errorf("counts are %+v", counts)
	}
	if !slices.ContainsFunc(h.Verifications, func(v history.Verification) bool { return !v.Final && v.Epoch == 2 }) {
		t.Errorf("verifications are %+v, expected one after the first move", h.Verifications)
	}
}

func TestRestartIsSeenOnNewConnectionsAndWorkloadIsReapplied(t *testing.T) {
	t.Parallel()
	const outage = 2 * time.Second
	f := startFixture(t, testMemoryBytes, getTestLoad())
	f.load.Connections, f.load.Workload = 40, map[string]string{"dirty_rate": "0"}
	requireNoError(t, f.generator.SetLoad(t.Context(), testVMName, f.load))
	f.restartGuest(outage, true, true)
	f.waitForWrites(300)
	h, result := f.finishRun()
	requireViolations(t, result)
	if len(result.Restarts) != 1 || *result.RestartSeconds < outage.Seconds() || result.Counts.BrokenConnections < 20 {
		t.Fatalf("restarts are %+v with %d broken connections", result.Restarts, result.Counts.BrokenConnections)
	}
	t.Logf("an outage of %s was measured as %.3f s", outage, *result.RestartSeconds)
	samples := slices.DeleteFunc(h.GuestSamples, func(sample history.GuestSample) bool { return sample.Epoch != 2 })
	if last := samples[len(samples)-2:]; last[0].PageWritesRequested != last[1].PageWritesRequested {
		t.Errorf("the restarted guest still dirties pages: %+v", last)
	}
}

func TestConnectionsAreSpreadOverSessions(t *testing.T) {
	t.Parallel()
	load := getTestLoad()
	load.Connections, load.ConnectionChurn, load.RequestSkew = workerConnectionLimit+100, 0, 0
	f := startFixture(t, 160<<20, load)
	f.migrateGuest(func([]byte) {})
	_, result := f.finishRun()
	requireViolations(t, result)
	if result.Counts.Connections < load.Connections || len(f.generator.workers) != 4 {
		t.Errorf("%d connections were checked by %d workers, expected at least %d and 4", result.Counts.Connections, len(f.generator.workers), load.Connections)
	}
}

func TestPlantedFaultsAreDetected(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		plantFault func(f *fixture)
		expected   []string
	}{
		"disk rolled back": {func(f *fixture) {
			var snapshot []byte
			f.disk.editData(func(disk []byte) { snapshot = slices.Clone(disk) })
			f.waitForWrites(50)
			f.migrateGuest(func([]byte) { f.disk.editData(func(disk []byte) { copy(disk, snapshot) }) })
		}, []string{"Durability: not linearizable"}},
		"bits flipped on disk": {func(f *fixture) {
			f.disk.editData(func(disk []byte) {
				for offset := 2000; offset < len(disk); offset += blockBytes {
					disk[offset] ^= 1
				}
			})
		}, []string{"Durability: data that nobody wrote", "Durability: seeded blocks from block"}},
		"pages damaged by a migration": {func(f *fixture) {
			f.migrateGuest(func(image []byte) {
				for offset := len(image) - 64*4096; offset < len(image); offset += 4096 {
					image[offset+100] ^= 1
				}
			})
		}, []string{"Memory: VM.VERIFY under epoch 2 failed"}},
		"counter changed": {func(f *fixture) {
			f.alterPacket(func(packet []byte) bool {
				payload := getTCPPayload(packet)
				if !integerReplyPattern.Match(payload) {
					return false
				}
				payload[bytes.IndexByte(payload, '\r')-1] ^= 1
				return true
			})
		}, []string{"Memory: INCR on connection"}},
		"payload changed": {func(f *fixture) {
			f.alterPacket(func(packet []byte) bool {
				// Only a reply to a request of the load has the boot ID followed by this many bytes.
				index := bytes.Index(packet, []byte(" 0000000000000001 1 "))
				if index < 0 || len(packet) < index+500 || bytes.Contains(packet[index:index+400], []byte("\r\n")) {
					return false
				}
				packet[index+300] ^= 1
				return true
			})
		}, []string{"Connections: wrong payload"}},
		"connection reset": {func(f *fixture) {
			f.alterPacket(func(packet []byte) bool {
				if !bytes.Contains(packet, []byte("boot_id:")) {
					return false
				}
				packet[tcpFlagsOffset] |= tcpResetFlag
				return true
			})
		}, []string{"No bystanders: connection reset"}},
		"stale packet": {func(f *fixture) {
			f.migrateGuest(func([]byte) {})
			time.Sleep(300 * time.Millisecond)
			f.alterPacket(func(packet []byte) bool {
				binary.BigEndian.PutUint16(packet[4:], 1)
				return true
			})
		}, []string{"One writer, one sender: a packet of epoch 1"}},
		"epoch goes back": {func(f *fixture) {
			f.migrateGuest(func([]byte) {})
			f.migrateGuest(func([]byte) { f.config.Epoch = 0 })
		}, []string{"One writer, one sender: was served under epoch 1"}},
		"restart without a fault":  {func(f *fixture) { f.restartGuest(0, false, true) }, []string{"No bystanders: no host serving it crashed"}},
		"restart without an event": {func(f *fixture) { f.restartGuest(0, true, false) }, []string{"Restart: no event gives the cause"}},
		"old connections never end": {func(f *fixture) {
			f.setOutputFilter(func(packet []byte, _ bool) bool { return packet[tcpFlagsOffset]&tcpResetFlag == 0 })
			f.restartGuest(0, true, true)
		}, []string{"Restart: but its old connection"}},
		"no restart": {func(f *fixture) {
			f.writer.Append(history.Fault{Time: history.Now(), Action: history.ActionCrash, Host: f.config.HostName})
			requireNoError(f.t, f.instance.Close())
		}, []string{"Restart: does not answer", "Durability: no successful final read"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, testMemoryBytes, getTestLoad())
			test.plantFault(f)
			_, result := f.finishRun()
			requireViolations(t, result, test.expected...)
		})
	}
}

func TestWorkerExitFailsTheRun(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testMemoryBytes, getTestLoad())
	requireNoError(t, f.generator.workers[2].process.Process.Kill())
	if err := f.generator.Finish(t.Context()); err == nil {
		t.Error("Finish succeeded without one of its workers")
	}
	requireNoError(t, f.writer.Close())
	h, err := history.ReadFile(f.historyPath)
	requireNoError(t, err)
	if len(h.LoadErrors) == 0 {
		t.Error("the history does not show that a worker ended")
	}
}

func TestProbeReachesAGuestWhoseRoundTripExceedsTheDialTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 16<<20, getTestLoad())
	if err := f.generator.WaitForProbeReply(t.Context(), testVMName); err == nil {
		t.Error("WaitForProbeReply succeeded before StartProbes")
	}
	f.setOutputFilter(func(packet []byte, _ bool) bool {
		packet = bytes.Clone(packet)
		time.AfterFunc(2*dialTimeout, func() { _, _ = f.tun.Write(packet) })
		return false
	})
	requireNoError(t, f.generator.StartProbes(t.Context(), testVMName))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireNoError(t, f.generator.WaitForProbeReply(ctx, testVMName))
}
