package main

import (
	"maps"
	"net/netip"
	"reflect"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// This file replaces the generators of version2.go for VMs, disks and the catalog, whose commands of version 4 are almost
// always rejected if their arguments are independent of the state.

const maxAttemptCount = 40

// findEffectiveCommand usually draws until a command changes state, and otherwise returns the first one.
func findEffectiveCommand(machine multiraft.Machine, state *multiraft.State, drawCommand func() any) any {
	listValues := func(s *multiraft.State) map[string][]byte {
		return maps.Collect(func(yield func(string, []byte) bool) { s.Scan("", yield) })
	}
	first := drawCommand()
	if !isCurrent() {
		return first
	}
	for range maxAttemptCount {
		command, fork := drawCommand(), state.Fork(0)
		if _, err := machine.Apply(fork, wire.Encode(command)); err == nil && !reflect.DeepEqual(listValues(fork), listValues(state)) {
			return command
		}
	}
	return first
}

func generateVersion4VMCommand(state *multiraft.State) any {
	operation := generateVMCommand(state).(vmrecord.Command).Operation
	return findEffectiveCommand(vmrecord.Type.GetMachine(), state, func() any {
		c := generateVMCommand(state).(vmrecord.Command)
		c.Operation = operation
		return c
	})
}

func generateVersion4DiskCommand(state *multiraft.State) any {
	record, _ := diskrecord.Type.DecodeState(state)
	operation := generateCommand[diskrecord.Command](diskrecord.Type.GetMachine()).Operation
	if operation == diskrecord.MarkDeleted().Operation && isCurrent() {
		return generateVersion4DiskCommand(state)
	}
	drawStamp := func() diskrecord.Stamp {
		return chooseValue(record.Log.Start, record.Log.CommitLimit, record.Log.Writer.GetStampAfter(record.Log.Start), generateValue[diskrecord.Stamp]())
	}
	return findEffectiveCommand(diskrecord.Type.GetMachine(), state, func() any {
		c := generateValue[diskrecord.Command]()
		c.Operation, c.Log.Committed, c.Log.Members = operation, drawStamp(), nil
		if isCurrent() {
			c.Expected, c.Epoch, c.AttachCount = record.GetVersion(), record.Epoch+ids.Epoch(random.IntN(2)), chooseValue(0, record.AttachCount)
		}
		for _, host := range record.ListHosts() {
			if isCurrent() {
				c.Log.Members = append(c.Log.Members, diskrecord.Member{Host: host, Incarnation: chooseValue[ids.Incarnation](1, 1, 2)})
			}
		}
		for index := range c.Log.Answers {
			c.Log.Answers[index].Head = drawStamp()
		}
		return c
	})
}

func generateVersion4CatalogCommand(state *multiraft.State) any {
	const otherFieldCount = 3
	index := random.IntN(reflect.TypeFor[catalog.Command]().NumField() - otherFieldCount)
	if reflect.TypeFor[catalog.Command]().Field(index).Name == "PublishBatch" {
		return generateVersion4CatalogCommand(state)
	}
	return findEffectiveCommand(catalog.Machine{}, state, func() any {
		for {
			drawn := generateValue[catalog.Command]()
			c := catalog.Command{Time: drawn.Time, EventSubject: drawn.EventSubject}
			operation := reflect.ValueOf(&c).Elem().Field(index)
			if operation.Set(reflect.ValueOf(drawn).Field(index)); operation.IsZero() {
				continue
			}
			for _, network := range []reflect.Value{reflect.ValueOf(c.Register), reflect.ValueOf(c.ClaimAddress)} {
				if !network.IsNil() {
					network.Elem().FieldByName("Network").Set(reflect.ValueOf(netip.MustParsePrefix("10.200.0.0/26")))
				}
			}
			if isDeclared(catalog.Machine{}, c) {
				return c
			}
		}
	})
}
