package multiraft

import (
	"cmp"
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/format/wire"
)

const recordKey = "record"

// RecordType describes groups whose state is one record of type R, changed by commands of type C.
type RecordType[R, C any] struct {
	Kind ids.GroupKind
	// Apply must be deterministic. Its changes are discarded if it returns an error.
	Apply func(record *R, command C) error
	// ApplyToState, if set, replaces Apply for a record that has further keys in its group's state.
	ApplyToState func(state *State, record *R, command C) error
}

type recordMachine[R, C any] struct{ apply func(*State, *R, C) error }

func (m recordMachine[R, C]) Apply(state *State, encodedCommand []byte) ([]byte, error) {
	current := state.Get(recordKey)
	record, recordVersion, err := wire.DecodeVersioned[R](current)
	if err != nil {
		return nil, err
	}
	command, commandVersion, err := wire.DecodeVersioned[C](encodedCommand)
	if err != nil {
		return current, err
	}
	if err := m.apply(state, &record, command); err != nil {
		return current, err
	}
	// A replica of an earlier release would apply the same command without the newer part.
	if updatedVersion, err := wire.GetRequiredVersion(record); err != nil || updatedVersion > max(recordVersion, commandVersion) {
		return current, cmp.Or(err, fmt.Errorf("%w: a command of version %d wrote a record of version %d", wire.ErrUnknownFormat, commandVersion, updatedVersion))
	}
	updated := wire.Encode(record)
	state.Put(recordKey, updated)
	return updated, nil
}

func (recordMachine[R, C]) GetRequiredVersion(command []byte) (version.Number, error) {
	_, required, err := wire.DecodeVersioned[C](command)
	return required, err
}

func (recordMachine[R, C]) Query(state *State, _ []byte) ([]byte, error) {
	return state.Get(recordKey), nil
}

// GetMachine returns the value for Config.Machines[t.Kind].
func (t RecordType[R, C]) GetMachine() Machine {
	if t.ApplyToState != nil {
		return recordMachine[R, C]{apply: t.ApplyToState}
	}
	return recordMachine[R, C]{apply: func(_ *State, record *R, command C) error { return t.Apply(record, command) }}
}

// Create creates the group with an initial record. See Node.CreateGroup.
func (t RecordType[R, C]) Create(ctx context.Context, n *Node, id ids.VMID, hosts []ids.HostID, record R) error {
	encoded, err := wire.EncodeVersioned(record, n.config.Transport.GetVersions())
	if err != nil {
		return err
	}
	return n.CreateGroup(ctx, id.GetGroup(t.Kind), hosts, map[string][]byte{recordKey: encoded})
}

// Propose applies command and returns the resulting record. If IsRejected(err), it returns the
// record that Apply rejected the command for. The command may be applied twice.
func (t RecordType[R, C]) Propose(ctx context.Context, n *Node, id ids.VMID, command C) (R, error) {
	result, err := n.Propose(ctx, id.GetGroup(t.Kind), wire.Encode(command))
	return decodeResult[R](result, err)
}

// Read returns the record. It is linearizable.
func (t RecordType[R, C]) Read(ctx context.Context, n *Node, id ids.VMID) (R, error) {
	result, err := n.Query(ctx, id.GetGroup(t.Kind), nil)
	return decodeResult[R](result, err)
}

// GetLocal returns the possibly stale record of the local replica. All results are zero if there is
// none, or if a snapshot has given it a record that this release cannot interpret. The caller owns the record.
func (t RecordType[R, C]) GetLocal(n *Node, id ids.VMID) (record R, info GroupInfo, found bool) {
	v := n.views.getView(id.GetGroup(t.Kind))
	if v == nil {
		return record, info, false
	}
	if cached := v.record.Load(); cached != nil {
		record, found = (*cached).(R)
	}
	if !found {
		decoded, err := t.DecodeState(&State{tree: v.tree})
		if err != nil {
			return record, info, false
		}
		record = decoded
		v.record.Store(new(any(decoded)))
	}
	return wire.Clone(record), v.info.cloneInfo(), true
}

// DecodeState returns the record in a State that ViewLocal supplied.
func (t RecordType[R, C]) DecodeState(state *State) (R, error) {
	record, _, err := wire.DecodeVersioned[R](state.Get(recordKey))
	return record, err
}

func decodeResult[R any](result []byte, requestErr error) (R, error) {
	record, err := wire.Decode[R](result)
	if requestErr != nil {
		return record, requestErr
	}
	if err != nil {
		return record, fmt.Errorf("result of group request: %w", err)
	}
	return record, nil
}
