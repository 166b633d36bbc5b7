package catalog

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// PendingReplacementReason is the state reason by which clients recognize a pending replacement.
const PendingReplacementReason = "it replaces a deleted VM, and is not created yet"

// PendingReplacement exists from the removal of a replaced VM until any VM is activated under its name.
type PendingReplacement struct {
	ReplacedVM  ids.VMID             `cbor:"1,keyasint,omitempty"`
	Replacement vmrecord.Replacement `cbor:"2,keyasint,omitzero"`
}

// buildEntry describes the VM that will exist. It has no address and no groups.
func (p PendingReplacement) buildEntry() Entry {
	record := vmrecord.Record{
		ID: p.Replacement.VM, Spec: p.Replacement.Spec, CreateTime: p.Replacement.CreateTime, WaitReason: PendingReplacementReason,
	}
	if p.Replacement.IsStopped {
		record.Intent = vmrecord.IntentStopped
	}
	return Entry{State: EntryActive, Summary: Summary{Record: record}, ReplacedVM: p.ReplacedVM}
}

// IsPendingReplacement reports whether e describes a VM that is not created yet.
func (e Entry) IsPendingReplacement() bool { return e.ReplacedVM != 0 }

// GetEntryOrReplacement is GetEntry, but describes the pending replacement of name if there is one.
func (c *Client) GetEntryOrReplacement(ctx context.Context, name string) (Entry, error) {
	return c.queryEntry(ctx, query{Name: name, IncludesReplacements: true})
}

// ListEntriesAndReplacements is ListEntries with the pending replacements.
func (c *Client) ListEntriesAndReplacements(ctx context.Context) ([]Entry, ShardErrors) {
	request := query{ListEntries: true, IncludesReplacements: true}
	return collectFromShards(ctx, func(ctx context.Context, shard Shard) ([]Entry, error) { return c.queryEntries(ctx, shard, request) })
}

// ListPendingReplacements returns those of a local shard replica.
func (c *Client) ListPendingReplacements(shard Shard) (replacements []PendingReplacement) {
	c.Groups.ViewLocal(shard.GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
		replacements = shardState{State: state}.listReplacements()
	})
	return replacements
}

// CancelReplacement ends the pending replacement of replacedVM, if it has one, and abandons its attempts.
func (c *Client) CancelReplacement(ctx context.Context, name string, replacedVM ids.VMID) error {
	return c.proposeCommand(ctx, GetShard(name), command{CancelReplacement: &entryKey{Name: name, VM: replacedVM}})
}

// getReplacement returns the zero value if name has none.
func (s shardState) getReplacement(name string) PendingReplacement {
	pending, _ := wire.Decode[PendingReplacement](s.Get(replacementPrefix + name))
	return pending
}

func (s shardState) listReplacements() []PendingReplacement {
	replacements, _ := decodeValues[PendingReplacement](s.State, replacementPrefix)
	return replacements
}

// requirePendingReplacement requires nothing if replacedVM is zero.
func (s shardState) requirePendingReplacement(name string, replacedVM ids.VMID) error {
	if replacedVM != 0 && s.getReplacement(name).ReplacedVM != replacedVM {
		return fmt.Errorf("the replacement of VM %s with ID %s has ended: %w", name, replacedVM, vmrecord.ErrConflict)
	}
	return nil
}

func (s shardState) cancelReplacement(key entryKey) {
	pending := s.getReplacement(key.Name)
	if pending.ReplacedVM != key.VM {
		return
	}
	s.endReplacement(key.Name)
	named, _ := s.getEntry(key.Name)
	for _, vm := range []ids.VMID{pending.Replacement.VM, named.Record.ID} {
		_ = s.setEntryState(stateCommand{Key: entryKey{Name: key.Name, VM: vm}, State: EntryAbandoned}) // The attempt may have ended.
	}
}

func (s shardState) endReplacement(name string) {
	if key := replacementPrefix + name; s.Get(key) != nil {
		s.Delete(key)
	}
}

// endAllReplacements follows a forced recovery. The lost generation may have created and deleted their VMs.
func (s shardState) endAllReplacements(isReported bool) {
	for _, pending := range s.listReplacements() {
		if s.endReplacement(pending.Replacement.Spec.Name); isReported {
			message := MissingVM{IsReplacement: true}.DescribeCause()
			s.appendVMEvent(pending.buildEntry().Record, vmrecord.Event{Time: s.commandTime, Type: vmrecord.EventConflict, Cause: vmrecord.CauseRecovery, Message: message})
		}
	}
}
