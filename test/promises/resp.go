package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"
)

const (
	dialTimeout = time.Second
	// replyTimeout exceeds the retransmission backoff that follows an outage of one minute.
	replyTimeout  = 150 * time.Second
	maxReplyBytes = 1 << 20
)

// guestError is an error reply. The connection stays usable.
type guestError string

func (e guestError) Error() string { return string(e) }

// guestConnection is a RESP connection. It belongs to one boot, because a restart resets it.
type guestConnection struct {
	socket net.Conn
	reader *bufio.Reader
	// info is the VM.INFO exchange that opened the connection.
	info record
}

func dialGuest(ctx context.Context, name, address string) (*guestConnection, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	socket, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(address, "6379"))
	if err != nil {
		return nil, err
	}
	connection := &guestConnection{socket: socket, reader: bufio.NewReader(socket)}
	connection.info = record{Kind: kindInfo, VM: name, Connection: rand.Int64N(1 << 48), Start: time.Now().UnixMicro()}
	timer := time.AfterFunc(dialTimeout, func() { _ = socket.Close() })
	reply, err := connection.callCommand("VM.INFO")
	if !timer.Stop() || err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("VM.INFO of %s gave no reply within %v: %s", name, dialTimeout, formatError(err))
	}
	fields := map[string]string{}
	for line := range strings.FieldsSeq(reply) {
		key, value, _ := strings.Cut(line, ":")
		fields[key] = value
	}
	connection.info.Received, connection.info.BootID, connection.info.Host = fields["name"], fields["boot_id"], fields["host"]
	connection.info.Epoch, _ = strconv.ParseInt(fields["epoch"], 10, 64)
	return connection, nil
}

func (c *guestConnection) startRecord(kind string) record {
	return record{Kind: kind, VM: c.info.VM, Connection: c.info.Connection, BootID: c.info.BootID, Start: time.Now().UnixMicro()}
}

func (c *guestConnection) sendCommand(arguments ...string) error {
	request := fmt.Appendf(nil, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(argument), argument)
	}
	if err := c.socket.SetDeadline(time.Now().Add(replyTimeout)); err != nil {
		return err
	}
	_, err := c.socket.Write(request)
	return err
}

func (c *guestConnection) callCommand(arguments ...string) (string, error) {
	if err := c.sendCommand(arguments...); err != nil {
		return "", err
	}
	return readReply(c.reader)
}

func readReply(reader *bufio.Reader) (string, error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return "", err
	}
	text := strings.TrimSuffix(line[1:], "\r\n")
	switch line[0] {
	case '+', ':':
		return text, nil
	case '-':
		return "", guestError(text)
	case '$':
		if length, err := strconv.Atoi(text); err == nil && length >= 0 && length <= maxReplyBytes {
			payload := make([]byte, length+2)
			if _, err := io.ReadFull(reader, payload); err != nil {
				return "", err
			}
			if string(payload[length:]) == "\r\n" {
				return string(payload[:length]), nil
			}
		}
	}
	return "", fmt.Errorf("%s %.40q", malformedReply, line)
}

const malformedReply = "malformed reply"

func generatePayload(length int) string {
	payload := make([]byte, length)
	for index := range payload {
		payload[index] = byte('0' + rand.IntN(64))
	}
	return string(payload)
}

// sleepFor reports whether ctx is still active after duration.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
