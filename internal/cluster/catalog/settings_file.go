package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"maps"

	"evac/internal/base/durable"
	"evac/internal/format/wire"
)

// Each host keeps the settings in a file, and gives back those that a forced recovery has lost. Without the setting of
// the object store, backed replicas cannot be read. The file is never a source of GetCached.

const settingsFileVersion = 1

// settingsFile is stored after the SHA-256 of its encoding.
type settingsFile struct {
	Version int           `cbor:"1,keyasint"`
	Values  settingValues `cbor:"2,keyasint"`
}

// loadSettingsFile ignores a missing or damaged file, which every other host has too.
func (c *Client) loadSettingsFile() {
	data, _ := durable.ReadFile(c.FS, c.SettingsPath)
	digest, encoded := data[:min(len(data), sha256.Size)], data[min(len(data), sha256.Size):]
	if file, err := wire.Decode[settingsFile](encoded); err == nil && bytes.Equal(digest, new(sha256.Sum256(encoded))[:]) && file.Version == settingsFileVersion {
		c.settings.saved.Store(&file.Values)
	}
}

// saveSettingsFile repeats a failed write at its next call.
func (c *Client) saveSettingsFile() {
	if values, isUnsaved := c.settings.getLatestValues(); isUnsaved {
		encoded := wire.Encode(settingsFile{settingsFileVersion, values})
		if durable.ReplaceFile(c.FS, c.SettingsPath, append(new(sha256.Sum256(encoded))[:], encoded...)) == nil {
			c.settings.saved.Store(&values)
		}
	}
}

// getLatestValues adds the values from before the host's start to the cached ones.
func (s *settingsCache) getLatestValues() (values settingValues, isUnsaved bool) {
	values = settingValues{}
	if saved := s.saved.Load(); saved != nil {
		maps.Copy(values, *saved)
	}
	return values, values.mergeNewer(s.getValues())
}

// restoreLostSettings commits the values that this host has in a later revision than the catalog. fetched is
// the state of one replica, which spares the group a read unless it lacks one of them.
func (c *Client) restoreLostSettings(ctx context.Context, fetched settingValues) error {
	latest, _ := c.settings.getLatestValues()
	for name, value := range latest {
		if value.Revision <= fetched[name].Revision {
			continue
		}
		committed, err := c.readSettings(ctx)
		if current := committed[name]; err == nil && current.Revision < value.Revision {
			if err = c.proposeCommand(ctx, settingsShard, command{SetSetting: &settingCommand{Name: name, ExpectedRevision: current.Revision, Value: value}}); err == nil {
				c.announceSettings(ctx, settingValues{name: value})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
