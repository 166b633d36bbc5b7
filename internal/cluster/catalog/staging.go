package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
)

// GetStagingName returns the name under which vm is registered while another VM still has name. It
// belongs to the same shard, and is not a valid name of a VM.
func GetStagingName(name string, vm ids.VMID) string {
	for suffix := 0; ; suffix++ {
		if stagingName := fmt.Sprintf("%s~%s~%d", name, vm, suffix); GetShard(stagingName) == GetShard(name) {
			return stagingName
		}
	}
}

// parseStagingName returns the name that was passed to GetStagingName, if text is a staging name.
func parseStagingName(text string) (name string, isStaging bool) {
	name, _, isStaging = strings.Cut(text, "~")
	return name, isStaging
}

// ListClaimants returns the entries, in any state, that have name or one of its staging names.
func (c *Client) ListClaimants(ctx context.Context, name string) ([]Entry, error) {
	entries, err := c.queryEntriesInAnyState(ctx, GetShard(name), query{ListEntries: true, Containing: name})
	return slices.DeleteFunc(entries, func(entry Entry) bool {
		claimedName, _ := parseStagingName(entry.Record.Spec.Name)
		return claimedName != name
	}), err
}

// Unstage moves the entry of vm, which must be in EntryCreating, from its staging name to name. It
// is idempotent, and returns vmrecord.ErrConflict if another VM has the name. replacedVM is as for Register.
func (c *Client) Unstage(ctx context.Context, name string, vm, replacedVM ids.VMID) error {
	return c.proposeCommand(ctx, GetShard(name), command{Unstage: &entryKey{Name: name, VM: vm, ReplacedVM: replacedVM}})
}

func (s shardState) unstageEntry(key entryKey) error {
	entry, err := s.getEntryByID(key.VM)
	if err != nil || entry.Record.Spec.Name == key.Name {
		return err
	}
	if entry.State != EntryCreating || s.Get(entryPrefix+key.Name) != nil {
		return fmt.Errorf("the name %s is taken, or the creation of VM %s has ended: %w", key.Name, key.VM, vmrecord.ErrConflict)
	}
	if err := s.requirePendingReplacement(key.Name, key.ReplacedVM); err != nil {
		return err
	}
	s.deleteEntry(entry)
	entry.Record.Spec.Name = key.Name
	s.putEntry(entry)
	return nil
}
