// Package service is the guest's RESP server, on TCP port 6379. Its whole state is in guest memory.
//
// Commands (each also reads one page of the working set):
//
//	PING [text], ECHO text, QUIT, SELECT 0, COMMAND ..., CONFIG GET name, CLIENT ...
//	GET key, SET key value, INCR key, DEL key..., EXISTS key..., DBSIZE
//	VM.INFO                    key:value lines: name, boot_id, host, epoch, filled, nonzero_bytes,
//	                           page_writes, page_writes_requested, connections
//	VM.SEQ payload             "<n> <boot_id> <epoch> <payload>"; n counts VM.SEQ on the connection
//	VM.VERIFY                  +OK, or -ERR page N ... from the first corruption until the next boot
//	VM.WORKLOAD key value ...  sets dirty_rate, write_size, working_set, dirty_skew or working_set_drift
//	DISK.WRITE block value     +OK when durable; value is at most 4096 bytes and is padded with zeros
//	DISK.READ block            the block without trailing zeros
//	DISK.FILL first count seed block b gets 512 little-endian words of math/rand/v2 NewPCG(seed, b)
//	DISK.HASH first count      16 hexadecimal digits: the XOR of xxh3.HashSeed(block b, b)
//
// The commands of a connection execute in order. A command stays in the TCP receive queue until
// its reply is in the send queue, and takes effect only when there is memory for that reply.
//
// Limits follow from the memory size M. A command has at most M/256 bytes, but no less than 65 KiB
// and no more than 1025 KiB. The store has M/64 bytes, at least 160 KiB. There are M/16 KiB
// connections, at least 256 and at most 131,072.
package service

import (
	"time"

	"evac/internal/vm/guest/arena"
	"evac/internal/vm/guest/protocol"
	"evac/internal/vm/guest/resp"
	"evac/internal/vm/guest/tcp"
	"evac/internal/vm/guest/workload"
)

// Port is the TCP port of the service.
const Port = 6379

const (
	// A connection's commands wait while its unacknowledged replies exceed one of sendShareCount shares
	// of the free send memory, within these bounds.
	sendShareCount          = 64
	minimumSendBacklogBytes = 32 << 10
	maximumSendBacklogBytes = 256 << 10
	// replyOverheadBytes bounds a reply, apart from the data that it echoes or reads.
	replyOverheadBytes       = tcp.ReplyOverheadBytes
	verificationPollInterval = 5 * time.Millisecond
)

// Config holds the parameters of one instance.
type Config struct {
	Name, HostName string
	Epoch          uint64
	Address        [4]byte
	DiskBlockCount uint64
	// AppendFrame returns the payload of a new frame to the driver, which the caller fills before
	// the next call.
	AppendFrame func(kind protocol.Kind, payloadSize int) []byte
}

type waitReason uint8

const (
	waitNone waitReason = iota
	waitSendMemory
	waitVerification
	waitDisk
)

// session is the state of one connection, mostly that of the command at the head of its input.
type session struct {
	sequenceCount    uint64
	verificationPass uint64
	disk             diskOperation
	replyBytes       uint32 // The send memory that waitSendMemory waits for.
	wait             waitReason
	isCompleted      bool // The head command's disk I/O or verification has ended.
}

type serviceState struct {
	bootID              uint64
	sendMemoryWaiters   arena.List
	verificationWaiters arena.List
	diskWaiters         arena.List
}

// Service is a view of the guest's state. It is used by the network goroutine only.
type Service struct {
	config   Config
	state    *serviceState
	slots    []diskSlot
	sessions []session
	links    arena.Links
	stack    *tcp.Stack
	store    *store
	workload *workload.Workload

	now       time.Duration
	input     []byte
	arguments [][]byte
	reply     []byte
	text      []byte
	readBlock []byte // The result of a DISK.READ, during HandleDiskResult.
}

// New takes the remaining memory of layout. It accesses no guest memory.
func New(layout *arena.Layout, config Config) *Service {
	s := &Service{config: config, state: arena.Allocate[serviceState](layout)}
	s.slots = arena.AllocateSlice[diskSlot](layout, protocol.DiskSlotCount)
	s.stack = tcp.New(layout, tcp.Config{
		Address: config.Address, Port: Port, MTU: protocol.MTU, Identification: uint16(config.Epoch),
		SendPacket:  func(packet []byte) { copy(config.AppendFrame(protocol.KindPacket, len(packet)), packet) },
		HandleEvent: s.serveConnection,
	})
	s.sessions = arena.AllocateSlice[session](layout, s.stack.GetCapacity()+1)
	s.links = arena.AllocateSlice[arena.Link](layout, s.stack.GetCapacity()+1)
	bufferBytes := s.stack.GetMaximumMessageBytes() + replyOverheadBytes
	s.store = newStore(layout, bufferBytes)
	s.workload = workload.New(layout)
	s.input, s.reply, s.text = make([]byte, bufferBytes), make([]byte, 0, bufferBytes), make([]byte, 0, bufferBytes)
	s.arguments = make([][]byte, 0, resp.MaximumArgumentCount)
	return s
}

