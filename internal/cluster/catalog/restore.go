package catalog

import (
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// tombstoneRetentionCount is how many removed VMs each shard remembers.
const tombstoneRetentionCount = 4096

// addTombstone records that vm was removed, which tells its absence from the loss of its entry.
func (s shardState) addTombstone(vm ids.VMID) {
	if s.Get(tombstonePrefix+vm.String()) != nil {
		return
	}
	count := s.getCounter(tombstoneCountKey)
	slotKey := fmt.Sprintf("%s%x", tombstoneSlotPrefix, count%tombstoneRetentionCount)
	if oldest := s.Get(slotKey); oldest != nil {
		s.Delete(tombstonePrefix + string(oldest))
	}
	s.Put(slotKey, []byte(vm.String()))
	s.Put(tombstonePrefix+vm.String(), []byte{1})
	s.Put(tombstoneCountKey, wire.Encode(count+1))
}

// restoreEntry returns an active entry, without a record yet, for a VM that has none. Unless the VM
// was removed, the shard was rebuilt from a replica that had missed its creation. A record that
// trimRecord has emptied restores nothing.
func (s shardState) restoreEntry(summary Summary) (Entry, error) {
	record := summary.Record
	name, addressKey := record.Spec.Name, addressPrefix+record.Address.String()
	switch {
	case s.Get(tombstonePrefix+record.ID.String()) != nil:
		return Entry{}, fmt.Errorf("VM %s with ID %s: %w", name, record.ID, ErrRemoved)
	case len(summary.Voters) == 0 || record.Revision == 0 || record.Intent == vmrecord.IntentDeleted:
		return Entry{}, fmt.Errorf("VM %s with ID %s: %w", name, record.ID, ErrNotFound)
	case s.Get(entryPrefix+name) != nil || s.Get(addressKey) != nil:
		return Entry{}, fmt.Errorf("VM %s with ID %s is not in the catalog, and another VM has its name or its address %s: %w",
			name, record.ID, record.Address, vmrecord.ErrConflict)
	}
	s.Put(addressKey, []byte{1})
	s.Put(namePrefix+record.ID.String(), []byte(name))
	return Entry{State: EntryActive}, nil
}
