package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/format/wire"
)

// HostPoolShard is the one that ReadPoolState reads.
const HostPoolShard = settingsShard

// The keys of the host pools in settingsShard. They are no settings, because each change of a setting is sent to every host.
const (
	poolLeaseKey       = "host-pool-lease"
	poolGenerationKey  = "host-pool-generation" // the generation of the shard that has written the other keys
	poolLedgerPrefix   = "host-pool-ledger/"    // + pool: hostpool.Ledger
	poolLaunchPrefix   = "host-pool-launch/"    // + launch ID: hostpool.Launch
	poolInstancePrefix = "host-pool-instance/"  // + instance ID: hostpool.Instance
)

// HostPools is the cluster's setting of the specs of its host pools.
var HostPools = Setting[hostpool.Set]{Name: "host-pools"}

// ErrLeaseLost means that another controller leads the host pools.
var ErrLeaseLost = wire.NewError("catalog.pool_lease_lost", "another controller has the lease of the host pools")

// poolCommand either replaces the lease or applies Changes.
type poolCommand struct {
	// Lease is what the proposer expects. Changes compares only its epoch, and only if a change needs the lease.
	Lease     hostpool.Lease    `cbor:"1,keyasint,omitzero"`
	NextLease *hostpool.Lease   `cbor:"2,keyasint,omitempty"`
	Changes   []hostpool.Change `cbor:"3,keyasint,omitempty"`
	// UsesOutbox sends the events of Changes to the shards of their hosts.
	UsesOutbox bool `cbor:"4,keyasint,omitempty"`
}

// PoolState is one consistent state of the host pools.
type PoolState struct {
	Lease   hostpool.Lease   `cbor:"1,keyasint,omitzero"`
	Specs   hostpool.Set     `cbor:"2,keyasint,omitempty"`
	Records hostpool.Records `cbor:"3,keyasint"`
}

// ReadPoolState is linearizable.
func (c *Client) ReadPoolState(ctx context.Context) (PoolState, error) {
	return runQuery[PoolState](ctx, c, settingsShard, query{HostPools: true})
}

// ReadPoolLease is linearizable.
func (c *Client) ReadPoolLease(ctx context.Context) (hostpool.Lease, error) {
	return runQuery[hostpool.Lease](ctx, c, settingsShard, query{PoolLease: true})
}

// ReplacePoolLease fails with ErrLeaseLost unless the lease is expected, or has the epoch of next.
func (c *Client) ReplacePoolLease(ctx context.Context, expected, next hostpool.Lease) error {
	return c.proposeCommand(ctx, settingsShard, command{HostPools: &poolCommand{Lease: expected, NextLease: &next}})
}

// ChangePools applies each of changes that is valid. refusal joins the errors of the others.
func (c *Client) ChangePools(ctx context.Context, lease hostpool.Lease, changes ...hostpool.Change) (refusal, err error) {
	refusals, err := runCommand[[]*wire.Error](ctx, c, settingsShard, command{HostPools: &poolCommand{Lease: lease, Changes: changes, UsesOutbox: true}})
	for _, encoded := range refusals {
		refusal = errors.Join(refusal, encoded.ToError())
	}
	return refusal, err
}

func (s shardState) getPoolLease() hostpool.Lease {
	lease, _ := wire.Decode[hostpool.Lease](s.Get(poolLeaseKey)) // An absent lease is zero.
	return lease
}

func decodeKeyedValues[Key comparable, Value any](s shardState, prefix string, parseKey func(string) (Key, error), values map[Key]Value) (err error) {
	s.Scan(prefix, func(text string, data []byte) bool {
		var key Key
		if key, err = parseKey(text[len(prefix):]); err == nil {
			values[key], err = wire.Decode[Value](data)
		}
		return err == nil
	})
	return err
}

// storeKeyedValues writes the differences between values and the keys with prefix.
func storeKeyedValues[Key comparable, Value any](s shardState, prefix string, values map[Key]Value) {
	encoded := make(map[string][]byte, len(values))
	for key, value := range values {
		encoded[fmt.Sprint(prefix, key)] = wire.Encode(value)
	}
	s.Scan(prefix, func(key string, data []byte) bool {
		if current, isKept := encoded[key]; !isKept {
			encoded[key] = nil
		} else if bytes.Equal(current, data) {
			delete(encoded, key)
		}
		return true
	})
	for _, key := range slices.Sorted(maps.Keys(encoded)) {
		if encoded[key] == nil {
			s.Delete(key)
		} else {
			s.Put(key, encoded[key])
		}
	}
}

func (s shardState) loadPoolState() (PoolState, error) {
	state := PoolState{Lease: s.getPoolLease(), Records: hostpool.NewRecords()}
	settings, err := s.listSettings()
	if err == nil {
		state.Specs, err = HostPools.decodeValue(settings)
	}
	parseText := func(text string) (string, error) { return text, nil }
	err = errors.Join(err,
		decodeKeyedValues(s, poolLedgerPrefix, parseText, state.Records.Ledgers),
		decodeKeyedValues(s, poolLaunchPrefix, ids.Parse[hostpool.LaunchID], state.Records.Launches),
		decodeKeyedValues(s, poolInstancePrefix, parseText, state.Records.Instances))
	if s.getCounter(poolGenerationKey) != uint64(s.GetGeneration()) {
		state.Records.ForgetJoinEvidence()
	}
	return state, err
}

func (s shardState) applyPoolCommand(request poolCommand) (refusals []*wire.Error, err error) {
	lease := s.getPoolLease()
	if next := request.NextLease; next != nil {
		if lease != request.Lease && lease.Epoch != next.Epoch {
			return nil, ErrLeaseLost
		}
		s.Put(poolLeaseKey, wire.Encode(*next))
		return nil, nil
	}
	if isHolder := lease.Epoch != 0 && lease.Epoch == request.Lease.Epoch; !isHolder && slices.ContainsFunc(request.Changes, hostpool.Change.NeedsLease) {
		return nil, ErrLeaseLost
	}
	state, err := s.loadPoolState()
	if err != nil {
		return nil, err
	}
	machine := hostpool.Machine{Records: state.Records, Specs: state.Specs, Now: s.commandTime}
	for _, change := range request.Changes {
		if err := machine.ApplyChange(change); err != nil {
			refusals = append(refusals, wire.ConvertError(err))
		}
	}
	machine.PruneHistory()
	storeKeyedValues(s, poolLedgerPrefix, machine.Ledgers)
	storeKeyedValues(s, poolLaunchPrefix, machine.Launches)
	storeKeyedValues(s, poolInstancePrefix, machine.Instances)
	s.Put(poolGenerationKey, wire.Encode(s.GetGeneration()))
	for index, event := range machine.Events {
		converted := Event{ID: DeriveEventID(fmt.Sprint(s.commandTime.UnixNano(), index, event.Host, event.Message)), Event: event}
		if request.UsesOutbox && event.Host != "" && converted.GetShard() != settingsShard {
			s.addToOutbox(converted)
		} else {
			s.appendEvent(converted)
		}
	}
	return refusals, nil
}
