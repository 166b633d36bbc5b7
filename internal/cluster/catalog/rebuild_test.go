package catalog

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

var testNetwork = netip.MustParsePrefix("10.0.0.0/24")

func newRegistration(vm ids.VMID, name string) command {
	return command{Register: &registerCommand{Network: testNetwork, Summary: Summary{Record: vmrecord.Record{ID: vm, Spec: vmrecord.Spec{Name: name}}}}}
}

func TestNewGenerationAllocatesAndResolvesNothingUntilRebuilt(t *testing.T) {
	state := newTestShard().Fork(1)
	for name, request := range map[string]command{
		"register": newRegistration(1, "db"),
		"claim":    {ClaimAddress: &claimCommand{VM: 1, Network: testNetwork}},
		"abandon":  {SetState: &stateCommand{Key: entryKey{VM: 1}, State: EntryAbandoned}},
	} {
		if _, err := (Machine{}).Apply(state, encodeCommand(request)); !errors.Is(err, ErrRebuilding) {
			t.Errorf("%s returned %v, expected ErrRebuilding", name, err)
		}
	}
	if _, err := (Machine{}).Query(state, wire.Encode(query{Name: "db"})); !errors.Is(err, ErrRebuilding) {
		t.Errorf("a lookup returned %v, expected ErrRebuilding", err)
	}
	// A shard that version 1 has recovered still replays its log.
	for _, data := range [][]byte{wire.Encode(newRegistration(2, "lobby")), encodeCommand(command{FinishRebuild: &finishCommand{}}), encodeCommand(newRegistration(1, "db"))} {
		_, err := Machine{}.Apply(state, data)
		requireNoError(t, err)
	}
}

// Three VMs have one name and one address. The survivor's entry, of version 1, names the oldest.
func TestRebuildGivesNameAndAddressToLatestVMInAnyOrder(t *testing.T) {
	const name, latestVM = "db", 3
	for seed := range uint64(20) {
		shard := newTestShard()
		_, err := Machine{}.Apply(shard.State, wire.Encode(newRegistration(1, name)))
		requireNoError(t, err)
		address := GetShard(name).getAddress(testNetwork, 0)
		var items []inventoryItem
		for vm := ids.VMID(1); vm <= latestVM; vm++ {
			record := vmrecord.NewRecord(vm, vmrecord.Spec{Name: name}, address, vmrecord.Owner{}, time.Unix(int64(vm), 0))
			items = append(items, inventoryItem{Summary: Summary{Record: record}, HasReplica: true})
		}
		adoptions := planAdoptions(GetShard(name), items)
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * len(adoptions)) {
			requireNoError(t, shard.adoptVM(adoptions[index%len(adoptions)]))
		}
		for vm := ids.VMID(1); vm < latestVM; vm++ {
			entry, err := shard.getEntryByID(vm)
			requireNoError(t, errors.Join(err, vmrecord.ValidateName("name", entry.Record.Spec.Name)))
			if entry.Record.ID != vm || entry.State != EntryActive {
				t.Errorf("seed %d: VM %d has entry %+v, expected an active one of its own", seed, vm, entry)
			}
			if _, err := shard.claimAddress(claimCommand{VM: vm, Address: address}); !errors.Is(err, ErrAddressTaken) {
				t.Errorf("seed %d: the claim of VM %d returned %v, expected ErrAddressTaken", seed, vm, err)
			}
			requireNoError(t, shard.removeEntry(entryKey{Name: name, VM: vm}))
		}
		if entry, _ := shard.getEntry(name); entry.Record.ID != latestVM || len(shard.listClaimedAddresses(latestVM)) != 1 {
			t.Errorf("seed %d: VM %d has the name, expected VM %d with its address", seed, entry.Record.ID, latestVM)
		}
	}
}

func TestRepeatedRegistrationDoesNotRestoreRemovedVM(t *testing.T) {
	shard := newTestShard()
	requireNoError(t, shard.removeEntry(entryKey{Name: "db", VM: 1}))
	if _, err := shard.registerEntry(*newRegistration(1, "db").Register); !errors.Is(err, ErrRemoved) {
		t.Errorf("the registration returned %v, expected ErrRemoved", err)
	}
}
