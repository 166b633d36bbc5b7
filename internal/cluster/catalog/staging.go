package catalog

import (
	"context"
	"fmt"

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

// Unstage moves the entry of vm, which must be in EntryCreating, from its staging name to name. It
// is idempotent, and returns vmrecord.ErrConflict if another VM has the name.
func (c *Client) Unstage(ctx context.Context, name string, vm ids.VMID) error {
	_, err := c.proposeCommand(ctx, name, command{Unstage: &entryKey{Name: name, VM: vm}})
	return err
}

func (s shardState) unstageEntry(key entryKey) error {
	if _, err := s.getMatchingEntry(key); err == nil {
		return nil
	}
	stagingName := GetStagingName(key.Name, key.VM)
	entry, err := s.getEntry(stagingName)
	if err != nil {
		return err
	}
	if entry.State != EntryCreating || s.Get(entryPrefix+key.Name) != nil {
		return fmt.Errorf("the name %s is taken, or the creation of VM %s has ended: %w", key.Name, key.VM, vmrecord.ErrConflict)
	}
	s.Delete(entryPrefix + stagingName)
	s.Delete(pendingPrefix + stagingName)
	s.Put(namePrefix+key.VM.String(), []byte(key.Name))
	entry.Record.Spec.Name = key.Name
	s.putEntry(entry)
	return nil
}
