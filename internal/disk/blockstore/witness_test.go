package blockstore

import (
	"maps"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

func newWitness(sequence uint64) replicastore.Witness {
	return replicastore.Witness{Progress: diskrecord.Stamp{Epoch: 1, Sequence: sequence}, Acknowledged: diskrecord.Stamp{Epoch: 1, Sequence: sequence - 1}}
}

func TestWitnessExposesReplicasThatAgreeOnOldData(t *testing.T) {
	type sequences struct{ stored, witnessed uint64 }
	for name, test := range map[string]struct {
		answers  []sequences
		expected []ids.HostID
	}{
		"intact":                            {[]sequences{{9, 9}, {9, 7}}, []ids.HostID{1, 2}},
		"all lack the last batch":           {[]sequences{{8, 9}, {8, 9}, {8, 9}}, nil},
		"two snapshots":                     {[]sequences{{5, 9}, {5, 9}}, nil},
		"two snapshots and one intact":      {[]sequences{{5, 9}, {5, 9}, {9, 9}}, []ids.HostID{3}},
		"one snapshot and one intact":       {[]sequences{{5, 9}, {9, 9}}, []ids.HostID{2}},
		"snapshot had unacknowledged batch": {[]sequences{{5, 10}, {9, 9}}, []ids.HostID{2}},
		"two witnesses are as old":          {[]sequences{{5, 9}, {5, 5}, {5, 5}}, nil},
	} {
		statuses := map[ids.HostID]replicastore.Status{}
		for index, answer := range test.answers {
			stored := newWitness(answer.stored)
			statuses[ids.HostID(index+1)] = replicastore.Status{
				State: replicastore.State{Progress: stored.Progress, Acknowledged: stored.Acknowledged}, Witness: newWitness(answer.witnessed),
			}
		}
		result := compareReplicas(diskrecord.NewRecord(testSizeBytes, []ids.HostID{1, 2, 3}), statuses, nil)
		if _, hasSource := result.findHeadSource(); !slices.Equal(result.trusted, test.expected) || hasSource != (test.expected != nil) || len(result.current) == 0 {
			t.Errorf("%s: hosts %v of %v are trusted, expected %v; a takeover has a source: %t", name, result.trusted, result.current, test.expected, hasSource)
		}
	}
}

func FuzzDamagedWitnessFileIsRejected(f *testing.F) {
	expected := witnessTable{testDisk: newWitness(9)}
	encoded := encodeWitnessTable(expected)
	f.Add(encoded)
	for index := range encoded {
		f.Add(encoded[:index])
		f.Add(slices.Concat(encoded[:index], []byte{^encoded[index]}, encoded[index+1:]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := decodeWitnessTable(data); (err == nil) != slices.Equal(data, encoded) || err == nil && !maps.Equal(table, expected) {
			t.Errorf("%x decodes to %v with error %v", data, table, err)
		}
	})
}
