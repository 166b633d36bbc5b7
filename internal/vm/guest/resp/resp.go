// Package resp parses commands and formats replies of the Redis protocol, version 2.
//
// The parser keeps no state: the unconsumed bytes of a connection, which are in guest memory, are
// parsed again when enough have arrived. Inline commands are split at blanks, without quoting.
package resp

import (
	"bytes"
	"errors"
	"strconv"
)

const (
	// MaximumArgumentCount limits the arguments of a command, including its name.
	MaximumArgumentCount = 1024
	// MaximumInlineBytes limits the length of an inline command.
	MaximumInlineBytes = 4096

	maximumLengthDigits = 10
)

// Parse errors. They are constants so that the guest does not allocate for invalid input.
var (
	ErrInvalidLength    = errors.New("length is not a decimal number of at most 10 digits followed by CRLF")
	ErrInvalidBulk      = errors.New("argument does not start with '$' or does not end with CRLF")
	ErrTooManyArguments = errors.New("command has more than 1024 arguments")
	ErrCommandTooLarge  = errors.New("command exceeds the size limit")
)

// ParseCommand parses the command at the start of input and appends its arguments, which alias
// input, to arguments. If size <= len(input), size is the length of the command, which may have no
// arguments. Otherwise the command is incomplete and size is a lower bound of its length. size
// does not exceed maximumBytes.
func ParseCommand(arguments [][]byte, input []byte, maximumBytes int) (parsed [][]byte, size int, err error) {
	if len(input) > 0 && input[0] != '*' {
		parsed, size, err = parseInline(arguments, input)
	} else {
		parsed, size, err = parseArray(arguments, input, maximumBytes)
	}
	if err == nil && size > maximumBytes {
		return nil, 0, ErrCommandTooLarge
	}
	return parsed, size, err
}

func parseArray(arguments [][]byte, input []byte, maximumBytes int) ([][]byte, int, error) {
	count, offset, err := parseLength(input, 1)
	if err != nil || offset > len(input) {
		return nil, offset, err
	}
	if count > MaximumArgumentCount {
		return nil, 0, ErrTooManyArguments
	}
	for range count {
		if offset < len(input) && input[offset] != '$' {
			return nil, 0, ErrInvalidBulk
		}
		length, start, err := parseLength(input, offset+1)
		if err != nil || start > len(input) {
			return nil, start, err
		}
		if offset = start + length + 2; offset > min(len(input), maximumBytes) {
			return nil, offset, nil
		}
		if input[offset-2] != '\r' || input[offset-1] != '\n' {
			return nil, 0, ErrInvalidBulk
		}
		arguments = append(arguments, input[start:offset-2])
	}
	return arguments, offset, nil
}

// parseLength parses the digits and CRLF at start. end is len(input)+1 if they are incomplete.
func parseLength(input []byte, start int) (length, end int, err error) {
	for end = start; end < len(input) && input[end] != '\r'; end++ {
		if input[end] < '0' || input[end] > '9' || end-start == maximumLengthDigits {
			return 0, 0, ErrInvalidLength
		}
		length = length*10 + int(input[end]-'0')
	}
	if end+2 > len(input) {
		return 0, len(input) + 1, nil
	}
	if end == start || input[end+1] != '\n' {
		return 0, 0, ErrInvalidLength
	}
	return length, end + 2, nil
}

func parseInline(arguments [][]byte, input []byte) ([][]byte, int, error) {
	end := bytes.IndexByte(input[:min(len(input), MaximumInlineBytes)], '\n')
	if end < 0 && len(input) >= MaximumInlineBytes {
		return nil, 0, ErrCommandTooLarge
	}
	if end < 0 {
		return nil, len(input) + 1, nil
	}
	start := 0
	for index, character := range input[:end+1] {
		if character != ' ' && character != '\t' && character != '\r' && character != '\n' {
			continue
		}
		if index > start {
			if len(arguments) == MaximumArgumentCount {
				return nil, 0, ErrTooManyArguments
			}
			arguments = append(arguments, input[start:index])
		}
		start = index + 1
	}
	return arguments, end + 1, nil
}

// AppendStatus appends a simple string.
func AppendStatus(reply []byte, status string) []byte {
	return append(append(append(reply, '+'), status...), "\r\n"...)
}

// AppendError appends an error whose text is the concatenation of parts, which contain no CR or LF.
func AppendError(reply []byte, parts ...string) []byte {
	reply = append(reply, '-')
	for _, part := range parts {
		reply = append(reply, part...)
	}
	return append(reply, "\r\n"...)
}

// AppendInteger appends an integer reply.
func AppendInteger(reply []byte, value int64) []byte { return appendNumber(reply, ':', value) }

// AppendArrayHeader appends the start of an array of count elements.
func AppendArrayHeader(reply []byte, count int) []byte { return appendNumber(reply, '*', int64(count)) }

// AppendNull appends the null bulk string.
func AppendNull(reply []byte) []byte { return appendNumber(reply, '$', -1) }

// AppendBulk appends a bulk string.
func AppendBulk[Text ~string | ~[]byte](reply []byte, value Text) []byte {
	return append(append(appendNumber(reply, '$', int64(len(value))), value...), "\r\n"...)
}

func appendNumber(reply []byte, prefix byte, value int64) []byte {
	return append(strconv.AppendInt(append(reply, prefix), value, 10), "\r\n"...)
}
