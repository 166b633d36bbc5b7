package multiraft

import (
	"errors"
	"fmt"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/format/wire"
)

// A counter in two schemas. The next version adds an operation, a command field and a record field.
const nextVersion = version.V2 + 1

const counterAdd, counterDouble = 1, 2

type (
	oldOperation uint8
	newOperation uint8
)

func (o oldOperation) GetVersion() version.Number {
	return map[oldOperation]version.Number{counterAdd: version.V2}[o]
}

func (o newOperation) GetVersion() version.Number {
	return map[newOperation]version.Number{counterAdd: version.V2, counterDouble: nextVersion}[o]
}

type oldRecord struct {
	Value int `cbor:"1,keyasint"`
}

type newRecord struct {
	RenamedValue int    `cbor:"1,keyasint"`
	Label        string `cbor:"2,keyasint,omitempty" since:"3"`
}

type oldCommand struct {
	Operation oldOperation `cbor:"1,keyasint"`
	Expected  int          `cbor:"2,keyasint"`
}

type newCommand struct {
	Operation newOperation `cbor:"1,keyasint"`
	Expected  int          `cbor:"2,keyasint"`
	Label     string       `cbor:"3,keyasint,omitempty" since:"3"`
}

var oldCounter = RecordType[oldRecord, oldCommand]{Kind: ids.KindVM, Apply: func(record *oldRecord, command oldCommand) error {
	if record.Value != command.Expected {
		return errMismatch
	}
	record.Value++
	return nil
}}

var newCounter = RecordType[newRecord, newCommand]{Kind: ids.KindVM, Apply: func(record *newRecord, command newCommand) error {
	switch {
	case record.RenamedValue != command.Expected:
		return errMismatch
	case command.Operation == counterDouble:
		record.RenamedValue *= 2
	default:
		record.RenamedValue++
	}
	record.Label += command.Label
	return nil
}}

// installRelease restarts a host with the schema of maxVersion, at cluster version 2.
func (c *testCluster) installRelease(index int, maxVersion version.Number) {
	c.crashHost(index)
	h := c.hosts[index]
	if h.machine = oldCounter.GetMachine(); maxVersion == nextVersion {
		h.machine = newCounter.GetMachine()
	}
	h.versions = version.NewTracker(version.Range{Min: version.V2, Max: maxVersion})
	h.versions.SetClusterVersion(version.V2)
	c.startHost(index)
}

func (c *testCluster) createOldCounter(value int) {
	for index := range c.hosts {
		c.installRelease(index, version.V2)
	}
	c.requireSuccess(oldCounter.Create(c.newContext(requestTimeout), c.getNode(0), testVM, c.getIDs(0, 1, 2), oldRecord{value}))
	c.waitUntilCounter(newRecord{RenamedValue: value}, 0, 1, 2)
}

func (c *testCluster) proposeToCounter(index int, command newCommand) error {
	_, err := newCounter.Propose(c.newContext(requestTimeout), c.getNode(index), testVM, command)
	if errors.Is(err, errMismatch) { // The command was applied twice. waitUntilCounter checks its effect.
		return nil
	}
	return err
}

func (c *testCluster) waitUntilCounter(expected newRecord, indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		c.waitUntil(requestTimeout, fmt.Sprintf("host %d is settled with %+v", index, expected), func() bool {
			record, info, _ := newCounter.GetLocal(c.getNode(index), testVM)
			return info.Settled && record == expected
		})
	}
}

func TestSchemasRunSideBySideDuringRollingUpgradeAndDowngrade(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createOldCounter(0)
		value := 0
		for _, step := range []struct {
			index      int
			maxVersion version.Number
		}{{0, nextVersion}, {1, nextVersion}, {1, version.V2}, {2, nextVersion}, {1, nextVersion}} {
			c.installRelease(step.index, step.maxVersion)
			for _, err := range []error{
				c.proposeToCounter(0, newCommand{Operation: counterDouble, Expected: value}),
				c.proposeToCounter(0, newCommand{Operation: counterAdd, Expected: value, Label: "early"}),
				newCounter.Create(c.newContext(requestTimeout), c.getNode(0), testVM+1, c.getIDs(0, 1, 2), newRecord{Label: "early"}),
			} {
				if !errors.Is(err, version.ErrNotEnabled) {
					c.t.Fatalf("a use of version 3 at version 2 returned %v, expected ErrNotEnabled", err)
				}
			}
			for index := range c.hosts {
				c.requireSuccess(c.proposeToCounter(index, newCommand{Operation: counterAdd, Expected: value}))
				value++
			}
			c.waitUntilCounter(newRecord{RenamedValue: value}, 0, 1, 2)
		}
		// The other hosts apply the command before they have learned of the new version.
		c.hosts[0].versions.SetClusterVersion(nextVersion)
		c.requireSuccess(c.proposeToCounter(0, newCommand{Operation: counterDouble, Expected: value, Label: "new"}))
		c.waitUntilCounter(newRecord{RenamedValue: 2 * value, Label: "new"}, 0, 1, 2)
	})
}

