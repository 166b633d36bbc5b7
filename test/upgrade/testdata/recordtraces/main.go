// Command recordtraces prints seeded random commands for each state machine, with their effects. It is
// built inside the source tree of the release that it records; see ../record-version1.
package main

import (
	"bytes"
	"compress/flate"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"time"

	"evac/internal/catalog"
	"evac/internal/ids"
	"evac/internal/multiraft"
	"evac/internal/ownership/addressrecord"
	"evac/internal/ownership/diskrecord"
	"evac/internal/ownership/vmrecord"
	"evac/internal/wire"
)

const traceCount, stepCount = 30, 60

var random = rand.New(rand.NewPCG(1, 1))

func chooseValue[T any](values ...T) T { return values[random.IntN(len(values))] }

// generateValue draws from small domains, so that commands often match the state.
func generateValue[T any]() (value T) {
	fillValue(reflect.ValueOf(&value).Elem())
	return value
}

func fillValue(value reflect.Value) {
	switch target := value.Addr().Interface().(type) {
	case *time.Time:
		*target = time.Unix(1_800_000_000+random.Int64N(4)*40, random.Int64N(2)*123456789)
		return
	case *netip.Addr:
		*target = netip.AddrFrom4([4]byte{10, 200, 0, byte(16 + random.IntN(48))})
		return
	case *vmrecord.Cause:
		*target = chooseValue("", vmrecord.CauseHostFailure, vmrecord.CauseGuestExit, vmrecord.CauseStartFailure, vmrecord.CauseMissedDeadline)
		return
	case *vmrecord.EventType:
		*target = chooseValue(vmrecord.EventTypes...)
		return
	case *vmrecord.Intent:
		*target = chooseValue[vmrecord.Intent](0, 0, 0, 1, 1, 1, 2)
		return
	}
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case kind == reflect.String:
		value.SetString(chooseValue("a", "b", "c"))
	case value.CanInt():
		value.SetInt(random.Int64N(4))
	case value.CanUint():
		value.SetUint(random.Uint64N(6))
	case kind == reflect.Map:
		value.Set(reflect.ValueOf(chooseValue(nil, map[string]string{"Name": generateValue[string]()})))
	case kind == reflect.Pointer && random.IntN(3) > 0:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case kind == reflect.Slice:
		for index := range chooseValue(0, 1, 1, 2) {
			value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
			fillValue(value.Index(index))
		}
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			if field.CanSet() {
				fillValue(field)
			}
		}
	}
}

func isCurrent() bool { return random.IntN(8) > 0 }

func generateVMCommand(state *multiraft.State) any {
	record, _ := vmrecord.Type.DecodeState(state)
	c, spec := generateValue[vmrecord.Command](), generateValue[vmrecord.Spec]()
	if isCurrent() {
		c.Epoch, c.Revision, c.MigrationEpoch = record.Epoch, record.Revision, record.LastEpoch+1
		spec.Name, spec.MemoryBytes, spec.DiskBytes = record.Spec.Name, record.Spec.MemoryBytes, record.Spec.DiskBytes
		spec.Driver, spec.DriverOptions = record.Spec.Driver, record.Spec.DriverOptions
	}
	if record.Migration != nil && isCurrent() {
		c.MigrationEpoch, c.Owner = record.Migration.Epoch, record.Migration.Target
	}
	progress := []vmrecord.Command{
		vmrecord.Assign(c.Epoch, c.Owner, c.FenceAge), vmrecord.Boot(c.Epoch, c.BootID), vmrecord.BeginMigration(c.Epoch, c.MigrationEpoch, c.Owner),
		vmrecord.CommitMigration(c.MigrationEpoch, c.Owner, c.Postcopy), vmrecord.FinishPostcopy(c.Epoch),
	}
	command := chooseValue(append(slices.Repeat(progress, 3),
		vmrecord.Decline(c.Epoch), vmrecord.Release(c.Epoch, c.Cause, c.Message), vmrecord.Evict(c.Epoch, c.Cause),
		vmrecord.AbortMigration(c.Epoch, c.MigrationEpoch, c.Message), vmrecord.ReportWait(c.Epoch, c.EventType, c.Message),
		vmrecord.SetIntent(c.Revision, c.Intent), vmrecord.UpdateSpec(c.Revision, spec), vmrecord.SetStandbyHolder(c.Epoch, c.Owner.Host),
		vmrecord.ReportRecovery(c.MigrationEpoch), vmrecord.ClaimDisk(c.Epoch))...)
	command.Time = c.Time
	return command
}

