package removal

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
)

func TestGateAuthorizesOnlySufficientEvidence(t *testing.T) {
	const disk, otherDisk, holder = ids.VMID(7), ids.VMID(8), ids.HostID(1)
	type hosts = []ids.HostID
	group, shard := disk.GetGroup(ids.KindDisk), ids.GroupID{Kind: ids.KindCatalog}
	replica, quarantined, member := NewDiskSubject(disk, holder), NewQuarantinedSubject(disk, holder), NewRaftSubject(group, holder)
	for name, test := range map[string]struct {
		subject   Subject
		evidence  Evidence
		isAllowed bool
	}{
		"no evidence":                  {replica, nil, false},
		"deletion":                     {replica, Deletion{group}, true},
		"deletion of another disk":     {replica, Deletion{otherDisk.GetGroup(ids.KindDisk)}, false},
		"deletion of a catalog shard":  {NewRaftSubject(shard, holder), Deletion{shard}, false},
		"two verified copies":          {replica, Redundancy{disk, 2, hosts{2, 3, 4}, hosts{2, 3}}, true},
		"one copy reported twice":      {replica, Redundancy{disk, 2, hosts{2, 3}, hosts{2, 2}}, false},
		"unrecorded copy":              {replica, Redundancy{disk, 2, hosts{2, 3}, hosts{1, 2}}, false},
		"recorded holder":              {replica, Redundancy{disk, 2, hosts{1, 2, 3}, hosts{2, 3}}, false},
		"copies of another disk":       {replica, Redundancy{otherDisk, 2, hosts{2, 3}, hosts{2, 3}}, false},
		"copies for a Raft replica":    {member, Redundancy{disk, 2, hosts{2, 3}, hosts{2, 3}}, false},
		"quarantined with two copies":  {quarantined, Redundancy{disk, 2, hosts{2, 3, 4}, hosts{2, 3}}, false},
		"quarantined at full strength": {quarantined, Redundancy{disk, 2, hosts{1, 2, 3}, hosts{1, 2, 3}}, true},
		"displaced beside one copy":    {replica, Displacement{Redundancy{disk, 2, hosts{2}, hosts{2}}, otherDisk, false}, true},
		"displaced last copy":          {replica, Displacement{Redundancy{disk, 2, hosts{2}, nil}, otherDisk, false}, false},
		"displaced while recorded":     {replica, Displacement{Redundancy{disk, 2, hosts{1, 2}, hosts{2}}, otherDisk, false}, false},
		"displaced by its own disk":    {replica, Displacement{Redundancy{disk, 2, hosts{2}, hosts{2}}, disk, false}, false},
		"displaced from quarantine":    {quarantined, Displacement{Redundancy{disk, 2, hosts{2}, hosts{2}}, otherDisk, false}, false},
		"third copy beside one":        {replica, Displacement{Redundancy{disk, 2, hosts{2, 3}, hosts{2}}, otherDisk, true}, false},
		"third copy beside two":        {replica, Displacement{Redundancy{disk, 2, hosts{2, 3}, hosts{2, 3}}, otherDisk, true}, true},
		"never written":                {replica, NeverWritten{Disk: disk}, true},
		"written":                      {replica, NeverWritten{Disk: disk, HasProgress: true}, false},
		"partly copied":                {replica, NeverWritten{Disk: disk, AllocatedBytes: 4096}, false},
		"quarantined without a status": {quarantined, NeverWritten{Disk: disk}, false},
		"removed member":               {member, MemberRemoval{group, 1, []uint64{2, 3, 4}, 5}, true},
		"sole voter of an old copy":    {member, Divergence{group, 1, 2}, true},
		"current sole voter":           {member, Divergence{group, 2, 2}, false},
		"current member":               {member, MemberRemoval{group, 2, []uint64{2, 3, 4}, 5}, false},
		"member added later":           {member, MemberRemoval{group, 5, []uint64{2, 3, 4}, 5}, false},
		"configuration for disk files": {replica, MemberRemoval{group, 1, []uint64{2, 3, 4}, 5}, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "replica")
			createFile(t, path)
			wasObserved := false
			permit, err := Gate{Observer: func(Subject, Evidence) { wasObserved = true }}.Authorize(test.subject, test.evidence)
			if errors.Is(err, ErrNoEvidence) == test.isAllowed || wasObserved != test.isAllowed {
				t.Errorf("error is %v and wasObserved is %t, expected isAllowed %t", err, wasObserved, test.isAllowed)
			}
			removeErr := permit.RemoveFile(vfs.Default, path)
			if _, err := os.Stat(path); (err != nil) != test.isAllowed || (removeErr == nil) != test.isAllowed {
				t.Errorf("RemoveFile returned %v and Stat %v, expected isAllowed %t", removeErr, err, test.isAllowed)
			}
		})
	}
}

func createFile(t *testing.T, path string) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("data"), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestDisposableClassKeepsOtherNames(t *testing.T) {
	const standbyName, directoryName = "0123456789abcdef-0123456789abcdef.v1", "0123456789abcdef-0123456789abcdef.v2"
	directory := t.TempDir()
	for _, name := range []string{standbyName, directoryName + "/table", "notes.txt"} {
		createFile(t, filepath.Join(directory, name))
	}
	notesPath := filepath.Join(directory, "notes.txt")
	notes, err := vfs.Default.OpenReadWrite(notesPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer notes.Close()
	for _, err := range []error{StandbyFiles.RemoveFile(vfs.Default, notesPath), StandbyFiles.TruncateFile(notes, 0)} {
		if !errors.Is(err, ErrNoEvidence) {
			t.Errorf("error is %v, expected ErrNoEvidence", err)
		}
	}
	err = StandbyFiles.RemoveFiles(vfs.Default, directory)
	names, _ := vfs.Default.List(directory)
	if slices.Sort(names); err != nil || !slices.Equal(names, []string{directoryName, "notes.txt"}) {
		t.Errorf("files %v remain with error %v, expected all but %s", names, err, standbyName)
	}
}
