package diskprotocol

import "evac/internal/format/wire"

// Errors of disks. They keep their identity across the network.
var (
	// ErrDiskLost reports that no current copy is left, or that the disk has been deleted.
	ErrDiskLost = wire.NewError("blockstore.disk_lost", "disk is lost")
	// ErrDiskExists reports the creation of a disk that has been used.
	ErrDiskExists = wire.NewError("blockstore.disk_exists", "disk already exists")
	// ErrPartialImport reports that the disk has only a part of an image. Only an import can attach it.
	ErrPartialImport = wire.NewError("blockstore.partial_import",
		"the disk has only a part of an import; stop the VM, and repeat evac vm disk import or evac vm snapshot restore")
	// ErrCorrupt reports that every replica has lost the value of a block.
	ErrCorrupt = wire.NewError("blockstore.corrupt", "block checksum mismatch")
)
