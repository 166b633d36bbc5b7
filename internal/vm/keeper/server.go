// Package keeper keeps an agent's file descriptors open while no agent runs.
//
// The keeper is a process that the agent starts, one per host. It stores entries, each a few bytes with
// named descriptors, and interprets none of them. It is on no data path and is not the parent of any guest:
// an agent whose keeper ends starts another and stores its entries again.
//
// It serves one agent at a time, on a SOCK_SEQPACKET socket in the abstract namespace. Both ends require
// the peer to have their own user ID. On each connection it first sends all entries and then operationEnd.
// It exits when it has neither an agent nor entries, or when no agent has claimed them for the orphan timeout.
//
// The agent replaces a keeper that has ended within 0.2 s. The next agent resumes a guest once the VM's group has confirmed its
// epoch, and the guest then repeats its unacknowledged disk requests. A migration that was not committed is aborted. The VM
// restarts with the cause agent_restart if five agents in a row have ended before, or within 5 s after, they had connected its
// guest. Of the placement rules, only the agent's name and memory apply to a reattached guest.
//
// The next agent also frees the host's standby files, which delays its start. That is not measured for more than 16 GiB.
package keeper

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/format/wire"
	"evac/internal/vm/driver"
)

const (
	// OrphanTimeout is how long guests outlive their agent. It far exceeds the failure timeout, because no VM
	// fails over while most agents are down.
	OrphanTimeout = time.Minute

	// protocolVersion may differ between a keeper and an agent after an upgrade.
	protocolVersion    = 1
	listenerDescriptor = 3
	network            = "unixpacket"
	maxMessageBytes    = 64 << 10
	maxDescriptorCount = 32
)

type operation uint8

const (
	operationPut operation = iota + 1
	// operationRemove carries the write end of a pipe, which the keeper closes after the entry's descriptors.
	operationRemove
	// operationClaim stops the orphan timeout until the connection ends.
	operationClaim
	operationEnd
)

// EntryID identifies an entry. It is random, except for progressEntryID.
type EntryID uint64

// progressEntryID is fixed, so that an agent can remove that entry without having received it.
const progressEntryID EntryID = 1

type message struct {
	Version   int     `cbor:"1,keyasint"`
	Operation uint8   `cbor:"2,keyasint"`
	ID        EntryID `cbor:"3,keyasint,omitempty"`
	Data      []byte  `cbor:"4,keyasint,omitempty"`
	// Names has one element for each descriptor of an entry.
	Names []string `cbor:"5,keyasint,omitempty"`
}

// packet is a message with its descriptors.
type packet struct {
	message
	descriptors []int
}

func newPacket(kind operation, id EntryID, descriptors ...int) packet {
	return packet{message{Version: protocolVersion, Operation: uint8(kind), ID: id}, descriptors}
}

func (p packet) closeDescriptors() {
	for _, descriptor := range p.descriptors {
		_ = unix.Close(descriptor)
	}
}

func writePacket(connection *net.UnixConn, sent packet) error {
	var rights []byte
	if len(sent.descriptors) > 0 {
		rights = unix.UnixRights(sent.descriptors...)
	}
	_, _, err := connection.WriteMsgUnix(wire.Encode(sent.message), rights, nil)
	return err
}

func readPacket(connection *net.UnixConn) (received packet, err error) {
	data, control := make([]byte, maxMessageBytes), make([]byte, unix.CmsgSpace(4*maxDescriptorCount))
	dataSize, controlSize, flags, _, err := connection.ReadMsgUnix(data, control)
	if errors.Is(err, syscall.ECONNRESET) {
		// The kernel reports this once, before the messages that the peer sent until it ended.
		dataSize, controlSize, flags, _, err = connection.ReadMsgUnix(data, control)
	}
	if err != nil {
		return received, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:controlSize]); len(messages) == 1 {
		received.descriptors, _ = unix.ParseUnixRights(&messages[0])
	}
	received.message, err = wire.DecodeKnownFields[message](data[:dataSize])
	if err == nil && (received.Version != protocolVersion || flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0) {
		err = fmt.Errorf("message has version %d and flags %#x, expected version %d and no truncation", received.Version, flags, protocolVersion)
	}
	if err != nil {
		received.closeDescriptors()
	}
	return received, err
}

func verifyPeer(connection *net.UnixConn) error {
	peer, err := driver.GetPeerCredentials(connection)
	if err == nil && int(peer.Uid) != os.Geteuid() {
		err = fmt.Errorf("process %d has user ID %d, expected %d", peer.Pid, peer.Uid, os.Geteuid())
	}
	return err
}

// Serve is the main function of the keeper process, which inherits its listener from Connect. The process must
// exit when Serve returns.
func Serve(orphanTimeout time.Duration) error {
	file := os.NewFile(listenerDescriptor, "listener")
	listener, err := net.FileListener(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("only evac agent starts this command: %w", err)
	}
	s := &server{entries: map[EntryID]packet{}, orphanTimeout: orphanTimeout, timer: time.NewTimer(orphanTimeout)}
	result := make(chan error, 1)
	go func() { result <- s.acceptAgents(listener.(*net.UnixListener)) }()
	select {
	case err := <-result:
		return err
	case <-s.timer.C:
		return fmt.Errorf("no agent has claimed the guests for %v", orphanTimeout)
	}
}

type server struct {
	entries       map[EntryID]packet
	orphanTimeout time.Duration
	timer         *time.Timer
}

func (s *server) acceptAgents(listener *net.UnixListener) error {
	for {
		connection, err := listener.AcceptUnix()
		if err != nil {
			return err
		}
		if verifyPeer(connection) != nil {
			connection.Close()
			continue
		}
		if s.serveAgent(connection) {
			s.timer.Reset(s.orphanTimeout)
		}
		if connection.Close(); len(s.entries) == 0 {
			return nil
		}
	}
}

// serveAgent returns when the connection ends, and reports whether the agent has claimed the entries.
func (s *server) serveAgent(connection *net.UnixConn) (wasClaimed bool) {
	for _, entry := range s.entries {
		_ = writePacket(connection, entry) // The read below fails too.
	}
	_ = writePacket(connection, newPacket(operationEnd, 0))
	for {
		request, err := readPacket(connection)
		if err != nil {
			return wasClaimed
		}
		previous := s.entries[request.ID]
		switch operation(request.Operation) {
		case operationPut:
			s.entries[request.ID] = request
			previous.closeDescriptors()
		case operationRemove:
			delete(s.entries, request.ID)
			// Closing a memfd takes 0.3 s per GiB.
			go func() {
				previous.closeDescriptors()
				request.closeDescriptors()
			}()
		case operationClaim:
			s.timer.Stop()
			wasClaimed = true
		default:
			request.closeDescriptors()
		}
	}
}
