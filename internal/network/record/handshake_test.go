package record

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"

	"evac/internal/network/pki"
)

// recordingSocket uses its buffers instead of the connection once they are set.
type recordingSocket struct {
	net.Conn
	input, output *bytes.Buffer
}

func (s *recordingSocket) Read(buffer []byte) (int, error) {
	if s.input != nil {
		return s.input.Read(buffer)
	}
	return s.Conn.Read(buffer)
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	if s.output != nil {
		return s.output.Write(data)
	}
	return s.Conn.Write(data)
}

type endpoint struct {
	recordingSocket
	handshake *Handshake
	reader    *Reader
	writer    *Writer
}

// connectEndpoints returns the ends of a connection after its handshake. The test delivers their output.
func connectEndpoints(t *testing.T, authority *pki.Authority) (client, server *endpoint) {
	client, server = &endpoint{}, &endpoint{}
	client.Conn, server.Conn = net.Pipe()
	client.handshake, server.handshake = NewHandshake(client, authority.GetDialerTLSConfig(1, 2), Client), NewHandshake(server, authority.GetListenerTLSConfig(2), Server)
	if _, _, err := client.handshake.SwitchToRecords(); err == nil {
		t.Fatal("SwitchToRecords succeeded before the handshake")
	}
	serverResult := make(chan error)
	go func() { serverResult <- server.handshake.Handshake() }()
	if err := errors.Join(client.handshake.Handshake(), <-serverResult); err != nil {
		t.Fatal(err)
	}
	for _, end := range []*endpoint{client, server} {
		end.input, end.output = new(bytes.Buffer), new(bytes.Buffer)
		var err error
		if end.reader, end.writer, err = end.handshake.SwitchToRecords(); err != nil {
			t.Fatal(err)
		}
		if _, _, err := end.handshake.SwitchToRecords(); err == nil {
			t.Fatal("SwitchToRecords succeeded twice")
		}
	}
	return client, server
}

// sealMessage returns the TLS record with the version, and the record with message.
func (e *endpoint) sealMessage(t *testing.T, message []byte) (version, record []byte) {
	e.writer.AppendBytes(message)
	if err := e.writer.Flush(); err != nil || bytes.Contains(e.output.Bytes(), message) {
		t.Fatalf("Flush returned %v and wrote %q", err, e.output)
	}
	return e.output.Next(e.output.Len() - len(message) - OverheadBytes), e.output.Bytes()
}

func createAuthority(t *testing.T) *pki.Authority {
	authority, err := pki.CreateAuthority(pki.Settings{})
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func TestRecordIsValidOnlyInItsConnectionAndDirection(t *testing.T) {
	authority, message := createAuthority(t), []byte("confidential message")
	for _, origin := range []string{"client", "server", "other connection"} {
		t.Run(origin, func(t *testing.T) {
			client, server := connectEndpoints(t, authority)
			otherClient, _ := connectEndpoints(t, authority)
			version, record := client.sealMessage(t, message)
			expected, expectedErr := message, ErrTruncated
			if sender := map[string]*endpoint{"server": server, "other connection": otherClient}[origin]; sender != nil {
				_, record = sender.sealMessage(t, message)
				expected, expectedErr = nil, ErrInvalid
			}
			server.input.Write(version)
			server.input.Write(record)
			requireOutput(t, server.reader, 100, expected, expectedErr)
		})
	}
}

func TestReaderRejectsAnotherFormatVersion(t *testing.T) {
	for _, announcement := range [][]byte{{formatVersion + 1}, {formatVersion, 0}} {
		client, server := connectEndpoints(t, createAuthority(t))
		server.input = client.output
		if _, err := client.handshake.Write(announcement); err != nil {
			t.Fatal(err)
		}
		requireOutput(t, server.reader, 100, nil, ErrInvalid)
	}
}

func TestClosureAlertIsNotAnEndOfData(t *testing.T) {
	client, server := connectEndpoints(t, createAuthority(t))
	server.input = client.output
	client.handshake.Close()
	if _, err := io.ReadAll(server.reader); !errors.Is(err, ErrTruncated) {
		t.Errorf("error is %v, expected %v", err, ErrTruncated)
	}
}
