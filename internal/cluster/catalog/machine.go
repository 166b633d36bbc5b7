package catalog

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/klauspost/compress/s2"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/wire"
)

// The keys of a shard's state.
const (
	entryPrefix      = "vm/"      // + name: Entry
	namePrefix       = "name/"    // + VM ID: name
	addressPrefix    = "address/" // + address: the VM ID that has claimed it, or version1Claim
	pendingPrefix    = "pending/" // + name: present while the entry is not EntryActive
	eventPrefix      = "event/"   // + index in hexadecimal: Event
	nextAddressKey   = "next-address"
	nextEventKey     = "next-event"
	lastHostEventKey = "last-host-event"

	generationStartPrefix = "generation-start/"  // + generation in hexadecimal: the index of its first event
	eventIDPrefix         = "event-id/"          // + event ID: present for a retained event that no VM record holds
	retainedPrefix        = "retained/"          // + address: the end of its AddressRetention in Unix seconds
	hostPrefix            = "host/"              // + host ID: HostEntry
	downHostPrefix        = "down-host/"         // + role, "/" and name: HostEntry
	replacementPrefix     = "replacement/"       // + name: PendingReplacement
	nextPoolAddressPrefix = "next-pool-address/" // + prefix of a pool: an index among its addresses in this shard
	provisionalPrefix     = "provisional/"       // + address: the VM ID to which a rebuild has given it, until that VM confirms it
	rebuiltGenerationKey  = "rebuilt-generation"
	eventGenerationKey    = "event-generation"

	tombstonePrefix     = "tombstone/"      // + VM ID: present for a recently removed VM
	tombstoneSlotPrefix = "tombstone-slot/" // + index in a ring: VM ID
	tombstoneCountKey   = "tombstone-count"
)

// command has exactly one operation field set.
type command struct {
	Register  *registerCommand `cbor:"1,keyasint,omitempty" v1:"Register"`
	SetState  *stateCommand    `cbor:"2,keyasint,omitempty" v1:"SetState"`
	Publish   *Summary         `cbor:"3,keyasint,omitempty" v1:"Publish"`
	Unstage   *entryKey        `cbor:"50,keyasint,omitempty"`
	Remove    *entryKey        `cbor:"4,keyasint,omitempty" v1:"Remove"`
	HostEvent *Event           `cbor:"5,keyasint,omitempty" v1:"HostEvent"`
	// PublishBatch is the encoding of a []Summary, compressed with DEFLATE.
	PublishBatch []byte `cbor:"6,keyasint,omitempty" v1:"PublishBatch"`
	// DeliveryCursor is the index of the first event that the webhook has not acknowledged.
	DeliveryCursor *uint64         `cbor:"7,keyasint,omitempty" v1:"DeliveryCursor"`
	SetSetting     *settingCommand `cbor:"8,keyasint,omitempty"`
	AppendHistory  *historyCommand `cbor:"9,keyasint,omitempty"`
	Restore        *Summary        `cbor:"10,keyasint,omitempty"`
	AddLender      *lenderCommand  `cbor:"11,keyasint,omitempty"`
	ClaimAddress   *claimCommand   `cbor:"12,keyasint,omitempty"`
	SetAddress     *addressCommand `cbor:"13,keyasint,omitempty"`
	Adopt          *adoptCommand   `cbor:"14,keyasint,omitempty"`
	FinishRebuild  *finishCommand  `cbor:"15,keyasint,omitempty"`
	AddHost        *HostEntry      `cbor:"16,keyasint,omitempty"`
	RemoveHost     ids.HostID      `cbor:"17,keyasint,omitempty"`

	CancelReplacement *entryKey     `cbor:"320,keyasint,omitempty"`
	Yield             *yieldCommand `cbor:"450,keyasint,omitempty"`
	HostPools         *poolCommand  `cbor:"440,keyasint,omitempty"`
	// ForwardedEvent leaves the outbox.
	ForwardedEvent EventID `cbor:"441,keyasint,omitempty"`

	// The other fields are not operations.

	// Time is the proposer's clock. It is zero in the commands of version 1, which keep their effect.
	Time time.Time `cbor:"18,keyasint,omitzero"`
	// Generation, unless nil, is the only generation of the shard in which the command applies.
	Generation *multiraft.Generation `cbor:"19,keyasint,omitempty"`
	// EventSubject, unless nil, is the host that HostEvent is about. The shard records it before the event applies.
	EventSubject *HostEntry `cbor:"430,keyasint,omitempty"`
	// OmitsRestartedGateway makes RemoveHost add no event for a gateway whose name another live gateway has.
	OmitsRestartedGateway bool `cbor:"431,keyasint,omitempty"`
}

