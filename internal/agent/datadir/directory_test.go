package datadir

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/network/pki"
)

const replicaPath = "disks/replica-0000000000000001"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createAuthority(t *testing.T) *pki.Authority {
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 3})
	requireNoError(t, err)
	return authority
}

// testHost is a data directory on the real file system.
type testHost struct {
	*testing.T
	path      string
	authority *pki.Authority
	id        ids.HostID
}

// newUsedHost returns the directory of a stopped agent with one replica file and one standby file.
func newUsedHost(t *testing.T, authority *pki.Authority) *testHost {
	h := &testHost{T: t, path: t.TempDir(), authority: authority}
	h.id = h.openAndClose().Host
	h.writeFiles(AddressFile, replicaPath, "standby/0123456789abcdef-0123456789abcdef.v1")
	return h
}

func (h *testHost) getPath(name string) string { return filepath.Join(h.path, name) }

func (h *testHost) openAndClose() *Directory {
	h.Helper()
	directory, err := Open(vfs.Default, h.path, h.authority)
	requireNoError(h, err)
	requireNoError(h, directory.Close())
	return directory
}

func (h *testHost) writeFiles(names ...string) {
	for _, name := range names {
		requireNoError(h, errors.Join(os.MkdirAll(filepath.Dir(h.getPath(name)), 0o700), os.WriteFile(h.getPath(name), []byte(name), 0o600)))
	}
}

func (h *testHost) removePaths(names ...string) {
	for _, name := range names {
		requireNoError(h, os.RemoveAll(h.getPath(name)))
	}
}

// unmountVolume leaves an empty directory, and returns the new path of the contents.
func (h *testHost) unmountVolume(name string) string {
	volumePath := filepath.Join(h.TempDir(), "volume")
	requireNoError(h, errors.Join(os.Rename(h.getPath(name), volumePath), os.Mkdir(h.getPath(name), 0o700)))
	return volumePath
}

// mountVolume returns the new path of what the volume hides.
func (h *testHost) mountVolume(volumePath, name string) string {
	hiddenPath := h.unmountVolume(name)
	requireNoError(h, errors.Join(os.Remove(h.getPath(name)), os.Rename(volumePath, h.getPath(name))))
	return hiddenPath
}

func (h *testHost) convertToVersion1() {
	h.removePaths("identity", "raft/identity", "disks/identity", "standby/identity")
}

func (h *testHost) readTree() map[string]string {
	tree := map[string]string{}
	requireNoError(h, filepath.Walk(h.path, func(path string, info fs.FileInfo, err error) error {
		content, _ := os.ReadFile(path) // A directory has no content.
		tree[path] = info.Mode().String() + info.ModTime().String() + string(content)
		return err
	}))
	return tree
}

func (h *testHost) requireRefusal(expected string) {
	h.Helper()
	before := h.readTree()
	if _, err := Open(vfs.Default, h.path, h.authority); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), expected) {
		h.Fatalf("error is %v, expected ErrRefused with %q", err, expected)
	}
	if !maps.Equal(before, h.readTree()) {
		h.Error("the refused directory was changed")
	}
}

func (h *testHost) requireFiles(names ...string) {
	h.Helper()
	for _, name := range names {
		if content, err := os.ReadFile(h.getPath(name)); string(content) != name {
			h.Errorf("%s holds %q with error %v, expected it unchanged", name, content, err)
		}
	}
}

