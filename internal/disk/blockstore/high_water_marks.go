package blockstore

import (
	"errors"
	"io/fs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/disk/replicastore"
)

// ReadHighWaterMarks returns the content of config.WitnessPath for a conversion, or nil if there is no such file.
func ReadHighWaterMarks(config Config) (map[ids.VMID]replicastore.Witness, error) {
	if config.WitnessPath == "" {
		return nil, nil
	}
	data, err := durable.ReadFile(config.FS, config.WitnessPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeWitnessTable(data)
}
