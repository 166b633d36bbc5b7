package diskrecord

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

// maxHoldCount bounds the pins that HoldCheckpoint adds to one disk. They do not count toward MaxPinCount.
const maxHoldCount = 256

// ErrPinReserved rejects the removal of a pin that a restore may be about to read. See ReservePin.
var ErrPinReserved = wire.NewError("disk.pin_reserved", "a restore of the pinned checkpoint is beginning")

// IsHold reports whether HoldCheckpoint has added the pin.
func (p Pin) IsHold() bool { return !p.ExpiryTime.IsZero() }

// HoldCheckpoint adds the pin id for a reader of the given version, or extends it. It is rejected with
// ErrNoCheckpoint unless that version is pinned or the latest. Anybody may remove the hold after expiryTime.
func HoldCheckpoint(id string, version uint64, expiryTime time.Time) Command {
	return Command{Operation: operationHoldCheckpoint, PinID: id, Checkpoint: Checkpoint{Version: version, Time: expiryTime}}
}

// PinHeldCheckpoint is AddPin at createTime for the given version. It is rejected with ErrNoCheckpoint unless a hold keeps that.
func PinHeldCheckpoint(id string, version uint64, createTime time.Time) Command {
	return Command{Operation: operationPinHeldCheckpoint, PinID: id, Checkpoint: Checkpoint{Version: version}, PinTime: createTime}
}

func (c *Checkpoints) pinHeldCheckpoint(id string, version uint64, createTime time.Time) error {
	pin, sourceErr := Pin{ID: id, CreateTime: createTime}, error(nil)
	if index := slices.IndexFunc(c.Pins, func(hold Pin) bool { return hold.IsHold() && hold.Checkpoint.Version == version }); index >= 0 {
		pin.Checkpoint = c.Pins[index].Checkpoint
	} else {
		sourceErr = fmt.Errorf("version %d has no hold: %w", version, ErrNoCheckpoint)
	}
	return c.appendPin(pin, sourceErr, MaxPinCount)
}

// ReservePin precedes an import of the pin id that ends vmEpoch, the last epoch of the VM. From then on the pin is
// removed only by a proposer that has seen a later epoch, and therefore that import if it has begun. The command is
// rejected with ErrNoCheckpoint unless the pin has the given version.
func ReservePin(id string, version uint64, vmEpoch ids.Epoch) Command {
	return Command{Operation: operationReservePin, PinID: id, Checkpoint: Checkpoint{Version: version}, Epoch: vmEpoch}
}

// MovePinToLatest makes the pin id of the given version keep the latest checkpoint, which has the same content in other
// objects. It is rejected with ErrNoCheckpoint if that may differ or be damaged. A reserved pin stays as it is, because
// an unfinished import names its manifest.
func MovePinToLatest(id string, version uint64) Command {
	return Command{Operation: operationMovePin, PinID: id, Checkpoint: Checkpoint{Version: version}}
}

func (c *Checkpoints) movePinToLatest(id string, version uint64) error {
	index := slices.IndexFunc(c.Pins, func(pin Pin) bool { return pin.ID == id && pin.Checkpoint.Version == version && pin.ReservedEpoch == 0 })
	isLatestWhole := !c.NeedsRewrite && !c.Latest.HasCorruptBlocks && !c.Latest.IsImporting
	if index < 0 || !isLatestWhole || c.Latest.Version <= version || c.Latest.Stamp != c.Pins[index].Checkpoint.Stamp {
		return fmt.Errorf("version %d cannot replace version %d of pin %.80q: %w", c.Latest.Version, version, id, ErrNoCheckpoint)
	}
	c.Pins = slices.Clone(c.Pins)
	moved := c.Latest
	moved.Time = c.Pins[index].Checkpoint.Time
	c.Pins[index].Checkpoint = moved
	return nil
}

// IsLatestPinned reports whether the objects of Latest outlast the next checkpoint.
func (c Checkpoints) IsLatestPinned() bool {
	return slices.ContainsFunc(c.Pins, func(pin Pin) bool { return pin.Checkpoint.Version == c.Latest.Version })
}

// CountFreePins returns how many more pins AddPin accepts.
func (c *Checkpoints) CountFreePins() int { return MaxPinCount - len(c.Pins) + c.countHolds() }

func (c *Checkpoints) countHolds() (holdCount int) {
	for _, pin := range c.Pins {
		if pin.IsHold() {
			holdCount++
		}
	}
	return holdCount
}

func (c *Checkpoints) holdCheckpoint(id string, version uint64, expiryTime time.Time) error {
	sources := append(slices.Clip(c.Pins), Pin{Checkpoint: c.Latest})
	sourceIndex := slices.IndexFunc(sources, func(pin Pin) bool { return pin.Checkpoint.Version == version })
	index := slices.IndexFunc(c.Pins, func(pin Pin) bool { return pin.ID == id })
	switch {
	case id == "" || len(id) > MaxPinIDLength || expiryTime.IsZero() || index >= 0 && !c.Pins[index].IsHold():
		return fmt.Errorf("hold %.80q needs an expiry time, and an ID of 1 to %d bytes that no other pin has: %w", id, MaxPinIDLength, ErrInvalidCommand)
	case sourceIndex < 0 || version == 0:
		return fmt.Errorf("version %d is neither pinned nor the latest: %w", version, ErrNoCheckpoint)
	case index < 0 && c.countHolds() >= maxHoldCount:
		return fmt.Errorf("the limit is %d readers: %w", maxHoldCount, ErrTooManyPins)
	case index < 0:
		c.Pins = append(slices.Clip(c.Pins), Pin{ID: id, Checkpoint: sources[sourceIndex].Checkpoint, ExpiryTime: expiryTime})
	case expiryTime.After(c.Pins[index].ExpiryTime):
		c.Pins = slices.Clone(c.Pins)
		c.Pins[index].ExpiryTime = expiryTime
	}
	return nil
}

func (c *Checkpoints) reservePin(id string, version uint64, vmEpoch ids.Epoch) error {
	index := slices.IndexFunc(c.Pins, func(pin Pin) bool { return pin.ID == id && pin.Checkpoint.Version == version })
	if index < 0 {
		return fmt.Errorf("pin %.80q of version %d does not exist: %w", id, version, ErrNoCheckpoint)
	}
	c.Pins = slices.Clone(c.Pins)
	c.Pins[index].ReservedEpoch = max(c.Pins[index].ReservedEpoch, vmEpoch)
	return nil
}

func (c *Checkpoints) removePin(id string, version uint64, vmEpoch ids.Epoch) error {
	index := slices.IndexFunc(c.Pins, func(pin Pin) bool { return pin.ID == id && (version == 0 || version == pin.Checkpoint.Version) })
	if index < 0 {
		return nil
	} else if reserved := c.Pins[index].ReservedEpoch; reserved != 0 && vmEpoch <= reserved {
		return fmt.Errorf("pin %.80q is reserved at epoch %d, and its removal has epoch %d: %w", id, reserved, vmEpoch, ErrPinReserved)
	}
	c.Pins = slices.Delete(slices.Clone(c.Pins), index, index+1)
	return nil
}