func TestOldReplicaHaltsAtUnknownEntryAndCatchesUpAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		command  newCommand
		expected newRecord
	}{
		"operation": {newCommand{Operation: counterDouble, Expected: 5}, newRecord{RenamedValue: 10}},
		"field":     {newCommand{Operation: counterAdd, Expected: 5, Label: "new"}, newRecord{RenamedValue: 6, Label: "new"}},
	} {
		// Host 0 is the first leader.
		for role, hosts := range map[string][3]int{"leader": {0, 1, 2}, "follower": {2, 0, 1}} {
			t.Run(name+"/"+role, func(t *testing.T) {
				runCluster(t, 3, 1, func(c *testCluster) {
					old, upgraded, expected := hosts[0], hosts[1:], test.expected
					c.createOldCounter(5)
					for _, index := range upgraded {
						c.installRelease(index, nextVersion)
						c.waitUntilCounter(newRecord{RenamedValue: 5}, index)
						c.hosts[index].versions.SetClusterVersion(nextVersion)
					}
					if role == "leader" && !c.getInfo(old).IsLeader {
						c.t.Fatal("the old replica is not the leader")
					}
					c.requireSuccess(c.proposeToCounter(upgraded[0], test.command))
					c.requireSuccess(c.proposeToCounter(upgraded[0], newCommand{Operation: counterAdd, Expected: expected.RenamedValue}))
					expected.RenamedValue++
					c.waitUntilCounter(expected, upgraded...)

					c.waitUntil(requestTimeout, "the old replica has halted", func() bool { return c.getNode(old).GetStats().HaltedCount == 1 })
					if record, info, _ := oldCounter.GetLocal(c.getNode(old), testVM); record.Value != 5 || info.Settled {
						c.t.Fatalf("the halted replica has value %d and Settled %t, expected 5 and false", record.Value, info.Settled)
					}
					ctx := c.newContext(requestTimeout)
					c.requireSuccess(oldCounter.Create(ctx, c.getNode(old), testVM+1, c.getIDs(old), oldRecord{}))
					_, err := oldCounter.Propose(ctx, c.getNode(old), testVM+1, oldCommand{Operation: counterAdd})
					c.requireSuccess(err)

					c.installRelease(old, nextVersion)
					c.waitUntilCounter(expected, 0, 1, 2)
				})
			})
		}
	}
}

func TestOldReplicaKeepsUnknownFieldOfSnapshot(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createOldCounter(5)
		for index := range 3 {
			c.installRelease(index, nextVersion)
			c.waitUntilCounter(newRecord{RenamedValue: 5}, index)
		}
		// Afterwards no host knows of the raise, so none refuses the connections of the old host.
		c.hosts[0].versions.SetClusterVersion(nextVersion)
		c.requireSuccess(c.proposeToCounter(0, newCommand{Operation: counterAdd, Expected: 5, Label: "new"}))
		c.hosts[0].versions.SetClusterVersion(version.V2)
		c.setMembers(0, 0, 1, 3)
		if record, info, found := oldCounter.GetLocal(c.getNode(3), testVM); found || info.ConfigIndex != 0 || record.Value != 0 {
			c.t.Errorf("GetLocal returned the partial record %+v with %+v", record, info)
		}
		c.requireSuccess(c.proposeToCounter(0, newCommand{Operation: counterAdd, Expected: 6}))
		c.waitUntil(requestTimeout, "the old replica has halted", func() bool { return c.getNode(3).GetStats().HaltedCount == 1 })
		c.installRelease(3, nextVersion)
		c.waitUntilCounter(newRecord{RenamedValue: 7, Label: "new"}, 0, 1, 3)
	})
}

func TestOldCommandCannotWriteNewField(t *testing.T) {
	faulty := RecordType[newRecord, newCommand]{Apply: func(record *newRecord, _ newCommand) error {
		record.Label = "unconditional"
		return nil
	}}
	state := NewState(map[string][]byte{recordKey: wire.Encode(oldRecord{})})
	if _, err := faulty.GetMachine().Apply(state, wire.Encode(oldCommand{Operation: counterAdd})); !errors.Is(err, wire.ErrUnknownFormat) {
		t.Errorf("Apply returned %v, expected ErrUnknownFormat", err)
	}
}
