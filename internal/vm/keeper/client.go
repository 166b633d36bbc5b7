package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
)

const (
	// ioTimeout bounds each wait for a keeper that is frozen or serves another agent.
	ioTimeout = 2 * time.Second
	// removalTimeout exceeds the time in which the kernel frees the largest guest.
	removalTimeout = 5 * time.Minute
	reconnectDelay = 200 * time.Millisecond
)

// Config describes the keeper of one host.
type Config struct {
	// Name identifies the keeper within the network namespace.
	Name string
	// Arguments make this executable call Serve. The first is the program's name.
	Arguments []string
	Logger    *slog.Logger
}

// Entry is what an earlier agent has stored. The receiver owns Files.
type Entry struct {
	ID    EntryID
	Data  []byte
	Files map[string]*os.File
}

// Client is safe for concurrent use. While no keeper is reachable, its entries end with this process.
type Client struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	worker sync.WaitGroup

	mu sync.Mutex
	// connection is nil while no keeper is reachable.
	connection *net.UnixConn
	// entries has duplicates of all descriptors, for a later keeper.
	entries   map[EntryID]packet
	isClaimed bool
}

// Connect starts a keeper unless one runs, and returns the entries of earlier agents. They stay stored.
func Connect(config Config) (*Client, []Entry) {
	c := &Client{config: config, entries: map[EntryID]packet{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	connection, stored, err := c.openConnection()
	if err != nil {
		// A keeper that was exiting has accepted no connection.
		connection, stored, err = c.openConnection()
	}
	var entries []Entry
	for _, entry := range stored {
		c.entries[entry.ID] = entry
		files := map[string]*os.File{}
		for index, name := range entry.Names[:min(len(entry.Names), len(entry.descriptors))] {
			// The user of the entry reports a missing file.
			if duplicate, err := duplicateDescriptor(uintptr(entry.descriptors[index])); err == nil {
				files[name] = os.NewFile(uintptr(duplicate), name)
			}
		}
		entries = append(entries, Entry{ID: entry.ID, Data: entry.Data, Files: files})
	}
	c.connection = connection
	c.worker.Go(func() { c.maintainConnection(connection, err) })
	return c, entries
}

func duplicateDescriptor(descriptor uintptr) (int, error) {
	return unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
}

func (c *Client) openConnection() (connection *net.UnixConn, stored []packet, err error) {
	address := &net.UnixAddr{Net: network, Name: "@evac-keeper-" + c.config.Name}
	if connection, err = net.DialUnix(network, nil, address); errors.Is(err, syscall.ECONNREFUSED) {
		if err = c.startKeeper(address); err == nil {
			connection, err = net.DialUnix(network, nil, address)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	if err := verifyPeer(connection); err != nil {
		return nil, nil, errors.Join(err, connection.Close())
	}
	for err = connection.SetReadDeadline(time.Now().Add(ioTimeout)); err == nil; {
		var received packet
		if received, err = readPacket(connection); err == nil && operation(received.Operation) == operationEnd {
			return connection, stored, connection.SetReadDeadline(time.Time{})
		} else if err == nil {
			stored = append(stored, received)
		}
	}
	for _, entry := range stored {
		entry.closeDescriptors()
	}
	// A frozen keeper reads this before it serves a later agent.
	removalErr := errors.Join(connection.SetWriteDeadline(time.Now().Add(ioTimeout)), writePacket(connection, newPacket(operationRemove, progressEntryID)))
	return nil, nil, errors.Join(err, removalErr, connection.Close())
}

func (c *Client) startKeeper(address *net.UnixAddr) error {
	listener, err := net.ListenUnix(network, address)
	if err != nil {
		return err
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		return err
	}
	defer file.Close()
	// In its own process group, the keeper does not get the terminal's signals.
	command := &exec.Cmd{Path: "/proc/self/exe", Args: c.config.Arguments, ExtraFiles: []*os.File{file}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	if err := command.Start(); err != nil {
		return fmt.Errorf("start the keeper: %w", err)
	}
	go func() { _ = command.Wait() }() // maintainConnection reports the exit.
	return nil
}

// maintainConnection replaces a keeper that has ended. err is the result of the first attempt.
func (c *Client) maintainConnection(connection *net.UnixConn, err error) {
	for {
		if err == nil {
			_, err = readPacket(connection) // The keeper sends nothing more.
			c.mu.Lock()
			c.connection = nil
			c.mu.Unlock()
			connection.Close()
		}
		if c.ctx.Err() != nil {
			return
		}
		c.config.Logger.Warn("no keeper is reachable; until one is, a crash of this agent ends its guests", "error", err)
		var stored []packet
		for isConnected := false; !isConnected; isConnected = err == nil {
			if workqueue.Sleep(c.ctx, reconnectDelay) != nil {
				return
			}
			connection, stored, err = c.openConnection()
		}
		c.restoreEntries(connection, stored)
	}
}

// restoreEntries replaces the entries of a keeper by those of the client.
func (c *Client) restoreEntries(connection *net.UnixConn, stored []packet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.connection = connection
	for _, entry := range stored {
		entry.closeDescriptors()
		if _, isCurrent := c.entries[entry.ID]; !isCurrent {
			c.sendLocked(newPacket(operationRemove, entry.ID))
		}
	}
	for _, entry := range c.entries {
		c.sendLocked(entry)
	}
	if c.isClaimed {
		c.sendLocked(newPacket(operationClaim, 0))
	}
	if c.ctx.Err() != nil {
		connection.Close()
	}
}

func (c *Client) sendLocked(request packet) {
	if c.connection != nil && errors.Join(c.connection.SetWriteDeadline(time.Now().Add(ioTimeout)), writePacket(c.connection, request)) != nil {
		c.connection.Close()
		c.connection = nil
	}
}

// ClaimEntries stops the orphan timeout. An agent whose start fails does not call it, so its guests still end.
func (c *Client) ClaimEntries() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isClaimed = true
	c.sendLocked(newPacket(operationClaim, 0))
}

// PutEntry stores data and duplicates of files. It does not wait for the keeper, whose socket holds them from now on.
func (c *Client) PutEntry(data []byte, files map[string]syscall.Conn) (EntryID, error) {
	return c.putEntry(ids.New[EntryID](), data, files)
}

// PutProgressEntry is PutEntry for the one entry that describes the latest agent. An agent that the keeper fails to serve removes
// it, so it reaches no later agent than the next.
func (c *Client) PutProgressEntry(files map[string]syscall.Conn) (EntryID, error) {
	return c.putEntry(progressEntryID, nil, files)
}

func (c *Client) putEntry(id EntryID, data []byte, files map[string]syscall.Conn) (EntryID, error) {
	entry := newPacket(operationPut, id)
	if entry.Data = data; len(data) > maxMessageBytes/2 || len(files) > maxDescriptorCount {
		return 0, fmt.Errorf("entry has %d bytes and %d files, expected at most %d and %d", len(data), len(files), maxMessageBytes/2, maxDescriptorCount)
	}
	for name, file := range files {
		var duplicate int
		raw, err := file.SyscallConn()
		if err == nil {
			controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = duplicateDescriptor(descriptor) })
			err = errors.Join(controlErr, err)
		}
		if err != nil {
			entry.closeDescriptors()
			return 0, fmt.Errorf("duplicate file %s: %w", name, err)
		}
		entry.Names, entry.descriptors = append(entry.Names, name), append(entry.descriptors, duplicate)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries[entry.ID] = entry
	c.sendLocked(entry)
	return entry.ID, nil
}

// RemoveEntry closes the entry's descriptors. The returned function waits until the keeper has closed its own.
func (c *Client) RemoveEntry(id EntryID) (waitUntilClosed func()) {
	c.mu.Lock()
	entry := c.entries[id]
	delete(c.entries, id)
	c.mu.Unlock()
	entry.closeDescriptors()
	request := newPacket(operationRemove, id)
	waitUntilClosed = func() {}
	if reader, writer, err := os.Pipe(); err == nil {
		defer writer.Close()
		request.descriptors = []int{int(writer.Fd())}
		waitUntilClosed = func() {
			defer reader.Close()
			_ = reader.SetReadDeadline(time.Now().Add(removalTimeout))
			_, _ = io.Copy(io.Discard, reader)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendLocked(request)
	return waitUntilClosed
}

// Close leaves the remaining entries with the keeper, as the end of this process would.
func (c *Client) Close() {
	c.mu.Lock()
	if c.cancel(); c.connection != nil {
		c.connection.Close()
	}
	c.mu.Unlock()
	c.worker.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, entry := range c.entries {
		entry.closeDescriptors()
	}
	clear(c.entries)
}
