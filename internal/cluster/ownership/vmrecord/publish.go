package vmrecord

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	// PublishedSlotCount is the number of public ports that a VM has for its published ports.
	PublishedSlotCount = 64
	// MaxPublishedPortCount keeps the guest's state within one packet. It also leaves a slot for each port of an update
	// that no port of the previous spec had.
	MaxPublishedPortCount = PublishedSlotCount / 2

	// OutboundNAT and OutboundNone are the texts of Spec.HasOutboundNAT.
	OutboundNAT, OutboundNone = "nat", "none"
)

// PublishedPort is a port of the guest that clients reach at the public address of the VM's pool.
type PublishedPort struct {
	IsUDP bool   `cbor:"1,keyasint,omitempty"`
	Port  uint16 `cbor:"2,keyasint"`
	// Slot is the offset of the public port in the VM's block. TCP and UDP share the slot of one Port.
	Slot uint8 `cbor:"3,keyasint,omitempty"`
}

// GetProtocol returns "tcp" or "udp".
func (p PublishedPort) GetProtocol() string {
	if p.IsUDP {
		return "udp"
	}
	return "tcp"
}

func (p PublishedPort) String() string { return fmt.Sprintf("%s/%d", p.GetProtocol(), p.Port) }

// comparePublished ignores the slots.
func comparePublished(a, b PublishedPort) int {
	return cmp.Or(cmp.Compare(a.Port, b.Port), cmp.Compare(a.GetProtocol(), b.GetProtocol()))
}

// ParsePublished returns the ports of texts such as "tcp/443", in order, without repetitions, and with the slots of a new VM.
func ParsePublished(texts []string) (ports []PublishedPort, err error) {
	for _, text := range texts {
		protocol, portText, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "/")
		port, err := strconv.ParseUint(portText, 10, 16)
		if protocol != "tcp" && protocol != "udp" || err != nil || port == 0 {
			return nil, fmt.Errorf("%w: published port %.40q must be tcp/PORT or udp/PORT, with one port from 1 to 65535", ErrInvalidSpec, text)
		}
		ports = append(ports, PublishedPort{IsUDP: protocol == "udp", Port: uint16(port)})
	}
	slices.SortFunc(ports, comparePublished)
	if ports = slices.Compact(ports); len(ports) > MaxPublishedPortCount {
		return nil, fmt.Errorf("%w: %d published ports exceed the limit of %d", ErrInvalidSpec, len(ports), MaxPublishedPortCount)
	}
	return assignSlots(ports, nil), nil
}

// FormatPublished is the inverse of ParsePublished.
func FormatPublished(ports []PublishedPort) (texts []string) {
	for _, port := range ports {
		texts = append(texts, port.String())
	}
	return texts
}

// ParseOutbound returns the value of Spec.HasOutboundNAT. An empty text is OutboundNone.
func ParseOutbound(text string) (hasOutboundNAT bool, err error) {
	mode := strings.ToLower(strings.TrimSpace(text))
	if mode != "" && mode != OutboundNAT && mode != OutboundNone {
		return false, fmt.Errorf("%w: outbound is %.40q, expected %s or %s", ErrInvalidSpec, text, OutboundNAT, OutboundNone)
	}
	return mode == OutboundNAT, nil
}

// assignSlots keeps the slots of previous. A new port takes none of them, so the clients of a removed port do not reach it.
func assignSlots(ports, previous []PublishedPort) []PublishedPort {
	ports, known := slices.Clone(ports), slices.Clone(previous)
	for index := range ports {
		assigned := &ports[index]
		if knownIndex := slices.IndexFunc(known, func(other PublishedPort) bool { return other.Port == assigned.Port }); knownIndex >= 0 {
			assigned.Slot = known[knownIndex].Slot
			continue
		}
		for assigned.Slot = 0; slices.ContainsFunc(known, func(other PublishedPort) bool { return other.Slot == assigned.Slot }); {
			assigned.Slot++
		}
		known = append(known, *assigned)
	}
	return ports
}

// WithSlotsOf returns s with the public ports that previous has for the same ports of the guest.
func (s Spec) WithSlotsOf(previous Spec) Spec {
	s.Published = assignSlots(s.Published, previous.Published)
	return s
}

// UsesPublicAddress reports whether the VM needs an address in a pool with a public address.
func (s Spec) UsesPublicAddress() bool { return s.HasOutboundNAT || len(s.Published) > 0 }

// hasEqualPublicAccess ignores the slots, which no operator chooses.
func (s Spec) hasEqualPublicAccess(other Spec) bool {
	return s.HasOutboundNAT == other.HasOutboundNAT && slices.CompareFunc(s.Published, other.Published, comparePublished) == 0
}
