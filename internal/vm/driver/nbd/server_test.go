package nbd

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"evac/internal/vm/driver"
)

// memoryDevice panics on requests that violate the contract of driver.BlockDevice.
type memoryDevice struct {
	mu   sync.Mutex
	data []byte
	// intercept, if set, runs before each request and can fail it.
	intercept func(ctx context.Context) error
}

func (d *memoryDevice) access(ctx context.Context, length int, offset int64, operate func(stored []byte)) error {
	if offset%driver.BlockSize != 0 || length%driver.BlockSize != 0 {
		panic("unaligned request")
	}
	if d.intercept != nil {
		if err := d.intercept(ctx); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	operate(d.data[offset : offset+int64(length)])
	return nil
}

func (d *memoryDevice) ReadAt(ctx context.Context, data []byte, offset int64) error {
	return d.access(ctx, len(data), offset, func(stored []byte) { copy(data, stored) })
}

func (d *memoryDevice) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return d.access(ctx, len(data), offset, func(stored []byte) { copy(stored, data) })
}

func (d *memoryDevice) DiscardRange(ctx context.Context, offset, length int64) error {
	return d.access(ctx, int(length), offset, func(stored []byte) { clear(stored) })
}

func encodeHandshake() []byte {
	return appendFields(nil, uint32(flagFixedNewstyle|flagNoZeroes), optionHeader{optionMagic, optionExportName, 0})
}

func encodeRequest(command uint16, offset uint64, length uint32) []byte {
	encoded := appendFields(nil, request{Magic: requestMagic, Command: command, Offset: offset, Length: length})
	if command == commandWrite {
		encoded = append(encoded, bytes.Repeat([]byte{1}, int(length))...)
	}
	return encoded
}

type testClient struct {
	t          *testing.T
	connection net.Conn
}

func connectClient(t *testing.T, server *Server) testClient {
	connection, serverEnd := net.Pipe()
	done := make(chan error)
	go func() { done <- server.ServeConnection(t.Context(), serverEnd) }()
	t.Cleanup(func() { <-done })
	client := testClient{t, connection}
	client.readBytes(18)
	client.writeBytes(encodeHandshake())
	client.readBytes(10)
	return client
}

func (c testClient) readBytes(length int) []byte {
	data := make([]byte, length)
	if _, err := io.ReadFull(c.connection, data); err != nil {
		c.t.Fatal(err)
	}
	return data
}

func (c testClient) writeBytes(data []byte) {
	if _, err := c.connection.Write(data); err != nil {
		c.t.Fatal(err)
	}
}

func (c testClient) expectReply(expected uint32) {
	c.t.Helper()
	if code := binary.BigEndian.Uint32(c.readBytes(16)[4:]); code != expected {
		c.t.Fatalf("reply has error %d, expected %d", code, expected)
	}
}

func TestInvalidRequestsFailWithoutEndingTheConnection(t *testing.T) {
	client := connectClient(t, NewServer(&memoryDevice{data: make([]byte, 8192)}, 8192))
	for _, encoded := range [][]byte{
		encodeRequest(commandWrite, 512, 4096), encodeRequest(commandRead, 0, 512), encodeRequest(commandRead, 0, 0),
		encodeRequest(commandWrite, 8192, 4096), encodeRequest(commandRead, 1<<64-4096, 8192), encodeRequest(commandRead, 0, 1<<31), encodeRequest(5, 0, 4096),
		encodeRequest(commandTrim, 4096, 8192), encodeRequest(commandWriteZeroes, 512, 4096),
		encodeRequest(commandWrite, 0, maxRequestBytes+4096),
	} {
		client.writeBytes(encoded)
		client.expectReply(errorInvalid)
	}
	client.writeBytes(encodeRequest(commandWrite, 4096, 4096))
	client.expectReply(0)
}

func TestTrimAndWriteZeroesDiscardExactlyTheirRange(t *testing.T) {
	const length = 2 * maxRequestBytes
	for _, discard := range []request{{Command: commandTrim}, {Command: commandWriteZeroes, Flags: commandFlagNoHole | commandFlagFUA}} {
		device := &memoryDevice{data: bytes.Repeat([]byte{1}, length+8192)}
		expected := bytes.Clone(device.data)
		clear(expected[4096:][:length])
		client := connectClient(t, NewServer(device, int64(len(expected))))
		discard.Magic, discard.Offset, discard.Length = requestMagic, 4096, length
		client.writeBytes(appendFields(nil, discard))
		client.expectReply(0)
		if !bytes.Equal(device.data, expected) {
			t.Errorf("command %d left %d zero bytes, expected %d at offset 4096", discard.Command, bytes.Count(device.data, []byte{0}), length)
		}
	}
}

