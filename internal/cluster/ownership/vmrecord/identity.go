package vmrecord

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"evac/internal/cluster/multiraft"
)

// Identity holds what the catalog grants a VM.
type Identity struct {
	Name              string               `cbor:"1,keyasint"`
	Address           netip.Addr           `cbor:"2,keyasint"`
	AddressGeneration multiraft.Generation `cbor:"3,keyasint,omitempty"`
	NameGeneration    multiraft.Generation `cbor:"4,keyasint,omitempty"`
}

type identityChange struct {
	Expected Identity `cbor:"1,keyasint"`
	Granted  Identity `cbor:"2,keyasint"`
}

// GetIdentity returns the VM's name and address.
func (r *Record) GetIdentity() Identity {
	return Identity{Name: r.Spec.Name, Address: r.Address, AddressGeneration: r.AddressGeneration, NameGeneration: r.NameGeneration}
}

// NeedsAddress reports whether the VM has lost its address in a conflict while no other was free.
func (r *Record) NeedsAddress() bool { return !r.Address.IsValid() && r.Intent != IntentDeleted }

// SetIdentity replaces the identity expected by the one that a recovered catalog has granted. If that
// has another name or address, the VM is stopped and reports the conflict.
func SetIdentity(expected, granted Identity) Command {
	return Command{Operation: operationSetIdentity, Time: time.Now(), IdentityChange: identityChange{Expected: expected, Granted: granted}}
}

func (r *Record) setIdentity(command Command) error {
	previous, granted := r.GetIdentity(), command.IdentityChange.Granted
	if previous == granted {
		return errNoChange
	}
	if previous != command.IdentityChange.Expected {
		return r.newConflict("its identity is %+v, expected %+v", previous, command.IdentityChange.Expected)
	}
	r.Spec.Name, r.NameGeneration = granted.Name, granted.NameGeneration
	r.Address, r.AddressGeneration = granted.Address, granted.AddressGeneration
	var lostParts []string
	if previous.Name != granted.Name {
		lostParts = append(lostParts, "its name "+previous.Name)
	}
	if previous.Address != granted.Address && previous.Address.IsValid() {
		lostParts = append(lostParts, "its address "+previous.Address.String())
	}
	if len(lostParts) == 0 || r.Intent == IntentDeleted {
		return nil
	}
	r.Intent, r.IsRestarting = IntentStopped, false
	r.Conflict = fmt.Sprintf("a recovered catalog gave %s to another VM; this VM is stopped and keeps its disk", strings.Join(lostParts, " and "))
	r.appendEvent(command.Time, Event{Type: EventConflict, Cause: CauseRecovery, Message: r.Conflict})
	return nil
}
