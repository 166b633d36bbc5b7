package durable

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, files vfs.FS, path string) string {
	t.Helper()
	data, err := ReadFile(files, path)
	requireNoError(t, err)
	return string(data)
}

func TestReplacementIsAtomicAndDurableAcrossPowerLoss(t *testing.T) {
	const path = "/first/second/file"
	memory := vfs.NewCrashableMem()
	requireNoError(t, CreateDirectory(memory, "/first/second"))
	requireNoError(t, ReplaceFile(memory, path, []byte("old content")))
	random := rand.New(rand.NewPCG(1, 2))
	crashing := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			crashed := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			if content := readFile(t, crashed, path); content != "old content" && content != "new" {
				t.Errorf("content is %q after a power loss before operation %v", content, operation)
			}
		}
		return nil
	}))
	requireNoError(t, ReplaceFile(crashing, path, []byte("new")))
	if content := readFile(t, memory.CrashClone(vfs.CrashCloneCfg{}), path); content != "new" {
		t.Errorf("content is %q after a power loss, expected \"new\"", content)
	}
}

func TestReplacementIsPrivateAndIgnoresStaleTemporaryFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path+".tmp", []byte("longer stale content"), 0o600))
	requireNoError(t, ReplaceFile(vfs.Default, path, []byte("new")))
	info, err := os.Stat(path)
	requireNoError(t, err)
	if content := readFile(t, vfs.Default, path); content != "new" || info.Mode().Perm() != 0o600 {
		t.Errorf("file has content %q and mode %v, expected \"new\" and 0600", content, info.Mode())
	}
}

func TestExclusiveRenameKeepsExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path+".tmp", []byte("first"), 0o600))
	requireNoError(t, RenameFileExclusive(path+".tmp", path))
	requireNoError(t, os.WriteFile(path+".tmp", []byte("second"), 0o600))
	err := RenameFileExclusive(path+".tmp", path)
	if content := readFile(t, vfs.Default, path); !errors.Is(err, fs.ErrExist) || content != "first" {
		t.Errorf("content is %q with error %v, expected \"first\" and fs.ErrExist", content, err)
	}
}