func TestMismatchedDirectoryIsRefusedUnchanged(t *testing.T) {
	authority, foreign := createAuthority(t), createAuthority(t)
	mountFromHost := func(authority *pki.Authority, name string) func(*testHost) {
		return func(h *testHost) { h.mountVolume(newUsedHost(h.T, authority).unmountVolume(name), name) }
	}
	for name, test := range map[string]struct {
		change   func(*testHost)
		expected string
		// acceptedPart is the part in which AcceptFile ends the refusal, if there is one.
		acceptedPart Part
	}{
		"disks not mounted": {func(h *testHost) { h.unmountVolume("disks") }, "is empty", Disks},
		"disks formatted":   {func(h *testHost) { h.unmountVolume("disks"); h.writeFiles("disks/lost+found/1") }, "is empty", Disks},
		"raft not mounted":  {func(h *testHost) { h.unmountVolume("raft") }, "lacks this host's Raft store", Raft},
		"raft absent":       {func(h *testHost) { h.removePaths("raft") }, "lacks this host's Raft store", Raft},
		"store absent":      {func(h *testHost) { h.removePaths("raft/raft") }, "lacks this host's Raft store", Raft},

		"disks of another host":      {mountFromHost(authority, "disks"), "belongs to host", Disks},
		"standby of another host":    {mountFromHost(authority, "standby"), "belongs to host", Standby},
		"raft of another host":       {mountFromHost(authority, "raft"), "belongs to host", Raft},
		"disks of another cluster":   {mountFromHost(foreign, "disks"), "belongs to cluster", ""},
		"raft of another cluster":    {mountFromHost(foreign, "raft"), "belongs to cluster", ""},
		"standby of another cluster": {mountFromHost(foreign, "standby"), "belongs to cluster", ""},
		"root of another cluster":    {func(h *testHost) { h.authority = foreign; h.removePaths("authority") }, "belongs to cluster", ""},
		"disks mounted as standby":   {func(h *testHost) { h.mountVolume(h.unmountVolume("disks"), "standby") }, "holds the disks directory", ""},

		"damaged identity":      {func(h *testHost) { h.writeFiles("disks/identity") }, "damaged", Disks},
		"damaged root identity": {func(h *testHost) { h.writeFiles("identity") }, "damaged", ""},
		"missing identity":      {func(h *testHost) { h.removePaths("disks/identity") }, "no file identity", Disks},

		"version 1, disks not mounted": {func(h *testHost) { h.convertToVersion1(); h.unmountVolume("disks") }, "is empty", Disks},
		"version 1, raft not mounted":  {func(h *testHost) { h.convertToVersion1(); h.unmountVolume("raft") }, "Raft store", Raft},
		"version 1, another cluster":   {func(h *testHost) { h.convertToVersion1(); h.authority = foreign }, "belongs to cluster", ""},
		"version 1, failed init": {func(h *testHost) {
			h.convertToVersion1()
			h.removePaths("authority", AddressFile, "disks")
		}, "unknown cluster", ""},
		"version 1, disks alone": {func(h *testHost) {
			h.convertToVersion1()
			h.removePaths("authority", AddressFile, "raft")
		}, "unknown cluster", Disks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newUsedHost(t, authority)
			test.change(h)
			h.requireRefusal(test.expected)
			if test.acceptedPart == "" {
				h.writeFiles("raft/"+AcceptFile, "disks/"+AcceptFile, "standby/"+AcceptFile)
				h.requireRefusal(test.expected)
				return
			}
			acceptPath := filepath.Join(string(test.acceptedPart), AcceptFile)
			h.requireRefusal(acceptPath)
			h.writeFiles(acceptPath)
			if first, second := h.openAndClose(), h.openAndClose(); first.Host != second.Host {
				t.Errorf("host %s became %s at a restart", first.Host, second.Host)
			}
			if _, err := os.Stat(h.getPath(acceptPath)); err == nil {
				t.Errorf("%s remains", acceptPath)
			}
		})
	}
}

func TestLateVolumeIsUsedOnceMounted(t *testing.T) {
	h := newUsedHost(t, createAuthority(t))
	volumePath := h.unmountVolume("disks")
	h.removePaths("disks")
	requireNoError(t, os.Symlink(volumePath+"-mounted", h.getPath("disks")))
	h.requireRefusal("is empty")
	requireNoError(t, os.Rename(volumePath, volumePath+"-mounted"))
	if directory := h.openAndClose(); directory.Host != h.id || directory.HasLostDisks {
		t.Errorf("directory is %+v, expected host %s with its disks", directory, h.id)
	}
	h.requireFiles(replicaPath)
}

