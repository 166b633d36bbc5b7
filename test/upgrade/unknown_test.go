package upgrade

import (
	"errors"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
)

// wire.ErrUnknownFormat is the only result after which a replica does not continue with the next entry.
func TestNoStateMachineSkipsWhatItDoesNotKnow(t *testing.T) {
	const operationKey, knownOperation, unknownOperation, unknownKey = 1, 2, 250, 999
	type fields = map[int]int
	for name, test := range map[string]struct{ record, command fields }{
		"operation":     {fields{}, fields{operationKey: unknownOperation}},
		"command field": {fields{}, fields{operationKey: knownOperation, unknownKey: 1}},
		"record field":  {fields{unknownKey: 1}, fields{operationKey: knownOperation}},
	} {
		for _, kind := range []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress} {
			state := multiraft.NewState(map[string][]byte{"record": wire.Encode(test.record)})
			if _, err := machines[kind].Apply(state, wire.Encode(test.command)); !errors.Is(err, wire.ErrUnknownFormat) {
				t.Errorf("the %s machine answered an unknown %s with %v", kind, name, err)
			}
		}
	}
	const hostEventKey = 5
	for _, command := range []any{fields{unknownKey: 1}, map[int]fields{hostEventKey: {unknownKey: 1}}} {
		if _, err := machines[ids.KindCatalog].Apply(multiraft.NewState(nil), wire.Encode(command)); !errors.Is(err, wire.ErrUnknownFormat) {
			t.Errorf("the catalog answered command %v with %v", command, err)
		}
	}
}
