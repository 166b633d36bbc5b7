package linksched

import "strconv"

// Class is a traffic class. A lower value has strict priority over a higher one.
type Class uint8

// The values are part of the wire format.
const (
	// ClassControl carries Raft, liveness, RPCs and post-copy page faults. It is never delayed.
	ClassControl Class = iota
	// ClassGuestIO carries guest disk I/O and guest packets. Its senders wait for their shares (guests.go).
	ClassGuestIO
	// ClassUrgentRepair copies disks that are about to lose their last replica.
	ClassUrgentRepair
	// ClassMigration carries guest memory.
	ClassMigration
	// ClassRepair restores the replica count of disks.
	ClassRepair
	// ClassStandby carries standby copies of guest memory.
	ClassStandby

	// ClassCount is the number of classes.
	ClassCount = iota
)

// IsPaced reports whether a Flow of the class waits for grants.
func (c Class) IsPaced() bool { return c > ClassGuestIO }

func (c Class) String() string {
	if c >= ClassCount {
		return "class-" + strconv.Itoa(int(c))
	}
	return [ClassCount]string{"control", "guest_io", "urgent_repair", "migration", "repair", "standby"}[c]
}