// GetWorkload returns the workload, whose worker the caller runs, pauses and resumes.
func (s *Service) GetWorkload() *workload.Workload { return s.workload }

// Boot initializes zeroed memory.
func (s *Service) Boot(bootID uint64, options workload.Options) {
	s.state.bootID = bootID
	s.stack.Boot(bootID)
	s.workload.Boot(options, bootID)
}

// SetTime sets the run time for later calls.
func (s *Service) SetTime(now time.Duration) {
	s.now = now
	s.stack.SetTime(now)
}

// HandlePacket processes one IPv4 packet. The caller calls Flush after a batch.
func (s *Service) HandlePacket(packet []byte) { s.stack.HandlePacket(packet) }

// Flush runs timers and waiting commands and sends all output. Afterwards guest memory holds the
// whole state.
func (s *Service) Flush() {
	s.stack.RunTimers()
	s.wakeVerificationWaiters()
	s.wakeSendMemoryWaiters()
	s.issueDiskRequests()
	s.stack.Flush()
}

// GetNextDeadline returns the run time at which Flush must be called, or false if there is none.
func (s *Service) GetNextDeadline() (time.Duration, bool) {
	deadline, ok := s.stack.GetNextDeadline()
	if poll := s.now + verificationPollInterval; s.state.verificationWaiters.Length > 0 && (!ok || poll < deadline) {
		return poll, true
	}
	return deadline, ok
}

// serveConnection executes commands until it must wait for something.
func (s *Service) serveConnection(id tcp.ConnectionID) {
	if s.stack.IsAborted(id) {
		s.closeSession(id)
		return
	}
	maximumBytes := s.stack.GetMaximumMessageBytes()
	var input []byte // A copy of a prefix of the readable bytes.
	for s.sessions[id].wait == waitNone && s.stack.GetUnacknowledgedBytes(id) < s.getSendBacklogLimit() {
		readableBytes, requiredBytes := s.stack.GetReadableBytes(id), s.stack.GetRequiredBytes(id)
		if readableBytes < max(requiredBytes, 1) {
			if s.stack.HasReceivedFIN(id) {
				s.closeSession(id)
			} else if requiredBytes > 0 {
				s.stack.RequireBytes(id, requiredBytes)
			}
			return
		}
		arguments, size, err := resp.ParseCommand(s.arguments, input, maximumBytes)
		switch {
		case err != nil:
			s.stack.Write(id, resp.AppendError(s.reply, "ERR Protocol error: ", err.Error()))
			s.closeSession(id)
			return
		case size > readableBytes:
			s.stack.RequireBytes(id, size)
		case size > len(input):
			input = s.input[:min(readableBytes, maximumBytes)]
			s.stack.PeekBytes(id, 0, input)
		default:
			if !s.runCommand(&request{id: id, session: &s.sessions[id], input: input[:size], arguments: arguments}) {
				return
			}
			input = input[size:]
		}
	}
}

func (s *Service) getSendBacklogLimit() int {
	return min(max(s.stack.GetFreeSendBytes()/sendShareCount, minimumSendBacklogBytes), maximumSendBacklogBytes)
}

// reserveReply reports whether the send pool has room for a reply with dataBytes of data.
// Otherwise the command runs again when it has.
func (s *Service) reserveReply(r *request, dataBytes int) bool {
	if dataBytes+replyOverheadBytes <= s.stack.GetFreeSendBytes() {
		return true
	}
	r.session.wait, r.session.replyBytes = waitSendMemory, uint32(dataBytes+replyOverheadBytes)
	s.links.PushBack(&s.state.sendMemoryWaiters, r.id)
	return false
}

func (s *Service) wakeSendMemoryWaiters() {
	waiters := &s.state.sendMemoryWaiters
	for id := waiters.Head; id != 0 && s.stack.GetFreeSendBytes() >= replyOverheadBytes; {
		nextID := s.links.GetNext(id)
		if int(s.sessions[id].replyBytes) <= s.stack.GetFreeSendBytes() {
			s.links.Remove(waiters, id)
			s.sessions[id].wait = waitNone
			s.serveConnection(id)
		}
		id = nextID
	}
}

func (s *Service) wakeVerificationWaiters() {
	waiters := &s.state.verificationWaiters
	for waiters.Head != 0 && s.sessions[waiters.Head].verificationPass <= s.workload.GetCompletedPass() {
		id := waiters.Head
		s.links.Remove(waiters, id)
		s.completeCommand(id)
	}
}

// completeCommand runs the head command again, this time to produce its reply.
func (s *Service) completeCommand(id tcp.ConnectionID) {
	s.sessions[id].wait, s.sessions[id].isCompleted = waitNone, true
	s.serveConnection(id)
}

// closeSession releases the connection, unless disk requests still refer to it.
func (s *Service) closeSession(id tcp.ConnectionID) {
	switch s.sessions[id].wait {
	case waitDisk:
		if !s.cancelDiskOperation(id) {
			return
		}
	case waitSendMemory:
		s.links.Remove(&s.state.sendMemoryWaiters, id)
	case waitVerification:
		s.links.Remove(&s.state.verificationWaiters, id)
	}
	s.sessions[id] = session{}
	s.stack.Close(id)
}
