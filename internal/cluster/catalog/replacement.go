package catalog

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// PendingReplacement exists from the removal of a replaced VM until any VM is activated under its name.
type PendingReplacement struct {
	ReplacedVM  ids.VMID             `cbor:"1,keyasint,omitempty" since:"3"`
	Replacement vmrecord.Replacement `cbor:"2,keyasint,omitzero" since:"3"`
}

// ListPendingReplacements returns those of a local shard replica.
func (c *Client) ListPendingReplacements(shard Shard) (replacements []PendingReplacement) {
	c.Groups.ViewLocal(shard.GetGroup(), func(_ multiraft.GroupInfo, state *multiraft.State) {
		replacements, _ = decodeValues[PendingReplacement](state, replacementPrefix)
	})
	return replacements
}

// CancelReplacement ends pending without a VM. It is idempotent.
func (c *Client) CancelReplacement(ctx context.Context, pending PendingReplacement) error {
	name := pending.Replacement.Spec.Name
	return c.proposeCommand(ctx, GetShard(name), command{CancelReplacement: &entryKey{Name: name, VM: pending.ReplacedVM}})
}

func (s shardState) requirePendingReplacement(name string, replacedVM ids.VMID) error {
	if pending, _ := wire.Decode[PendingReplacement](s.Get(replacementPrefix + name)); pending.ReplacedVM != replacedVM {
		return fmt.Errorf("the replacement of VM %s with ID %s has ended: %w", name, replacedVM, vmrecord.ErrConflict)
	}
	return nil
}

func (s shardState) cancelReplacement(key entryKey) {
	if s.requirePendingReplacement(key.Name, key.VM) == nil {
		s.endReplacement(key.Name)
	}
}

func (s shardState) endReplacement(name string) {
	if key := replacementPrefix + name; s.Get(key) != nil {
		s.Delete(key)
	}
}

// endAllReplacements follows a forced recovery. The lost generation may have created and deleted their VMs.
func (s shardState) endAllReplacements() {
	replacements, _ := decodeValues[PendingReplacement](s.State, replacementPrefix)
	for _, pending := range replacements {
		s.endReplacement(pending.Replacement.Spec.Name)
	}
}
