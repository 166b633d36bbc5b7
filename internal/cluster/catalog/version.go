package catalog

import (
	"evac/internal/format/version"
	"evac/internal/format/wire"
)

var entryStateVersions = map[EntryState]version.Number{EntryCreating: version.V1, EntryActive: version.V1, EntryAbandoned: version.V1}

// GetVersion implements wire.Enum.
func (s EntryState) GetVersion() version.Number { return entryStateVersions[s] }

// GetRequiredVersion implements multiraft.Machine.
func (Machine) GetRequiredVersion(data []byte) (version.Number, error) {
	request, required, err := wire.DecodeVersioned[command](data)
	if err != nil || request.PublishBatch == nil {
		return required, err
	}
	summaries, err := decodeBatch(request.PublishBatch)
	if err != nil {
		return 0, err
	}
	requiredByBatch, err := wire.GetRequiredVersion(summaries)
	return max(required, requiredByBatch), err
}
