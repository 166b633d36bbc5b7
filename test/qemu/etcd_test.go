//go:build cluster

package qemu

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
	"evac/test/sandboxtest"
)

const etcdWaveCount = 4

var etcdZones = []string{"a", "b", "c"}

// callEtcd uses etcd's JSON gateway.
func callEtcd(address, method string, timeout time.Duration, request, reply any) error {
	body, _ := json.Marshal(request)
	response, err := (&http.Client{Timeout: timeout}).Post("http://"+address+":2379/v3/"+method, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return cmp.Or(expect(response.StatusCode == http.StatusOK, "status %s", response.Status), json.NewDecoder(response.Body).Decode(reply))
}

// etcdLog holds the acknowledged writes of all clients.
type etcdLog struct {
	mu         sync.Mutex
	keys       []string
	lastTime   time.Time
	longestGap time.Duration
	// failureCount counts the writes that failed or took over a second.
	failureCount int
}

func (l *etcdLog) writeKeys(t testing.TB, address string) {
	for index := 0; t.Context().Err() == nil; index++ {
		key := fmt.Sprint("key/", address, "/", index)
		err := callEtcd(address, "kv/put", time.Second, map[string][]byte{"key": []byte(key)}, &struct{}{})
		l.mu.Lock()
		if err == nil {
			if gap := time.Since(l.lastTime); gap > 300*time.Millisecond {
				t.Logf("no commit for %v until %s", gap, time.Now().UTC().Format(time.StampMilli))
			}
			l.keys, l.longestGap, l.lastTime = append(l.keys, key), max(l.longestGap, time.Since(l.lastTime)), time.Now()
		} else {
			l.failureCount++
		}
		l.mu.Unlock()
		time.Sleep(20 * time.Millisecond)
	}
}

// takeLongestGap waits for further commits, and returns the longest time without one since its last call.
func (l *etcdLog) takeLongestGap(t testing.TB) (gap time.Duration, failureCount int) {
	expectedCount := len(l.listKeys()) + 50
	waitUntil(t, "etcd commits", func() error { return expect(len(l.listKeys()) > expectedCount, "it does not") })
	l.mu.Lock()
	defer l.mu.Unlock()
	gap, failureCount, l.longestGap, l.failureCount = l.longestGap, l.failureCount, 0, 0
	return gap, failureCount
}

func (l *etcdLog) listKeys() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.keys
}

func newEtcdHosts(generation int) (hosts []scenario.Host) {
	for _, zone := range etcdZones {
		hosts = append(hosts, scenario.Host{Name: fmt.Sprint(zone, "-", generation), Zone: zone, MemoryBytes: 4 << 30, DiskBytes: 8 << 30, LinkBytesPerSecond: gigabit})
	}
	return hosts
}

