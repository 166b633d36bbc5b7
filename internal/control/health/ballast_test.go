package health

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/durable"
)

func TestFileThatIsOverwrittenInPlaceUsesTheBallast(t *testing.T) {
	directory := t.TempDir()
	ballast, err := OpenBallast(&quotaFS{FS: vfs.Default, usage: vfs.DiskUsage{TotalBytes: ballastDivisor << 20}}, directory)
	if err != nil {
		t.Fatal(err)
	}
	defer ballast.Close()
	requiredBytes := int64(ballastStepBytes)
	fullFS := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		if ballast.getMissingBytes() < requiredBytes {
			return unix.ENOSPC
		}
		return nil
	}))
	file, err := durable.OpenFile(ballast.WrapFS(fullFS), filepath.Join(directory, "marks"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	requiredBytes += ballastStepBytes
	if byteCount, err := file.WriteAt(make([]byte, 4096), 0); err != nil || byteCount != 4096 || ballast.getMissingBytes() != requiredBytes {
		t.Errorf("WriteAt returned %d, %v and released %d bytes, expected %d", byteCount, err, ballast.getMissingBytes(), requiredBytes)
	}
}
