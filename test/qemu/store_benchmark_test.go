//go:build cluster

package qemu

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/qemu/keyvalue"
	"evac/test/sandboxtest"
)

const (
	storeLinkBytesPerSecond = 25 * gigabit
	// storeHeapFraction is the part of the guest's memory that the store's heap takes.
	storeHeapFraction = 0.75
	// warmupTime lets a guest under plain QEMU translate the code of its request path.
	warmupTime = time.Second
	evacSystem = "evac"
)

// parsePlainSettings reads options that are joined by "+", such as "multifd=8+tls".
func parsePlainSettings(b *testing.B, system string) plainSettings {
	settings, downtime := plainSettings{parameters: `"max-bandwidth": 100000000000, ` + fastAnnouncements}, "30"
	for option := range strings.SplitSeq(system, "+") {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "precopy":
		case "downtime":
			downtime = value
		case "multifd":
			settings.capabilities += " multifd"
			settings.parameters += `, "multifd-channels": ` + value
		case "zerocopy":
			settings.capabilities += " zero-copy-send"
		case "zstd":
			settings.parameters += `, "multifd-compression": "zstd"`
		case "tls":
			settings.parameters += `, "tls-creds": "tls-client"`
		case "postcopy":
			passCount, err := strconv.Atoi(value)
			requireNoError(b, err)
			settings.capabilities, settings.postcopySyncCount = postcopyCapabilities, passCount+1
		default:
			b.Fatalf("system %q has the unknown option %q", system, option)
		}
	}
	settings.parameters += `, "downtime-limit": ` + downtime
	return settings
}

func getNumberVariable(b *testing.B, name string, defaultValue int) int {
	value, err := strconv.Atoi(cmp.Or(os.Getenv(name), strconv.Itoa(defaultValue)))
	requireNoError(b, expect(err == nil, "%s: %v", name, err))
	return value
}

// BenchmarkStore moves a guest with a key-value store over 25 Gbit/s, with each system in turn, and prints one line
// per migration. scripts/benchmark-qemu-stores documents its variables.
func BenchmarkStore(b *testing.B) {
	// A Go heap is twice its live data.
	for store, liveFraction := range map[string]float64{"redis": 1, "go": 0.5} {
		b.Run(store, func(b *testing.B) {
			if sandboxtest.IsInSandbox() {
				compareSystems(b, store, liveFraction)
			} else {
				fmt.Print(sandboxtest.RunBenchmark(b))
			}
		})
	}
}

func compareSystems(b *testing.B, store string, liveFraction float64) {
	systems := strings.Fields(cmp.Or(os.Getenv("EVAC_STORE_SYSTEMS"), "multifd=8+zerocopy multifd=32+zstd evac"))
	copyAge := time.Duration(getNumberVariable(b, "EVAC_STORE_AGE_SECONDS", 60)) * time.Second
	shape := guestShape{
		memoryMiB: getNumberVariable(b, "EVAC_STORE_MEMORY_MIB", 4096), cpuCount: keyvalue.ShardCount,
		// Under emulation the kernel would otherwise read the time from the HPET, which takes the lock of all devices.
		linkBytesPerSecond: storeLinkBytesPerSecond, kernelParameters: "tsc=reliable guest_store=" + store,
	}
	keyCount := uint32(float64(shape.memoryMiB<<20) * storeHeapFraction * liveFraction / 2048 / keyvalue.ShardCount)
	f, vm := startStoreCluster(b, shape)
	plain := startPlainGuest(b, f.testbed, shape)
	evacLoad, plainLoad := connectStore(b, vm.Address, keyCount), connectStore(b, plainGuestAddress, keyCount)
	var fills errgroup.Group
	fills.Go(evacLoad.fillStore)
	fills.Go(plainLoad.fillStore)
	requireNoError(b, fills.Wait())
	evacLoad.startLoad()
	plainLoad.startLoad()
	for range getNumberVariable(b, "EVAC_STORE_RUN_COUNT", 3) {
		for _, system := range systems {
			if system == evacSystem {
				time.Sleep(time.Until(evacLoad.startTime.Add(copyAge)))
				measureStoreMigration(b, store+" "+system, prepareEvacMigration(b, f, vm.Spec.Name), evacLoad)
			} else {
				measureStoreMigration(b, store+" "+system, plain.prepareMigration(parsePlainSettings(b, system)), plainLoad)
			}
		}
	}
}

func startStoreCluster(b *testing.B, shape guestShape) (*fixture, *evacv1.VM) {
	var hosts []scenario.Host
	for _, name := range []string{apiHost, sourceHost, "a-2", "b-1"} {
		hosts = append(hosts, scenario.Host{Name: name, Zone: name[:1], MemoryBytes: 4 * int64(shape.memoryMiB) << 20, DiskBytes: 1 << 40, LinkBytesPerSecond: shape.linkBytesPerSecond})
	}
	f := startHosts(b, testbed.ClusterConfig{Standby: true}, hosts)
	return f, f.createGuest("guest", "guest_disk=none "+shape.kernelParameters, "--memory", fmt.Sprint(shape.memoryMiB, "MiB"), "--option", fmt.Sprint("cpus=", shape.cpuCount))
}

// prepareEvacMigration aims at the standby holder, as an evacuation does. The target's start is part of evac's time.
func prepareEvacMigration(b *testing.B, f *fixture, name string) subject {
	vm := f.waitForVM(name, "has a standby holder", func(vm *evacv1.VM) bool { return vm.StandbyHolder != "" })
	return subject{
		getSentBytes: func() int64 { return getSentBytes(b, f.testbed, vm.Host) },
		migrate: func() (time.Duration, bool) {
			response, err := f.api.MigrateVM(b.Context(), &evacv1.MigrateVMRequest{Name: name, TargetHost: vm.StandbyHolder})
			requireNoError(b, err)
			return response.Pause.AsDuration(), true
		},
	}
}

func measureStoreMigration(b *testing.B, label string, s subject, load *storeLoad) {
	time.Sleep(warmupTime)
	load.takeStatistics()
	time.Sleep(settleTime)
	idle, sentBytes, start := load.takeStatistics(), s.getSentBytes(), time.Now()
	pause, isFinished := s.migrate()
	duration, sentBytes := time.Since(start), s.getSentBytes()-sentBytes
	time.Sleep(settleTime)
	// A connection that is still stalled reports its gap when it stops.
	requireNoError(b, load.stop())
	moving, verificationStart := load.takeStatistics(), time.Now()
	load.verifyStore()
	loadAverages, err := os.ReadFile("/proc/loadavg")
	requireNoError(b, err)
	fmt.Printf("%-30s finished=%t total-s=%.3f gap-ms=%d pause-ms=%d wire-MiB=%d requests/s=%.0f idle-gap-ms=%d idle-requests/s=%.0f age-s=%.0f verification-s=%.0f load-average=%s\n",
		label, isFinished, duration.Seconds(), moving.gap.Milliseconds(), pause.Milliseconds(), sentBytes>>20, float64(moving.requestCount)/verificationStart.Sub(start).Seconds(),
		idle.gap.Milliseconds(), float64(idle.requestCount)/settleTime.Seconds(), start.Sub(load.startTime).Seconds(), time.Since(verificationStart).Seconds(), strings.Fields(string(loadAverages))[0])
	if s.finish != nil {
		s.finish()
	}
	load.startLoad()
}
