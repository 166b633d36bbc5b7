package record

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
)

const (
	// exporterLabel has the prefix that RFC 5705 reserves for private use.
	exporterLabel = "EXPERIMENTAL evac record secret"
	tlsHeaderSize = 5
)

// Role tells the two ends of a connection apart. The values are part of the format.
type Role uint8

// The roles.
const (
	Client Role = iota
	Server
)

// Handshake is a TLS connection that can be continued with records.
type Handshake struct {
	*tls.Conn
	socket net.Conn
	role   Role
}

// NewHandshake is tls.Client or tls.Server.
func NewHandshake(socket net.Conn, config *tls.Config, role Role) *Handshake {
	newConn := tls.Client
	if role == Server {
		newConn = tls.Server
	}
	return &Handshake{Conn: newConn(&exactSocket{Conn: socket}, config), socket: socket, role: role}
}

// SwitchToRecords does no I/O. It follows the handshake and the caller's check of the peer, and ends
// the use of h: a second Writer would repeat the nonces of the first.
func (h *Handshake) SwitchToRecords() (*Reader, *Writer, error) {
	conn, socket, state := h.Conn, h.socket, h.ConnectionState()
	if !state.HandshakeComplete || state.Version < tls.VersionTLS13 || socket == nil {
		return nil, nil, errors.New("records need a complete TLS 1.3 handshake that has not been used for records yet")
	}
	h.socket = nil
	writeSecret, writeErr := state.ExportKeyingMaterial(exporterLabel, []byte{formatVersion, byte(h.role)}, secretSize)
	readSecret, readErr := state.ExportKeyingMaterial(exporterLabel, []byte{formatVersion, byte(Client + Server - h.role)}, secretSize)
	if err := errors.Join(writeErr, readErr); err != nil {
		return nil, nil, err
	}
	reader := &Reader{source: socket, keys: newKeySchedule(readSecret), readVersion: func() error { return readVersion(conn) }}
	return reader, &Writer{destination: socket, keys: newKeySchedule(writeSecret), writeVersion: func() error {
		_, err := conn.Write([]byte{formatVersion})
		return err
	}}, nil
}

// readVersion also returns the alert of a server that has rejected the client's certificate.
func readVersion(conn *tls.Conn) error {
	var content [2]byte
	length, err := conn.Read(content[:])
	if err == nil && (length != 1 || content[0] != formatVersion) {
		return fmt.Errorf("%w: the peer announced format %d, expected [%d]", ErrInvalid, content[:length], formatVersion)
	}
	return err
}

// exactSocket ends each read at the end of a TLS record. crypto/tls would otherwise buffer the bytes
// that follow its last record.
type exactSocket struct {
	net.Conn
	header                   [tlsHeaderSize]byte
	headerLength, bodyLength int // the received bytes of the header, and the remaining bytes of the body
}

func (s *exactSocket) Read(buffer []byte) (int, error) {
	if s.bodyLength > 0 {
		length, err := s.Conn.Read(buffer[:min(len(buffer), s.bodyLength)])
		s.bodyLength -= length
		return length, err
	}
	length, err := s.Conn.Read(buffer[:min(len(buffer), tlsHeaderSize-s.headerLength)])
	if s.headerLength += copy(s.header[s.headerLength:], buffer[:length]); s.headerLength == tlsHeaderSize {
		s.headerLength, s.bodyLength = 0, int(binary.BigEndian.Uint16(s.header[3:]))
	}
	return length, err
}
