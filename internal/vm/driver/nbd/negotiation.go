package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"evac/internal/vm/driver"
)

const (
	greetingMagic    = 0x4e42444d41474943 // "NBDMAGIC"
	optionMagic      = 0x49484156454f5054 // "IHAVEOPT"
	optionReplyMagic = 0x3e889045565a9

	flagFixedNewstyle = 1
	flagNoZeroes      = 2
	// transmissionFlags are HAS_FLAGS, SEND_FLUSH, SEND_FUA, SEND_TRIM, SEND_WRITE_ZEROES and CAN_MULTI_CONN.
	transmissionFlags = 1 | 1<<2 | 1<<3 | 1<<5 | 1<<6 | 1<<8

	optionExportName = 1
	optionAbort      = 2
	optionList       = 3
	optionInfo       = 6
	optionGo         = 7

	replyAcknowledge = 1
	replyServer      = 2
	replyInfo        = 3
	replyUnsupported = 1<<31 + 1
	replyInvalid     = 1<<31 + 3

	infoExport    = 0
	infoBlockSize = 3

	maxOptionBytes = 8 << 10
	// exportPaddingBytes follow the reply to optionExportName unless flagNoZeroes is set.
	exportPaddingBytes = 124
)

var errAborted = errors.New("the NBD client ended the negotiation")

type optionHeader struct {
	Magic          uint64
	Option, Length uint32
}

// appendFields appends integers in network byte order.
func appendFields(buffer []byte, fields ...any) []byte {
	for _, field := range fields {
		buffer, _ = binary.Append(buffer, binary.BigEndian, field) // It fails only for types of variable size.
	}
	return buffer
}

func appendOptionReply(buffer []byte, option, replyType uint32, fields ...any) []byte {
	payload := appendFields(nil, fields...)
	return append(appendFields(buffer, uint64(optionReplyMagic), option, replyType, uint32(len(payload))), payload...)
}

// negotiateExport returns nil when the transmission phase begins.
func (s *Server) negotiateExport(reader io.Reader, writer io.Writer) error {
	if _, err := writer.Write(appendFields(nil, uint64(greetingMagic), uint64(optionMagic), uint16(flagFixedNewstyle|flagNoZeroes))); err != nil {
		return err
	}
	var clientFlags uint32
	if err := binary.Read(reader, binary.BigEndian, &clientFlags); err != nil {
		return err
	}
	if clientFlags&^flagNoZeroes != flagFixedNewstyle {
		return fmt.Errorf("NBD client has flags %#x, expected fixed newstyle negotiation", clientFlags)
	}
	for {
		var header optionHeader
		if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
			return err
		}
		if header.Magic != optionMagic || header.Length > maxOptionBytes {
			return fmt.Errorf("NBD option has magic %#x and %d bytes, expected %#x and at most %d", header.Magic, header.Length, uint64(optionMagic), maxOptionBytes)
		}
		data := make([]byte, header.Length)
		if _, err := io.ReadFull(reader, data); err != nil {
			return err
		}
		reply, isFinal := s.answerOption(header.Option, data, clientFlags)
		_, err := writer.Write(reply)
		if header.Option == optionAbort {
			return errAborted
		}
		if err != nil || isFinal {
			return err
		}
	}
}

func (s *Server) answerOption(option uint32, data []byte, clientFlags uint32) (reply []byte, isFinal bool) {
	switch option {
	case optionExportName:
		reply = appendFields(nil, s.sizeBytes, uint16(transmissionFlags))
		if clientFlags&flagNoZeroes == 0 {
			reply = append(reply, make([]byte, exportPaddingBytes)...)
		}
		return reply, true
	case optionAbort:
	case optionList:
		if len(data) > 0 {
			return appendOptionReply(nil, option, replyInvalid), false
		}
		reply = appendOptionReply(nil, option, replyServer, uint32(0))
	case optionInfo, optionGo:
		if !isValidInfoRequest(data) {
			return appendOptionReply(nil, option, replyInvalid), false
		}
		reply = appendOptionReply(nil, option, replyInfo, uint16(infoExport), s.sizeBytes, uint16(transmissionFlags))
		reply = appendOptionReply(reply, option, replyInfo, uint16(infoBlockSize), uint32(driver.BlockSize), uint32(driver.BlockSize), uint32(maxRequestBytes))
	default:
		return appendOptionReply(nil, option, replyUnsupported), false
	}
	return appendOptionReply(reply, option, replyAcknowledge), option == optionGo
}

// isValidInfoRequest checks the lengths of the export name and of the list of information types.
func isValidInfoRequest(data []byte) bool {
	if len(data) < 6 || uint64(binary.BigEndian.Uint32(data)) > uint64(len(data)-6) {
		return false
	}
	list := data[4+binary.BigEndian.Uint32(data):]
	return len(list) == 2+2*int(binary.BigEndian.Uint16(list))
}
