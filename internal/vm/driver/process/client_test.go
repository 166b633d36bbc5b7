package process_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// client is a RESP client on a Linux TCP socket.
type client struct {
	*net.TCPConn
	reader *bufio.Reader
	// timeout applies to each command and each reply. It detects a stall, whereas one deadline per
	// connection would also limit the total duration, which depends on the machine.
	timeout time.Duration
}

func dialClient(address string) (*client, error) {
	connection, err := (&net.Dialer{Timeout: testTimeout, KeepAlive: -1}).Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	return &client{connection.(*net.TCPConn), bufio.NewReaderSize(connection, 256), testTimeout}, nil
}

func (vm *testVM) connectClient() *client {
	c, err := dialClient(vm.address)
	requireNoError(vm.t, err)
	vm.t.Cleanup(func() { c.Close() })
	return c
}

func (c *client) sendCommand(arguments ...string) error {
	command := fmt.Appendf(nil, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		command = fmt.Appendf(command, "$%d\r\n%s\r\n", len(argument), argument)
	}
	if err := c.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil {
		return err
	}
	_, err := c.Write(command)
	return err
}

// readReply returns the content of a bulk string, the line of another reply, or "I/O error: ...".
func (c *client) readReply() string {
	if err := c.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return "I/O error: " + err.Error()
	}
	line, err := c.reader.ReadString('\n')
	if err != nil {
		return "I/O error: " + err.Error()
	}
	line = strings.TrimSuffix(line, "\r\n")
	size, err := strconv.Atoi(strings.TrimPrefix(line, "$"))
	if err != nil || size < 0 {
		return line
	}
	data := make([]byte, size+2)
	if _, err := io.ReadFull(c.reader, data); err != nil {
		return "I/O error: " + err.Error()
	}
	return string(data[:size])
}

func (c *client) runCommand(arguments ...string) string {
	if err := c.sendCommand(arguments...); err != nil {
		return "I/O error: " + err.Error()
	}
	return c.readReply()
}

func (c *client) expectReply(t testing.TB, expected string, arguments ...string) {
	t.Helper()
	if reply := c.runCommand(arguments...); reply != expected {
		t.Errorf("%.40q returned %.200q, expected %.200q", arguments, reply, expected)
	}
}

func (c *client) getInfoNumber(t testing.TB, key string) int64 {
	t.Helper()
	info := c.runCommand("VM.INFO")
	_, rest, _ := strings.Cut(info, "\n"+key+":")
	text, _, _ := strings.Cut(rest, "\r")
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		t.Fatalf("VM.INFO has no number %s: %q", key, info)
	}
	return number
}

func (c *client) waitUntilFilled(t testing.TB) {
	waitUntil(t, "memory is filled", func() bool { return c.getInfoNumber(t, "filled") == 1 })
}

// runClientProcess holds connections. For each line of its input it runs VM.SEQ on all of them,
// checks the replies and prints "ok".
func runClientProcess(address, countText string) error {
	count, err := strconv.Atoi(countText)
	if err != nil {
		return err
	}
	clients := make([]*client, count)
	for round, input := 1, bufio.NewScanner(os.Stdin); input.Scan(); round++ {
		var group errgroup.Group
		group.SetLimit(64)
		for index := range clients {
			group.Go(func() (err error) {
				if clients[index] == nil {
					if clients[index], err = dialClient(address); err != nil {
						return err
					}
				}
				expected := fmt.Sprintf("%d %s %s %d", round, testBootID, input.Text(), index)
				if reply := clients[index].runCommand("VM.SEQ", strconv.Itoa(index)); reply != expected {
					return fmt.Errorf("connection %d: reply is %q, expected %q", index, reply, expected)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		fmt.Println("ok")
	}
	return nil
}