// The members find each other by DNS, and admit each other by label. Each wave replaces the hosts of all three.
func TestEtcdCommitsThroughWavesAndZoneLoss(t *testing.T) {
	if os.Getenv("EVAC_TEST_ETCD") == "" {
		t.Skip("needs EVAC_TEST_ETCD=1 and scripts/build-etcd-guest")
	}
	sandboxtest.RunTest(t, func() {
		hosts := slices.Concat(newEtcdHosts(0), newEtcdHosts(1))
		f := startHosts(t, testbed.ClusterConfig{Standby: false}, hosts)
		names, log := []string{"etcd-0", "etcd-1", "etcd-2"}, &etcdLog{lastTime: time.Now()}
		var vms []*evacv1.VM
		for _, name := range names {
			f.runEvac(0, "vm", "create", name, "--driver", "qemu", "--memory", "384MiB", "--disk", "512MiB", "--label", "app=etcd", "--anti-affinity", "etcd",
				"--ingress", "tcp/2380 from app=etcd", "--ingress", "tcp/2379", "--option", "kernel=vmlinuz", "--option", "initramfs=initramfs-etcd",
				"--option", fmt.Sprint("append=console=ttyS0 quiet guest_dns=", dnsAddress))
			vms = append(vms, f.waitForVM(name, "runs", isRunning))
		}
		for _, vm := range vms {
			waitUntil(t, vm.Spec.Name+" commits", func() error {
				return callEtcd(vm.Address, "kv/put", time.Second, map[string][]byte{"key": {1}}, &struct{}{})
			})
			go log.writeKeys(t, vm.Address)
		}
		log.takeLongestGap(t)
		time.Sleep(10 * time.Second)
		quietGap, _ := log.takeLongestGap(t)
		t.Logf("quiet: at most %v between commits", quietGap)
		removeHosts := func(isRemoved func(scenario.Host) bool) {
			var removed []string
			for _, host := range hosts {
				if isRemoved(host) {
					removed = append(removed, host.Name)
				}
			}
			hosts = slices.DeleteFunc(hosts, isRemoved)
			f.api = f.cluster.GetClient(hosts[0].Name)
			requireNoError(t, f.testbed.Crash(removed...))
		}
		for wave := range etcdWaveCount {
			for _, vm := range vms {
				_, err := f.api.RevokeHost(t.Context(), &evacv1.RevokeHostRequest{Name: vm.Host, Notice: durationpb.New(2 * time.Minute)})
				requireNoError(t, err)
			}
			added := newEtcdHosts(2 + wave)
			requireNoError(t, f.cluster.AddHosts(t.Context(), added, []string{hosts[0].Name, hosts[1].Name}))
			hosts = append(hosts, added...)
			for _, vm := range vms {
				waitUntil(t, vm.Host+" is released", func() error { return expect(f.getHost(vm.Host).GetHost().GetReleased(), "it is not") })
			}
			removeHosts(func(host scenario.Host) bool {
				return slices.ContainsFunc(vms, func(vm *evacv1.VM) bool { return vm.Host == host.Name })
			})
			zones := map[byte]bool{}
			for index, name := range names {
				bootID := vms[index].BootId
				if vms[index] = f.waitForVM(name, "runs", isRunning); vms[index].BootId != bootID {
					t.Fatalf("VM %s has restarted", name)
				}
				zones[vms[index].Host[0]] = true
			}
			gap, failureCount := log.takeLongestGap(t)
			if t.Logf("wave %d: at most %v between commits, %d failed writes", wave, gap, failureCount); gap > time.Second || len(zones) != len(names) {
				t.Errorf("expected at most etcd's election timeout of 1 s, and three zones; there are %d", len(zones))
			}
		}

		waitUntil(t, "the cluster is at full strength", func() error {
			status, err := f.api.GetStatus(t.Context(), &evacv1.GetStatusRequest{})
			return cmp.Or(err, expect(len(status.GetDegradedDisks())+len(status.GetDegradedGroups())+int(status.GetDegradedCatalogShardCount()) == 0, "it is %v", status))
		})
		leaderIndex := slices.IndexFunc(vms, func(vm *evacv1.VM) bool {
			var status struct {
				Header struct {
					MemberID string `json:"member_id"`
				}
				Leader string
			}
			requireNoError(t, callEtcd(vm.Address, "maintenance/status", waitTimeout, struct{}{}, &status))
			return status.Leader == status.Header.MemberID
		})
		log.takeLongestGap(t)
		removeHosts(func(host scenario.Host) bool { return host.Zone == vms[leaderIndex].Host[:1] })
		f.waitUntilRestarted(vms[leaderIndex])
		gap, _ := log.takeLongestGap(t)
		if t.Logf("loss of the leader's zone: %v between commits", gap); gap > 3*time.Second {
			t.Error("expected at most 3 s")
		}

		expected := log.listKeys()
		var stored struct{ KVs []struct{ Key []byte } }
		waitUntil(t, "the restarted member serves reads", func() error {
			return callEtcd(vms[leaderIndex].Address, "kv/range", 10*time.Second, map[string][]byte{"key": []byte("key/"), "range_end": []byte("key0")}, &stored)
		})
		isStored := map[string]bool{}
		for _, pair := range stored.KVs {
			isStored[string(pair.Key)] = true
		}
		if index := slices.IndexFunc(expected, func(key string) bool { return !isStored[key] }); index >= 0 {
			t.Fatalf("the acknowledged key %s is missing", expected[index])
		}
		t.Logf("all %d acknowledged keys are stored", len(expected))
	})
}