func TestAbsentDisksAreReplacedUntilTheyReturn(t *testing.T) {
	h := newUsedHost(t, createAuthority(t))
	volumePath := h.unmountVolume("disks")
	h.removePaths("disks")
	if directory := h.openAndClose(); directory.Host != h.id || !directory.HasLostDisks {
		t.Errorf("directory is %+v, expected host %s without its disks", directory, h.id)
	}
	h.openAndClose()
	substitutePath := h.mountVolume(volumePath, "disks")
	h.openAndClose()
	h.requireFiles(replicaPath)
	h.mountVolume(substitutePath, "disks")
	h.requireRefusal("has since replaced")
}

func TestNewHostKeepsTheDisksOfItsPredecessor(t *testing.T) {
	h := newUsedHost(t, createAuthority(t))
	h.removePaths("identity", "authority", AddressFile, "raft")
	if directory := h.openAndClose(); directory.Host == h.id || directory.FormerDiskHost != h.id {
		t.Errorf("directory is %+v, expected a successor of host %s", directory, h.id)
	}
	h.requireFiles(replicaPath)
}

func TestVersion1DirectoryGainsIdentities(t *testing.T) {
	h := newUsedHost(t, createAuthority(t))
	h.convertToVersion1()
	if host := h.openAndClose().Host; host != h.id {
		t.Errorf("host is %s, expected %s", host, h.id)
	}
	h.requireFiles(replicaPath)
	h.mountVolume(newUsedHost(t, h.authority).unmountVolume("disks"), "disks")
	h.requireRefusal("belongs to host")
}

func TestFilesOfOtherProgramsAreKept(t *testing.T) {
	h := &testHost{T: t, path: t.TempDir(), authority: createAuthority(t)}
	for _, name := range []string{"members", "disks/manifest", "raft/raft.db"} {
		h.writeFiles(name)
		h.requireRefusal("unknown cluster or program")
		h.removePaths(name)
	}
	names := []string{"database.conf", "standby/base/table", "standby/signal", "disks.discarded/image"}
	h.writeFiles(names...)
	h.openAndClose()
	h.requireFiles(names...)
}

func TestEachPartIsLocked(t *testing.T) {
	first := newUsedHost(t, createAuthority(t))
	directory, err := Open(vfs.Default, first.path, first.authority)
	requireNoError(t, err)
	defer directory.Close()
	for _, part := range subdirectories {
		path := t.TempDir()
		requireNoError(t, os.Symlink(first.getPath(string(part)), part.GetPath(vfs.Default, path)))
		if _, err := Open(vfs.Default, path, first.authority); err == nil || !strings.Contains(err.Error(), "another agent is using it") {
			t.Errorf("error for a shared %s is %v, expected a lock conflict", part, err)
		}
	}
}

func TestVolumeMountedAfterOpenIsNotWritten(t *testing.T) {
	for _, name := range []string{".", "raft", "disks"} {
		h := newUsedHost(t, createAuthority(t))
		directory, err := Open(vfs.Default, h.path, h.authority)
		requireNoError(t, err)
		requireNoError(t, directory.CheckMounts())
		manifestPath := filepath.Join(name, "manifest")
		h.unmountVolume(name)
		h.writeFiles(manifestPath)
		requireNoError(t, durable.ReplaceFile(directory.GetFS(), h.getPath(manifestPath), nil))
		h.requireFiles(manifestPath)
		if directory.CheckMounts() == nil {
			t.Errorf("the replacement of %q was not reported", name)
		}
		requireNoError(t, directory.Close())
	}
}

