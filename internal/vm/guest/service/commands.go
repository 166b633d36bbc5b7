package service

import (
	"math"
	"strconv"
	"unsafe"

	"evac/internal/vm/guest/resp"
	"evac/internal/vm/guest/tcp"
)

// request is a parsed command. arguments alias input.
type request struct {
	id        tcp.ConnectionID
	session   *session
	input     []byte
	arguments [][]byte
	isLast    bool // The connection closes after the reply.
}

const maximumNameLength = 16

// runCommand reports whether the command completed and the connection is still open.
func (s *Service) runCommand(r *request) bool {
	if len(r.arguments) > 0 {
		if !s.reserveReply(r, 0) {
			return false
		}
		if !r.session.isCompleted {
			s.workload.ReadWorkingSetPage(s.now)
		}
		reply := s.executeCommand(r)
		if reply == nil {
			return false
		}
		if !s.stack.Write(r.id, reply) {
			panic("reply exceeds the reserved send memory")
		}
		r.session.isCompleted = false
	}
	s.stack.ConsumeBytes(r.id, len(r.input))
	if r.isLast {
		s.closeSession(r.id)
	}
	return !r.isLast
}

// executeCommand returns the reply, or nil if the session waits and the command runs again later.
func (s *Service) executeCommand(r *request) []byte {
	var buffer [maximumNameLength]byte
	name, count := normalizeName(&buffer, r.arguments[0]), len(r.arguments)-1
	switch {
	case name == "VM.SEQ" && count == 1:
		return s.executeSequence(r)
	case name == "PING" && count == 0:
		return resp.AppendStatus(s.reply, "PONG")
	case (name == "PING" || name == "ECHO") && count == 1:
		return s.createBulkReply(r, r.arguments[1])
	case name == "GET" && count == 1:
		if value, ok := s.store.getValue(r.arguments[1]); ok {
			return s.createBulkReply(r, value)
		}
		return resp.AppendNull(s.reply)
	case name == "SET" && count == 2:
		if !s.store.setValue(r.arguments[1], r.arguments[2]) {
			return resp.AppendError(s.reply, outOfMemoryMessage)
		}
		return resp.AppendStatus(s.reply, "OK")
	case name == "INCR" && count == 1:
		return s.executeIncrement(r.arguments[1])
	case name == "DEL" && count >= 1:
		return s.countKeys(r, (*store).deleteKey)
	case name == "EXISTS" && count >= 1:
		return s.countKeys(r, (*store).hasKey)
	case name == "DBSIZE" && count == 0:
		return resp.AppendInteger(s.reply, int64(*s.store.keyCount))
	case name == "DISK.WRITE" && count == 2:
		return s.executeDiskCommand(r, operationWrite)
	case name == "DISK.READ" && count == 1:
		return s.executeDiskCommand(r, operationRead)
	case name == "DISK.FILL" && count == 3:
		return s.executeDiskCommand(r, operationFill)
	case name == "DISK.HASH" && count == 2:
		return s.executeDiskCommand(r, operationHash)
	case name == "VM.INFO" && count == 0:
		return s.executeInfo(r)
	case name == "VM.VERIFY" && count == 0:
		return s.executeVerify(r)
	case name == "VM.WORKLOAD" && count > 0 && count%2 == 0:
		return s.executeWorkload(r.arguments[1:])
	case name == "CONFIG" && count == 2:
		return s.executeConfig(r)
	case name == "COMMAND":
		return resp.AppendArrayHeader(s.reply, 0)
	case name == "QUIT", name == "CLIENT" && count >= 1, name == "SELECT" && count == 1 && string(r.arguments[1]) == "0":
		r.isLast = name == "QUIT"
		return resp.AppendStatus(s.reply, "OK")
	}
	return resp.AppendError(s.reply, "ERR unknown command '", name, "', or wrong arguments for it")
}

const outOfMemoryMessage = "OOM the key-value store is full"

// normalizeName returns a prefix of name in upper case, with unprintable characters replaced.
func normalizeName(buffer *[maximumNameLength]byte, name []byte) string {
	normalized := buffer[:copy(buffer[:], name)]
	for index, character := range normalized {
		if character >= 'a' && character <= 'z' {
			normalized[index] -= 'a' - 'A'
		} else if character < ' ' || character > '~' {
			normalized[index] = '?'
		}
	}
	return viewAsString(normalized)
}

// viewAsString converts without allocating. The result is valid until data changes.
func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// parseUnsigned is strconv.ParseUint without the allocation of an error.
func parseUnsigned(text []byte) (value uint64, ok bool) {
	for _, character := range text {
		digit := uint64(character - '0')
		if digit > 9 || value > (math.MaxUint64-digit)/10 {
			return 0, false
		}
		value = value*10 + digit
	}
	return value, len(text) > 0
}

func appendHexadecimal(text []byte, value uint64) []byte {
	for shift := 60; shift >= 0; shift -= 4 {
		text = append(text, "0123456789abcdef"[value>>shift&0xf])
	}
	return text
}

func (s *Service) createBulkReply(r *request, value []byte) []byte {
	if !s.reserveReply(r, len(value)) {
		return nil
	}
	return resp.AppendBulk(s.reply, value)
}

func (s *Service) countKeys(r *request, apply func(*store, []byte) bool) []byte {
	var count int64
	for _, key := range r.arguments[1:] {
		if apply(s.store, key) {
			count++
		}
	}
	return resp.AppendInteger(s.reply, count)
}

func (s *Service) executeIncrement(key []byte) []byte {
	var number int64
	if value, exists := s.store.getValue(key); exists {
		digits, limit := value, uint64(math.MaxInt64-1)
		if len(value) > 0 && value[0] == '-' {
			digits, limit = value[1:], -math.MinInt64
		}
		magnitude, ok := parseUnsigned(digits)
		if !ok || magnitude > limit {
			return resp.AppendError(s.reply, "ERR value is not an integer or out of range")
		}
		if number = int64(magnitude); len(digits) < len(value) {
			number = -number
		}
	}
	if !s.store.setValue(key, strconv.AppendInt(s.text, number+1, 10)) {
		return resp.AppendError(s.reply, outOfMemoryMessage)
	}
	return resp.AppendInteger(s.reply, number+1)
}

// executeConfig reports the two settings that redis-benchmark reads.
func (s *Service) executeConfig(r *request) []byte {
	var buffer [maximumNameLength]byte
	if normalizeName(&buffer, r.arguments[1]) != "GET" {
		return resp.AppendError(s.reply, "ERR CONFIG supports only GET")
	}
	var value string
	switch string(r.arguments[2]) {
	case "save":
	case "appendonly":
		value = "no"
	default:
		return resp.AppendArrayHeader(s.reply, 0)
	}
	return resp.AppendBulk(resp.AppendBulk(resp.AppendArrayHeader(s.reply, 2), r.arguments[2]), value)
}
