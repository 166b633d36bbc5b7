package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// trace holds commands that an earlier release applied to one group, in its own encodings.
type trace struct {
	_       struct{} `cbor:",toarray"`
	Kind    ids.GroupKind
	Initial map[string][]byte
	Steps   []step
}

type step struct {
	_          struct{} `cbor:",toarray"`
	Command    []byte
	IsRejected bool
	// Changes has a nil value for a deleted key.
	Changes map[string][]byte
}

var machines = map[ids.GroupKind]multiraft.Machine{
	ids.KindVM: vmrecord.Type.GetMachine(), ids.KindDisk: diskrecord.Type.GetMachine(),
	ids.KindAddress: addressrecord.Type.GetMachine(), ids.KindCatalog: catalog.Machine{},
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openFixture(t *testing.T, name string) io.Reader {
	return openCompressedFile(t, "testdata/"+name)
}

func openCompressedFile(t *testing.T, path string) io.Reader {
	compressed, err := os.ReadFile(path)
	requireNoError(t, err)
	reader, err := zstd.NewReader(bytes.NewReader(compressed))
	requireNoError(t, err)
	t.Cleanup(reader.Close)
	return reader
}

// decodeValue returns the value of a state key independently of the version of its encoding.
func decodeValue(kind ids.GroupKind, key string, data []byte) (any, error) {
	switch {
	case kind == ids.KindVM:
		return wire.Decode[vmrecord.Record](data)
	case kind == ids.KindDisk:
		return wire.Decode[diskrecord.Record](data)
	case kind == ids.KindAddress:
		return wire.Decode[addressrecord.Record](data)
	case strings.HasPrefix(key, "vm/"):
		return wire.Decode[catalog.Entry](data)
	case strings.HasPrefix(key, "event/"), key == "last-host-event":
		return wire.Decode[catalog.Event](data)
	}
	return data, nil
}

func compareState(kind ids.GroupKind, actual *multiraft.State, expected map[string][]byte) (err error) {
	actual.Scan("", func(key string, _ []byte) bool {
		if expected[key] == nil {
			err = fmt.Errorf("key %q is present, expected it to be absent", key)
		}
		return err == nil
	})
	for key, expectedData := range expected {
		if bytes.Equal(actual.Get(key), expectedData) {
			continue
		}
		actualValue, actualErr := decodeValue(kind, key, actual.Get(key))
		expectedValue, expectedErr := decodeValue(kind, key, expectedData)
		if decodeErr := errors.Join(actualErr, expectedErr); decodeErr != nil {
			return fmt.Errorf("key %q: %w", key, decodeErr)
		}
		if !reflect.DeepEqual(actualValue, expectedValue) {
			return fmt.Errorf("key %q has value\n%+v, expected\n%+v", key, actualValue, expectedValue)
		}
	}
	return err
}

// After an upgrade, one replica may have applied an entry with the old release while another applies it
// with the new one. Any difference in the effect makes them diverge.
func TestCommandsOfVersion1KeepTheirEffects(t *testing.T) {
	replayTraces(t, "version1/traces.cbor.zst", 2) // Version 1 ignored the generation.
}

func TestCommandsOfVersion2KeepTheirEffects(t *testing.T) {
	replayTraces(t, "version2/traces.cbor.zst", 1)
}

func TestCommandsOfVersion3KeepTheirEffects(t *testing.T) {
	replayTraces(t, "version3/traces.cbor.zst", 1)
}

func TestCommandsOfVersion4KeepTheirEffects(t *testing.T) {
	replayTraces(t, "version4/traces.cbor.zst", 1)
}

// replayTraces applies each trace in one of the first generationCount generations.
func replayTraces(t *testing.T, fixtureName string, generationCount int) {
	data, err := io.ReadAll(openFixture(t, fixtureName))
	requireNoError(t, err)
	traces, err := wire.Decode[[]trace](data)
	requireNoError(t, err)
	for kind, machine := range machines {
		t.Run(kind.String(), func(t *testing.T) {
			changeCount := 0
			for traceIndex, recorded := range traces {
				if recorded.Kind != kind {
					continue
				}
				// expected is a replica that is upgraded after the current step, and upgraded is one that was
				// upgraded before the first.
				expected, upgraded := maps.Clone(recorded.Initial), recorded.Initial
				for stepIndex, step := range recorded.Steps {
					generation := multiraft.Generation(traceIndex / len(machines) % generationCount)
					states := []*multiraft.State{multiraft.NewState(expected), multiraft.NewState(upgraded).Fork(generation)}
					maps.Copy(expected, step.Changes)
					maps.DeleteFunc(expected, func(_ string, value []byte) bool { return value == nil })
					changeCount += len(step.Changes)
					for _, state := range states {
						_, err := machine.Apply(state, step.Command)
						if errors.Is(err, wire.ErrUnknownFormat) || (err != nil) != step.IsRejected {
							err = errors.Join(fmt.Errorf("expected rejection: %t", step.IsRejected), err)
						} else if err = nil; !step.IsRejected {
							err = compareState(kind, state, expected)
						}
						if err != nil {
							command, _ := wire.Decode[any](step.Command)
							t.Fatalf("trace %d, step %d, command %v:\n%v", traceIndex, stepIndex, command, err)
						}
					}
					if !step.IsRejected {
						upgraded = maps.Collect(func(yield func(string, []byte) bool) { states[1].Scan("", yield) })
					}
				}
			}
			if changeCount == 0 {
				t.Error("the traces have no change of this kind")
			}
		})
	}
}