// query has exactly one operation field set.
type query struct {
	Name        string      `cbor:"1,keyasint,omitempty"`
	ListEntries bool        `cbor:"2,keyasint,omitempty"`
	Events      *eventQuery `cbor:"3,keyasint,omitempty"`
	// UndeliveredCount is the maximum length of the Batch to return.
	UndeliveredCount uint64   `cbor:"4,keyasint,omitempty"`
	Settings         bool     `cbor:"5,keyasint,omitempty"`
	VM               ids.VMID `cbor:"6,keyasint,omitempty"`
	// FreeAddressIn asks whether the shard has a free address in that network.
	FreeAddressIn *netip.Prefix `cbor:"7,keyasint,omitempty"`
	// ProvisionalAddress asks for the result of getProvisionalHolder.
	ProvisionalAddress netip.Addr `cbor:"430,keyasint,omitzero"`
	HostPools          bool       `cbor:"440,keyasint,omitempty"`
	PoolLease          bool       `cbor:"441,keyasint,omitempty"`

	// Shard is the shard that is asked.
	Shard Shard `cbor:"8,keyasint,omitempty"`
	// Scope limits FreeAddressIn.
	Scope AddressScope `cbor:"420,keyasint,omitzero"`
	// Time is the caller's clock, for FreeAddressIn.
	Time time.Time `cbor:"261,keyasint,omitzero"`
	// Containing limits ListEntries to those whose encoding has this text, which saves decoding the others.
	Containing string `cbor:"260,keyasint,omitempty"`
	// IncludesReplacements makes Name and ListEntries also return an entry for each PendingReplacement.
	IncludesReplacements bool `cbor:"320,keyasint,omitempty"`
	// Known makes ListEntries return only the hashes of those entries.
	Known knownEntries `cbor:"500,keyasint,omitzero"`
}

// Machine is the state machine of every shard.
type Machine struct{}

// Apply implements multiraft.Machine.
func (Machine) Apply(state *multiraft.State, data []byte) ([]byte, error) {
	request, _, err := wire.DecodeVersioned[command](data)
	if err != nil {
		return nil, err
	}
	shard := shardState{State: state, commandTime: request.Time}
	if err := shard.validateCommand(request); err != nil {
		return nil, err
	}
	switch {
	case request.Register != nil:
		entry, err := shard.registerEntry(*request.Register)
		return wire.Encode(entry), err
	case request.SetState != nil:
		return nil, shard.setEntryState(*request.SetState)
	case request.Publish != nil:
		return nil, shard.publishSummary(*request.Publish)
	case request.PublishBatch != nil:
		rejections, err := shard.publishBatch(request.PublishBatch)
		return wire.Encode(rejections), err
	case request.Unstage != nil:
		return nil, shard.unstageEntry(*request.Unstage)
	case request.Remove != nil:
		return nil, shard.removeEntry(*request.Remove)
	case request.CancelReplacement != nil:
		shard.cancelReplacement(*request.CancelReplacement)
		return nil, nil
	case request.DeliveryCursor != nil:
		shard.advanceDeliveryCursor(*request.DeliveryCursor)
		return nil, nil
	case request.SetSetting != nil:
		return nil, shard.setSetting(*request.SetSetting)
	case request.AppendHistory != nil:
		return nil, shard.appendHistory(*request.AppendHistory)
	case request.Restore != nil:
		entry, err := shard.restoreEntry(*request.Restore)
		return wire.Encode(entry), err
	case request.AddLender != nil:
		return nil, shard.addLender(*request.AddLender)
	case request.ClaimAddress != nil:
		claim, err := shard.claimAddress(*request.ClaimAddress)
		if err != nil || !request.ClaimAddress.UpdatesEntry {
			return wire.Encode(claim), err
		}
		entry, err := shard.setAddress(addressCommand{VM: request.ClaimAddress.VM, Claim: claim})
		return wire.Encode(entry), err
	case request.SetAddress != nil:
		entry, err := shard.setAddress(*request.SetAddress)
		return wire.Encode(entry), err
	case request.Yield != nil:
		return nil, shard.yieldEntry(*request.Yield)
	case request.HostPools != nil:
		refusals, err := shard.applyPoolCommand(*request.HostPools)
		return wire.Encode(refusals), err
	case request.ForwardedEvent != "":
		shard.removeFromOutbox(request.ForwardedEvent)
		return nil, nil
	case request.Adopt != nil:
		return nil, shard.adoptVM(*request.Adopt)
	case request.FinishRebuild != nil:
		return nil, shard.finishRebuild(*request.FinishRebuild)
	case request.AddHost != nil:
		shard.addHost(*request.AddHost)
		return nil, nil
	case request.RemoveHost != 0:
		return nil, shard.removeHost(request.RemoveHost, request.OmitsRestartedGateway)
	case request.HostEvent != nil:
		return nil, shard.appendHostEvent(*request.HostEvent, request.EventSubject)
	}
	return nil, fmt.Errorf("catalog command has no known operation: %w", wire.ErrUnknownFormat)
}

