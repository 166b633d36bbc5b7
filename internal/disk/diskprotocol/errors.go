package diskprotocol

import "evac/internal/format/wire"

// Errors of disks. They keep their identity across the network.
var (
	// ErrDiskLost reports that no current copy is left, or that the disk has been deleted.
	ErrDiskLost = wire.NewError("blockstore.disk_lost", "disk is lost")
	// ErrDiskExists reports the creation of a disk that has been used.
	ErrDiskExists = wire.NewError("blockstore.disk_exists", "disk already exists")
	// ErrCorrupt reports that every replica has lost the value of a block.
	ErrCorrupt = wire.NewError("blockstore.corrupt", "block checksum mismatch")
)
