package qemu

import (
	"bytes"
	"context"

	"evac/internal/vm/driver"
)

// SeaBIOS starts the first sector of a disk only if it has bootSignature at bootSignatureOffset. A GUID partition table, which UEFI boots, has it too.
const bootSignatureOffset = 510

var bootSignature = []byte{0x55, 0xaa}

// CheckBoot implements driver.BootChecker. A guest that has configured its network answers the ARP request, so
// the next call finds that out also after a migration or an agent restart.
func (i *instance) CheckBoot(ctx context.Context) error {
	if i.link.hasUsedIPv4.Load() {
		return nil
	}
	i.link.sendARPRequest()
	if i.config.Options["kernel"] == "" && !i.hasBootSignature {
		block := make([]byte, driver.BlockSize)
		if err := i.config.Disk.ReadAt(ctx, block, 0); err != nil {
			return err
		}
		if i.hasBootSignature = bytes.HasPrefix(block[bootSignatureOffset:], bootSignature); !i.hasBootSignature {
			return driver.ErrNoBootSector
		}
	}
	return driver.ErrNoNetwork
}