// Query implements multiraft.Machine. Results are compressed, because listings repeat much text.
func (Machine) Query(state *multiraft.State, data []byte) ([]byte, error) {
	request, err := wire.Decode[query](data)
	if err != nil {
		return nil, err
	}
	shard := shardState{State: state, commandTime: request.Time}
	var result any
	switch {
	case shard.needsRebuild() && request.Events == nil && request.UndeliveredCount == 0:
		err = ErrRebuilding
	case request.VM != 0:
		result, err = shard.getEntryByID(request.VM)
	case request.FreeAddressIn != nil:
		_, _, result = shard.findFreeAddress(request.Shard, *request.FreeAddressIn, request.Scope)
	case request.ProvisionalAddress.IsValid():
		result = shard.getProvisionalHolder(request.ProvisionalAddress)
	case request.ListEntries:
		entries := request.Known.abbreviateEntries(state, request.Containing)
		if request.IncludesReplacements {
			for _, pending := range shard.listReplacements() {
				entries = append(entries, wire.Encode(pending.buildEntry()))
			}
		}
		result = entries
	case request.UndeliveredCount > 0:
		result, err = shard.readUndeliveredEvents(request.Shard, request.UndeliveredCount)
	case request.HostPools:
		result, err = shard.loadPoolState()
	case request.PoolLease:
		result = shard.getPoolLease()
	case request.Settings:
		result, err = shard.listSettings()
	case request.Events != nil:
		result, err = shard.listEvents(request.Shard, *request.Events)
	case request.IncludesReplacements && shard.getReplacement(request.Name).ReplacedVM != 0:
		result = shard.getReplacement(request.Name).buildEntry()
	default:
		result, err = shard.getEntry(request.Name)
	}
	return s2.Encode(nil, wire.Encode(result)), err //nolint:staticcheck // s2 is deprecated, but its format is stable.
}

type shardState struct {
	*multiraft.State
	// commandTime is the Time of the command that is being applied.
	commandTime time.Time
}

func (s shardState) isVersion1Command() bool { return s.commandTime.IsZero() }

// validateCommand rejects what depends on complete knowledge of the VMs while the shard lacks it.
func (s shardState) validateCommand(request command) error {
	isRebuildStep := request.Adopt != nil || request.FinishRebuild != nil
	isIndependent := request.Remove != nil || request.HostEvent != nil || request.DeliveryCursor != nil
	switch {
	case s.isVersion1Command():
	case request.Generation != nil && *request.Generation != s.GetGeneration():
		return fmt.Errorf("the command is for generation %d of the catalog shard, which has generation %d", *request.Generation, s.GetGeneration())
	case isRebuildStep && !s.needsRebuild():
		return errRebuilt
	case s.needsRebuild() && !isRebuildStep && !isIndependent:
		return ErrRebuilding
	}
	return nil
}

func (s shardState) getCounter(key string) uint64 {
	value, _ := wire.Decode[uint64](s.Get(key)) // An absent counter is zero.
	return value
}
