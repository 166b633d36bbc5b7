package replicastore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestDirectDescriptorIsClosedOnlyWhenIdle(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "data"))
	requireNoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		var direct directFile
		shared := direct.acquireFile(file.Fd(), "data")
		if shared == nil {
			t.Skip("the file system has no direct I/O")
		}
		if direct.acquireFile(file.Fd(), "data") != shared {
			t.Fatal("concurrent transfers have different descriptors")
		}
		for _, expected := range []error{nil, os.ErrClosed} {
			direct.releaseFile()
			time.Sleep(2 * directIdleTimeout)
			if _, err := shared.WriteAt(acquireSlotBuffer()[:], 0); !errors.Is(err, expected) {
				t.Fatalf("error is %v with %d users, expected %v", err, direct.userCount, expected)
			}
		}
	})
}
