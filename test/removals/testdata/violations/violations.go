// Package violations destroys files in ways that a text search would miss.
package violations

import (
	renamed "os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var removeTree = renamed.RemoveAll

type wrapper struct{ vfs.FS }

func replaceReplica(files wrapper) error { return files.Rename("empty", "replica") }

func truncateReplica() error {
	file, _ := renamed.OpenFile("replica", renamed.O_WRONLY|renamed.O_TRUNC, 0)
	return file.Truncate(int64(time.Second.Truncate(time.Hour)))
}