func TestUnalignedTrimDiscardsOnlyWholeBlocks(t *testing.T) {
	for _, test := range []struct{ offset, length, expectedStart, expectedEnd uint32 }{
		{1024, 3 * 4096, 4096, 3 * 4096}, {1024, 3072, 0, 0}, {4096, 512, 0, 0}, {512, 512, 0, 0}, {0, 4608, 0, 4096},
	} {
		device := &memoryDevice{data: bytes.Repeat([]byte{1}, 4*4096)}
		expected := bytes.Clone(device.data)
		clear(expected[test.expectedStart:test.expectedEnd])
		client := connectClient(t, NewServer(device, int64(len(expected))))
		client.writeBytes(appendFields(nil, request{Magic: requestMagic, Command: commandTrim, Offset: uint64(test.offset), Length: test.length}))
		if client.expectReply(0); !bytes.Equal(device.data, expected) {
			t.Errorf("the trim %+v left %d zero bytes", test, bytes.Count(device.data, []byte{0}))
		}
	}
}

func TestSuspendInterruptsStalledRequests(t *testing.T) {
	outcomes, entered := make(chan error, 1), make(chan struct{}, 3)
	server := NewServer(&memoryDevice{data: make([]byte, 4096), intercept: func(ctx context.Context) error {
		entered <- struct{}{}
		select {
		case err := <-outcomes:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}}, 4096)
	client, write := connectClient(t, server), encodeRequest(commandWrite, 0, 4096)
	client.writeBytes(write)
	<-entered
	server.Suspend()
	client.expectReply(errorNoSpace)
	client.writeBytes(write)
	client.expectReply(errorNoSpace)
	client.writeBytes(encodeRequest(commandFlush, 0, 0))
	client.expectReply(0)

	server.Resume()
	outcomes <- errors.New("the disk is lost")
	client.writeBytes(write)
	client.expectReply(errorIO)
	outcomes <- nil
	client.writeBytes(write)
	client.expectReply(0)
}

func TestStandardClientsVerifyTheirData(t *testing.T) {
	const sizeBytes = 16 << 20
	directory := t.TempDir()
	socketPath, sourcePath, copyPath := filepath.Join(directory, "nbd"), filepath.Join(directory, "source"), filepath.Join(directory, "copy")
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(&memoryDevice{data: make([]byte, sizeBytes)}, sizeBytes)
	var group sync.WaitGroup
	defer group.Wait()
	defer listener.Close()
	group.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			group.Go(func() {
				if err := server.ServeConnection(t.Context(), connection); err != nil {
					t.Error(err)
				}
			})
		}
	})
	content := make([]byte, sizeBytes)
	_, _ = rand.Read(content[:sizeBytes/2])
	if err := os.WriteFile(sourcePath, content, 0o600); err != nil {
		t.Fatal(err)
	}
	uri := "nbd+unix:///?socket=" + socketPath
	for _, arguments := range [][]string{
		{"qemu-io", "-f", "raw", "-c", "write -P 7 0 5M", "-c", "write -P 9 1001 5000", "-c", "write -z 1M 1M", "-c", "flush",
			"-c", "read -P 7 0 1001", "-c", "read -P 9 1001 5000", "-c", "read -P 7 6001 9999", "-c", "read -P 0 1M 1M", "-c", "read -P 7 2M 3M", uri},
		{"fio", "--name=verify", "--ioengine=nbd", "--uri=" + uri, "--rw=randwrite", "--bsrange=4k-256k", "--iodepth=64", "--size=16M",
			"--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0"},
		{"nbdinfo", "--list", uri},
		{"nbdinfo", "--can", "trim", uri},
		{"nbdinfo", "--can", "zero", uri},
		{"nbdcopy", sourcePath, uri},
		{"nbdcopy", uri, copyPath},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v (scripts/install-test-packages installs it): %v\n%s", arguments, err, output)
		}
	}
	if copied, err := os.ReadFile(copyPath); err != nil || !bytes.Equal(copied, content) {
		t.Fatalf("the copy differs from the source (read error: %v)", err)
	}
}

func FuzzServeConnection(f *testing.F) {
	f.Add(bytes.Join([][]byte{encodeHandshake(), encodeRequest(commandWrite, 0, 4096), encodeRequest(commandRead, 4096, 4096), encodeRequest(commandDisconnect, 0, 0)}, nil))
	f.Add(appendFields(nil, uint32(flagFixedNewstyle), optionHeader{optionMagic, optionGo, 8}, uint32(0), uint16(1), uint16(infoBlockSize)))
	f.Fuzz(func(t *testing.T, input []byte) {
		connection, serverEnd := net.Pipe()
		var group sync.WaitGroup
		group.Go(func() { _, _ = io.Copy(io.Discard, connection) })
		group.Go(func() {
			_, _ = connection.Write(input)
			connection.Close()
		})
		_ = NewServer(&memoryDevice{data: make([]byte, 16384)}, 16384).ServeConnection(t.Context(), serverEnd)
		group.Wait()
	})
}
