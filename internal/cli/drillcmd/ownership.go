package drillcmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"
)

// prepareOwnershipTransfer precedes the creation of outputDirectory. Under sudo, the function that it
// returns gives the invoking user the named entries of outputDirectory, and those directories of its path
// that do not exist yet.
func prepareOwnershipTransfer(command *cobra.Command, outputDirectory string, names ...string) (transferOwnership func()) {
	userID, userErr := strconv.Atoi(os.Getenv("SUDO_UID"))
	groupID, groupErr := strconv.Atoi(os.Getenv("SUDO_GID"))
	if userErr != nil || groupErr != nil || os.Geteuid() != 0 {
		return func() {}
	}
	var newDirectories []string
	for path := filepath.Clean(outputDirectory); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			newDirectories = append(newDirectories, path)
		}
	}
	return func() {
		err := changeOwners(outputDirectory, names, userID, groupID)
		for _, path := range newDirectories {
			err = errors.Join(err, os.Lchown(path, userID, groupID))
		}
		if err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "Files in %s still belong to root: %v\n", outputDirectory, err)
		}
	}
}

// changeOwners is recursive, and follows no symbolic link out of directory.
func changeOwners(directory string, names []string, userID, groupID int) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, name := range names {
		err = errors.Join(err, fs.WalkDir(root.FS(), name, func(path string, _ fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil // A drill that could not run has no report.
			}
			return errors.Join(err, root.Lchown(path, userID, groupID))
		}))
	}
	return err
}
