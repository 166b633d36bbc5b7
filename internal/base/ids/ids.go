// Package ids defines the identifiers and epochs that the other packages exchange.
package ids

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strconv"
)

// HostID identifies the data directory of an agent or one process of a gateway. A host that
// returns with an empty data directory has a new HostID. Zero means no host.
type HostID uint64

// GetGatewayID returns the upper half of id, which all processes of one gateway share.
func (id HostID) GetGatewayID() HostID { return id >> 32 << 32 }

// Incarnation identifies one start of an agent process. It is random, not ordered.
type Incarnation uint64

// VMID identifies a VM together with its disk and its address. It is never reused.
type VMID uint64

// BootID identifies one boot of a guest. A live migration preserves it.
type BootID uint64

// Epoch orders the owners of a VM. The VM group allocates epochs, and the disk and address
// groups copy them. Epochs increase but are not consecutive.
type Epoch uint64

// GroupKind selects the state machine of a Raft group.
type GroupKind uint8

// The values are part of the disk and wire formats.
const (
	KindVM GroupKind = iota + 1
	KindDisk
	KindAddress
	KindCatalog
)

// GroupID identifies a Raft group. Key is a VMID, or a shard index for KindCatalog.
type GroupID struct {
	_    struct{} `cbor:",toarray"`
	Kind GroupKind
	Key  uint64
}

// New returns a random, non-zero identifier.
func New[ID ~uint64]() ID {
	var buffer [8]byte
	_, _ = rand.Read(buffer[:]) // crypto/rand.Read does not return errors.
	return ID(max(binary.LittleEndian.Uint64(buffer[:]), 1))
}

// Parse is the inverse of the String methods of the random identifiers.
func Parse[ID ~uint64](text string) (ID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("identifier %q is not a 64-bit hexadecimal number", text)
	}
	return ID(value), nil
}

// FormatOptional returns the text of a random identifier, or "" if it is zero.
func FormatOptional[ID ~uint64](id ID) string {
	if id == 0 {
		return ""
	}
	return formatID(id)
}

// GetGroup returns the ID of the VM's group of the given kind.
func (id VMID) GetGroup(kind GroupKind) GroupID { return GroupID{Kind: kind, Key: uint64(id)} }

func (id HostID) String() string      { return formatID(id) }
func (id Incarnation) String() string { return formatID(id) }
func (id VMID) String() string        { return formatID(id) }
func (id BootID) String() string      { return formatID(id) }
func (id GroupID) String() string     { return id.Kind.String() + "/" + formatID(id.Key) }

func (kind GroupKind) String() string {
	switch kind {
	case KindVM:
		return "vm"
	case KindDisk:
		return "disk"
	case KindAddress:
		return "address"
	case KindCatalog:
		return "catalog"
	}
	return "kind-" + strconv.Itoa(int(kind))
}

func formatID[ID ~uint64](id ID) string { return fmt.Sprintf("%016x", uint64(id)) }
