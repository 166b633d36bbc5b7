// Command recordtraces prints seeded random commands for each state machine, with their effects. It is
// built inside the source tree of the release that it records, with the file of that version; see ../record-version1.
package main

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"time"

	"evac/internal/catalog"
	"evac/internal/ids"
	"evac/internal/multiraft"
	"evac/internal/ownership/addressrecord"
	"evac/internal/ownership/diskrecord"
	"evac/internal/ownership/vmrecord"
	"evac/internal/wire"
)

const stepCount = 60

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
	case value.Type() == reflect.TypeFor[map[string]string]():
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
