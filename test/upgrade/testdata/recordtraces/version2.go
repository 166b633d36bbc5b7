package main

import (
	"net/netip"
	"reflect"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

const traceCount = 120

// isDeclared reports whether version 2 declares every constant in command.
func isDeclared(machine multiraft.Machine, command any) bool {
	_, err := machine.GetRequiredVersion(wire.Encode(command))
	return err == nil
}

func generateCommand[C any](machine multiraft.Machine) C {
	for {
		command := generateValue[C]()
		reflect.ValueOf(&command).Elem().FieldByName("Operation").SetUint(random.Uint64N(256))
		if isDeclared(machine, command) {
			return command
		}
	}
}

func generateVMCommand(state *multiraft.State) any {
	record, _ := vmrecord.Type.DecodeState(state)
	c := generateCommand[vmrecord.Command](vmrecord.Type.GetMachine())
	if isCurrent() {
		c.Epoch, c.Revision, c.MigrationEpoch, c.ImportID = record.Epoch, record.Revision, record.LastEpoch+1, 1
		if c.Spec != nil {
			c.Spec.Name, c.Spec.Driver = record.Spec.Name, record.Spec.Driver
		}
	}
	if record.Migration != nil && isCurrent() {
		c.MigrationEpoch, c.Owner = record.Migration.Epoch, record.Migration.Target
	}
	progress := chooseValue(vmrecord.Assign(c.Epoch, c.Owner, c.FenceAge), vmrecord.Boot(c.Epoch, c.BootID),
		vmrecord.BeginMigration(c.Epoch, c.MigrationEpoch, c.Owner), vmrecord.CommitMigration(c.MigrationEpoch, c.Owner, c.Postcopy))
	if c.BootID = chooseValue(c.BootID, record.BootID, record.BootID); random.IntN(3) == 0 {
		progress.Time = c.Time
		return progress
	}
	return c
}

func generateDiskCommand(state *multiraft.State) any {
	record, _ := diskrecord.Type.DecodeState(state)
	for {
		c := generateCommand[diskrecord.Command](diskrecord.Type.GetMachine())
		if isCurrent() {
			c.Expected, c.Epoch, c.AttachCount = record.GetVersion(), record.Epoch+ids.Epoch(random.IntN(2)), chooseValue(0, record.AttachCount)
			c.SizeBytes, c.Hosts = record.SizeBytes+c.SizeBytes<<20, slices.Insert(c.Hosts, 0, chooseValue(record.ListHosts()...))[random.IntN(2):]
		}
		if c.Operation != diskrecord.MarkDeleted().Operation || random.IntN(8) == 0 {
			return c
		}
	}
}

func generateAddressCommand(state *multiraft.State) any {
	record, _ := addressrecord.Type.DecodeState(state)
	c := generateCommand[addressrecord.Command](addressrecord.Type.GetMachine())
	if isCurrent() {
		c.Epoch, c.Revision = record.Epoch+ids.Epoch(random.IntN(2)), record.Revision
	}
	return c
}

// generateCatalogCommand sets the time and one operation.
func generateCatalogCommand(*multiraft.State) any {
	for {
		drawn := generateValue[catalog.Command]()
		c := catalog.Command{Time: drawn.Time}
		index := random.IntN(reflect.TypeOf(c).NumField() - 2)
		operation := reflect.ValueOf(&c).Elem().Field(index)
		if operation.Set(reflect.ValueOf(drawn).Field(index)); operation.IsZero() || c.PublishBatch != nil {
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
}
