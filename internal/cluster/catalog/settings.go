package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/format/wire"
)

const (
	// settingsShard holds the cluster-wide settings.
	settingsShard Shard = 0
	settingPrefix       = "setting/" // + name: settingValue
)

var errSettingChanged = wire.NewError("catalog.setting_changed", "the setting has changed")

// Setting names one committed, cluster-wide value of type T. Its value is zero until the first Update.
// The name and the encoding of T are part of the disk format.
type Setting[T any] struct{ Name string }

type settingValue struct {
	// Revision increases with every change, and is at least its time in Unix microseconds, so that a
	// change also supersedes those that a forced recovery has lost.
	Revision uint64 `cbor:"1,keyasint"`
	Data     []byte `cbor:"2,keyasint"`
}

// settingValues is keyed by Setting.Name.
type settingValues map[string]settingValue

type settingCommand struct {
	Name             string       `cbor:"1,keyasint"`
	ExpectedRevision uint64       `cbor:"2,keyasint"`
	Value            settingValue `cbor:"3,keyasint"`
}

// Read returns the committed value. It is linearizable, so it needs a majority of settingsShard.
func (s Setting[T]) Read(ctx context.Context, c *Client) (value T, err error) {
	values, err := c.readSettings(ctx)
	if err != nil {
		return value, err
	}
	return s.decodeValue(values)
}

// GetCached returns the latest value that this host knows, without blocking. isKnown is false until
// the host has reached a replica of the catalog once. See FollowSettings.
func (s Setting[T]) GetCached(c *Client) (value T, isKnown bool) {
	values := c.settings.getValues()
	value, err := s.decodeValue(values)
	return value, values != nil && err == nil
}

// Update commits the result of change, which it calls again if the setting changes concurrently.
func (s Setting[T]) Update(ctx context.Context, c *Client, change func(current T) (T, error)) (value T, err error) {
	for {
		values, err := c.readSettings(ctx)
		if err != nil {
			return value, err
		}
		if value, err = s.decodeValue(values); err != nil {
			return value, err
		}
		if value, err = change(value); err != nil {
			return value, err
		}
		data, err := wire.EncodeVersioned(value, c.Transport.GetVersions())
		if err != nil {
			return value, err
		}
		current := values[s.Name]
		updated := settingValue{Revision: max(uint64(values.getRevision())+1, uint64(time.Now().UnixMicro())), Data: data}
		switch operatorRequest := getSettingsRequest(ctx); {
		case operatorRequest == nil && bytes.Equal(updated.Data, current.Data):
			return value, nil
		case operatorRequest == nil:
		case operatorRequest.isSuperseded(s.Name, current):
			return value, fmt.Errorf("a later request has set %s: %w", s.Name, errSettingChanged)
		default:
			operatorRequest.ownRevisions[s.Name] = updated.Revision
		}
		request := command{SetSetting: &settingCommand{Name: s.Name, ExpectedRevision: current.Revision, Value: updated}}
		if err = c.proposeCommand(ctx, settingsShard, request); err == nil {
			c.announceSettings(ctx, settingValues{s.Name: updated})
		}
		if !errors.Is(err, errSettingChanged) {
			return value, err
		}
	}
}

// SetValue commits value once. A change that makes it fail may have followed an earlier delivery, and so prevails.
// That counts as a success, unless the operator's request has excluded other changes by its revision.
func (s Setting[T]) SetValue(ctx context.Context, c *Client, value T) error {
	err := s.UpdateOnce(ctx, c, func(T) (T, error) { return value, nil })
	if request := getSettingsRequest(ctx); errors.Is(err, errSettingChanged) && (request == nil || !request.isConditional) {
		return nil
	}
	return err
}

// UpdateOnce is Update, but fails if the setting changes concurrently, because a second proposal could undo that change.
func (s Setting[T]) UpdateOnce(ctx context.Context, c *Client, change func(current T) (T, error)) error {
	wasProposed := false
	_, err := s.Update(ctx, c, func(current T) (T, error) {
		if wasProposed {
			return current, fmt.Errorf("the update of setting %s may have been executed, and was not repeated: %w", s.Name, errSettingChanged)
		}
		wasProposed = true
		return change(current)
	})
	return err
}

func (s Setting[T]) decodeValue(values settingValues) (value T, err error) {
	if stored, isSet := values[s.Name]; isSet {
		return wire.Decode[T](stored.Data)
	}
	return value, nil
}

// IsSettingsLeader reports whether this host leads the group of the settings, as far as it knows.
func (c *Client) IsSettingsLeader() bool {
	info, _ := c.Groups.GetLocalInfo(settingsShard.GetGroup())
	return info.IsLeader
}

func (c *Client) readSettings(ctx context.Context) (settingValues, error) {
	values, err := runQuery[settingValues](ctx, c, settingsShard, query{Settings: true})
	if err != nil {
		return nil, fmt.Errorf("read the cluster settings: %w", err)
	}
	c.settings.mergeValues(values)
	return values, nil
}

func (s shardState) listSettings() (values settingValues, err error) {
	values = settingValues{}
	s.Scan(settingPrefix, func(key string, data []byte) bool {
		values[key[len(settingPrefix):]], err = wire.Decode[settingValue](data)
		return err == nil
	})
	return values, err
}

func (s shardState) setSetting(request settingCommand) error {
	values, err := s.listSettings()
	switch current := values[request.Name]; {
	case err != nil:
		return err
	case current.Revision == request.ExpectedRevision:
		s.Put(settingPrefix+request.Name, wire.Encode(request.Value))
	case current.Revision != request.Value.Revision || !bytes.Equal(current.Data, request.Value.Data):
		return fmt.Errorf("setting %s has revision %d, expected %d: %w", request.Name, current.Revision, request.ExpectedRevision, errSettingChanged)
	}
	return nil
}
