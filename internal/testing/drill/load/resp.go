package load

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"evac/internal/testing/drill/history"
)

const (
	readBufferBytes = 1024
	maxBulkBytes    = maxPayloadBytes + 256
)

var errMalformedReply = errors.New("malformed RESP reply")

// reply is a RESP reply. kind is its first byte: '+', '-', ':' or '$'.
type reply struct {
	kind byte
	data []byte
}

func (r reply) String() string { return fmt.Sprintf("%c%.200q", r.kind, r.data) }

func appendCommand(buffer []byte, arguments ...[]byte) []byte {
	buffer = append(strconv.AppendInt(append(buffer, '*'), int64(len(arguments)), 10), "\r\n"...)
	for _, argument := range arguments {
		buffer = append(strconv.AppendInt(append(buffer, '$'), int64(len(argument)), 10), "\r\n"...)
		buffer = append(append(buffer, argument...), "\r\n"...)
	}
	return buffer
}

// formatArguments converts strings, byte slices and integers to command arguments.
func formatArguments(values ...any) [][]byte {
	arguments := make([][]byte, len(values))
	for index, value := range values {
		if data, isBytes := value.([]byte); isBytes {
			arguments[index] = data
		} else {
			arguments[index] = fmt.Append(nil, value)
		}
	}
	return arguments
}

type replyReader struct {
	reader *bufio.Reader
	bulk   []byte
}

func newReplyReader(reader io.Reader) *replyReader {
	return &replyReader{reader: bufio.NewReaderSize(reader, readBufferBytes)}
}

// readReply returns the next reply, whose data is valid until the next call.
func (r *replyReader) readReply() (reply, error) {
	line, err := r.reader.ReadSlice('\n')
	if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
		return reply{}, err
	}
	text, terminated := bytes.CutSuffix(line, []byte("\r\n"))
	if !terminated || len(text) == 0 || strings.IndexByte("+-:$", text[0]) < 0 {
		return reply{}, fmt.Errorf("%w: line %.80q", errMalformedReply, line)
	}
	if text[0] != '$' {
		return reply{text[0], text[1:]}, nil
	}
	length, err := strconv.Atoi(string(text[1:]))
	if err != nil || length < 0 || length > maxBulkBytes {
		return reply{}, fmt.Errorf("%w: bulk length %.80q is not within 0..%d", errMalformedReply, text[1:], maxBulkBytes)
	}
	r.bulk = slices.Grow(r.bulk[:0], length+2)[:length+2]
	if _, err := io.ReadFull(r.reader, r.bulk); err != nil {
		return reply{}, err
	}
	if string(r.bulk[length:]) != "\r\n" {
		return reply{}, fmt.Errorf("%w: bulk string of %d bytes ends with %q", errMalformedReply, length, r.bulk[length:])
	}
	return reply{'$', r.bulk[:length]}, nil
}

// parseSequenceReply fills in request from a reply to VM.SEQ, and reports whether the reply is
// well formed and echoes payload.
func parseSequenceReply(answer reply, payload []byte, request *history.Request) bool {
	var fields [3]uint64
	rest := answer.data
	for index, base := range [3]int{10, 16, 10} {
		text, after, found := bytes.Cut(rest, []byte{' '})
		value, err := strconv.ParseUint(string(text), base, 64)
		if answer.kind != '$' || !found || err != nil {
			return false
		}
		fields[index], rest = value, after
	}
	request.Actual, request.BootID, request.Epoch = fields[0], history.BootID(fields[1]), fields[2]
	return bytes.Equal(rest, payload)
}

// parseInfoReply parses a reply to VM.INFO. It also reports whether the guest has filled its pages.
func parseInfoReply(answer reply) (sample history.GuestSample, filled bool, err error) {
	fields := map[string]string{}
	for line := range strings.SplitSeq(string(answer.data), "\r\n") {
		key, value, _ := strings.Cut(line, ":")
		fields[key] = value
	}
	parseField := func(key string, base int) uint64 {
		value, parseError := strconv.ParseUint(fields[key], base, 64)
		if parseError != nil && err == nil {
			err = fmt.Errorf("VM.INFO reply %s has no valid field %s", answer, key)
		}
		return value
	}
	sample = history.GuestSample{
		Name: fields["name"], Host: fields["host"], BootID: history.BootID(parseField("boot_id", 16)), Epoch: parseField("epoch", 10),
		NonZeroBytes: int64(parseField("nonzero_bytes", 10)), PageWrites: int64(parseField("page_writes", 10)),
		PageWritesRequested: int64(parseField("page_writes_requested", 10)),
	}
	return sample, fields["filled"] == "1", err
}
