//go:build cluster

package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A host starts on what lies under the mount point of its data directory, and the volume is mounted
// while the agent runs.
func TestLateRootVolumeIsUsedAfterRestart(t *testing.T) {
	for name, hasOldCopy := range map[string]bool{"EmptyMountPoint": false, "OldCopy": true} {
		t.Run(name, func(t *testing.T) {
			runInSandbox(t, func(directory string) {
				f := startFixture(t, directory, "")
				vm := f.createVM("ledger")
				host := vm.DiskReplicas[0].Host
				if host == vm.Host {
					host = vm.DiskReplicas[1].Host
				}
				f.avoidHost(host)
				dataPath, volumePath, underlyingPath := f.nodes[host].DataDirectory, filepath.Join(directory, "volume"), filepath.Join(directory, "underlying")
				requireNoError(t, errors.Join(os.Mkdir(volumePath, 0o700), os.Mkdir(underlyingPath, 0o700)))
				if hasOldCopy {
					f.crashHost(host)
					requireNoError(t, os.CopyFS(underlyingPath, os.DirFS(dataPath)))
					f.startNodes(host)
					f.waitUntilConverged(vm)
				}
				writer := startDiskWriter(t, vm)
				writer.waitForWrites(writerBlockCount / 4)

				f.crashHost(host)
				mountDirectory(t, dataPath, volumePath)
				mountDirectory(t, underlyingPath, dataPath)
				expectedFiles := describeFiles(t, volumePath)
				f.startNodes(host)
				mountDirectory(t, volumePath, dataPath)
				waitUntil(t, "the agent has exited", func() error {
					if len(f.exitedNodes) == 0 {
						return errors.New("it is running")
					}
					return nil
				})
				f.crashHost(host)
				if files := describeFiles(t, volumePath); files != expectedFiles {
					t.Errorf("the volume holds\n%s\nexpected it unchanged:\n%s", files, expectedFiles)
				}

				f.startNodes(host)
				writer.stopWriting()
				f.waitUntilConverged(vm)
				writer.verifyBlocks()
				f.requireSameBoot(vm)
			})
		})
	}
}

func mountDirectory(t *testing.T, source, target string) {
	t.Helper()
	requireNoError(t, unix.Mount(source, target, "", unix.MS_BIND, ""))
	t.Cleanup(func() { requireNoError(t, unix.Unmount(target, unix.MNT_DETACH)) })
}

// describeFiles returns the path and the modification time of everything under root.
func describeFiles(t *testing.T, root string) (description string) {
	t.Helper()
	requireNoError(t, filepath.Walk(root, func(path string, info os.FileInfo, err error) error {
		if err == nil {
			description += path + " " + info.ModTime().String() + "\n"
		}
		return err
	}))
	return description
}