func generateDiskCommand(state *multiraft.State) any {
	record, _ := diskrecord.Type.DecodeState(state)
	c, member := generateValue[diskrecord.Command](), chooseValue(record.ListHosts()...)
	if isCurrent() {
		c.Expected, c.Epoch, c.AttachCount = record.GetVersion(), record.Epoch+ids.Epoch(random.IntN(2)), chooseValue(0, record.AttachCount)
	}
	if random.IntN(2*stepCount) == 0 {
		return diskrecord.MarkDeleted()
	}
	return chooseValue(diskrecord.Attach(c.Owner, c.Epoch, c.AttachID, c.AttachCount), diskrecord.AddReplicas(c.Expected, c.Hosts...),
		diskrecord.RemoveReplicas(c.Expected, c.Acknowledged, c.Hosts...), diskrecord.MoveRebuild(c.Expected, member, c.Owner),
		diskrecord.PromoteReplica(c.Expected, member), diskrecord.ClearFormerHosts(c.Expected), diskrecord.SetLost(c.Expected, c.Lost))
}

func generateAddressCommand(state *multiraft.State) any {
	record, _ := addressrecord.Type.DecodeState(state)
	c := generateValue[addressrecord.Command]()
	if isCurrent() {
		c.Epoch, c.Revision = record.Epoch+ids.Epoch(random.IntN(2)), record.Revision
	}
	return chooseValue(addressrecord.SetOwner(c.Owner, c.Epoch), addressrecord.Suspend(c.Revision), addressrecord.Resume(c.Revision))
}

// fields has the encoding of a struct that package catalog does not export.
type fields = map[string]any

var repeatedEvent = generateValue[catalog.Event]()

func generateSummary() catalog.Summary {
	summary := generateValue[catalog.Summary]()
	summary.Record.Spec.Name = []string{"a", "b", "c", "d"}[summary.Record.ID%4]
	return summary
}

func generateCatalogCommand(*multiraft.State) any {
	summary := generateSummary()
	key := fields{"Name": summary.Record.Spec.Name, "VM": summary.Record.ID}
	var batch bytes.Buffer
	compressor, _ := flate.NewWriter(&batch, flate.NoCompression)
	compressor.Write(wire.Encode([]catalog.Summary{summary, generateSummary()}))
	compressor.Close()
	return chooseValue(
		fields{"Register": fields{"Summary": summary, "Network": netip.MustParsePrefix("10.200.0.0/26")}},
		fields{"SetState": fields{"Key": key, "State": chooseValue(catalog.EntryActive, catalog.EntryAbandoned)}},
		fields{"Publish": summary}, fields{"PublishBatch": batch.Bytes()},
		fields{"HostEvent": chooseValue(repeatedEvent, generateValue[catalog.Event]())},
		chooseValue(fields{"Remove": key}, fields{"DeliveryCursor": random.IntN(12)}))
}

// recordTrace returns the array encoding of type trace in ../../replay_test.go.
func recordTrace(kind ids.GroupKind, machine multiraft.Machine, record any, generateCommand func(*multiraft.State) any) []any {
	initial := map[string][]byte{}
	if record != nil {
		initial["record"] = wire.Encode(record)
	}
	values := maps.Clone(initial)
	var steps []any
	for range stepCount {
		state, changes := multiraft.NewState(values), map[string][]byte{}
		command := wire.Encode(generateCommand(state))
		_, err := machine.Apply(state, command)
		if err == nil {
			for key := range values {
				if state.Get(key) == nil {
					changes[key] = nil
					delete(values, key)
				}
			}
			state.Scan("", func(key string, value []byte) bool {
				if !bytes.Equal(value, values[key]) {
					changes[key], values[key] = value, value
				}
				return true
			})
		}
		steps = append(steps, []any{command, err != nil, changes})
	}
	return []any{kind, initial, steps}
}

func main() {
	var traces []any
	for range traceCount {
		vm := generateValue[vmrecord.Record]()
		traces = append(traces,
			recordTrace(ids.KindVM, vmrecord.Type.GetMachine(), vmrecord.NewRecord(vm.ID, vm.Spec, vm.Address, vm.Owner, vm.CreateTime), generateVMCommand),
			recordTrace(ids.KindDisk, diskrecord.Type.GetMachine(), diskrecord.NewRecord(1<<30, []ids.HostID{1, 2, 3}), generateDiskCommand),
			recordTrace(ids.KindAddress, addressrecord.Type.GetMachine(), generateValue[addressrecord.Record](), generateAddressCommand),
			recordTrace(ids.KindCatalog, catalog.Machine{}, nil, generateCatalogCommand))
	}
	if _, err := os.Stdout.Write(wire.Encode(traces)); err != nil {
		panic(err)
	}
}