// listCrashStates runs operation, and returns what a power loss before each of its writes could leave.
func listCrashStates(files *vfs.MemFS, operation func(vfs.FS)) (states []*vfs.MemFS) {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	operation(errorfs.Wrap(files, errorfs.InjectorFunc(func(step errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if slices.Contains([]errorfs.OpKind{errorfs.OpMkdirAll, errorfs.OpRename, errorfs.OpRemove, errorfs.OpFileSync}, step.Kind) {
			for _, percent := range []int{0, 50, 100} {
				states = append(states, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})))
	return append(states, files.CrashClone(vfs.CrashCloneCfg{}))
}

func TestInterruptedInitIsRefusedUntilRepeated(t *testing.T) {
	first, second := createAuthority(t), createAuthority(t)
	for index, files := range listCrashStates(vfs.NewCrashableMem(), func(files vfs.FS) {
		_, err := CreateCluster(files, "/data", first)
		requireNoError(t, err)
	}) {
		_, storeErr := files.Stat("/data/raft/raft")
		if _, err := LoadAuthority(files, "/data", second.GetClusterID()); storeErr == nil && !errors.Is(err, ErrRefused) {
			t.Fatalf("crash %d: a join of another cluster returned %v, expected ErrRefused", index, err)
		}
		stored, loadErr := LoadAuthority(files, "/data", "")
		if _, err := CreateCluster(files, "/data", second); (err != nil) != (stored != nil && loadErr == nil) {
			t.Fatalf("crash %d: LoadAuthority returned %v and the repeated init %v, expected exactly one to succeed", index, loadErr, err)
		}
		stored, err := LoadAuthority(files, "/data", "")
		requireNoError(t, err)
		token, _ := durable.ReadFile(files, "/data/"+JoinTokenFile)
		cluster, _ := pki.GetTokenClusterID(string(token))
		if _, err := Open(files, "/data", stored); err != nil || cluster != stored.GetClusterID() {
			t.Fatalf("crash %d: Open returned %v with a token of cluster %q, expected %s", index, err, cluster, stored.GetClusterID())
		}
	}
}

func TestInterruptedOpenCanBeRepeated(t *testing.T) {
	authority := createAuthority(t)
	for name, test := range map[string]struct {
		removedPaths []string
		acceptedPart Part
		keepsHost    bool
	}{
		"first start":  {[]string{""}, "", false},
		"version 1":    {[]string{"identity", "raft/identity", "disks/identity", "standby/identity"}, "", true},
		"lost root":    {[]string{"identity", "authority", AddressFile, "raft"}, "", false},
		"absent disks": {[]string{"disks"}, "", true},
		"lost disks":   {[]string{"disks"}, Disks, true},
		"lost raft":    {[]string{"raft"}, Raft, false},
	} {
		t.Run(name, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			original, err := Open(files, "/data", authority)
			requireNoError(t, errors.Join(err, durable.ReplaceFile(files, "/data/"+AddressFile, nil), durable.ReplaceFile(files, "/data/"+replicaPath, nil)))
			for _, name := range test.removedPaths {
				path := filepath.Join("/data", name)
				requireNoError(t, errors.Join(files.RemoveAll(path), durable.SyncDirectory(files, filepath.Dir(path))))
			}
			if path := test.acceptedPart.GetPath(files, "/data"); test.acceptedPart != "" {
				requireNoError(t, errors.Join(durable.CreateDirectory(files, path), durable.ReplaceFile(files, filepath.Join(path, AcceptFile), nil)))
			}
			for index, crashed := range listCrashStates(files, func(files vfs.FS) {
				_, err := Open(files, "/data", authority)
				requireNoError(t, err)
			}) {
				if directory, err := Open(crashed, "/data", authority); err != nil || (directory.Host == original.Host) != test.keepsHost {
					t.Fatalf("crash %d: directory is %+v with error %v, after host %s", index, directory, err, original.Host)
				}
			}
		})
	}
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add([]byte(`{"version":2,"part":"root","cluster":"ab","host":"1","directory":"2","parts":{"raft":3}}`))
	f.Add([]byte(`{"version":3}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeIdentity(data); err == nil && (decoded.Version != identityVersion || decoded.Host == 0 && !decoded.IsInitializing) {
			t.Errorf("identity %+v was accepted", decoded)
		}
	})
}
