// Package keyvalue defines the data set of the server benchmark, and a client for the GET and SET commands of the
// Redis protocol. The guest and the load generator share it.
package keyvalue

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
)

const (
	// ShardCount is the number of independent key spaces. Shard N listens on FirstShardPort+N.
	ShardCount     = 4
	FirstShardPort = 7101
	// ControlPort is that of the commands of storeserver.
	ControlPort = 7100
	// ValueBytes fits the size class of 2 KiB in both allocators.
	ValueBytes = 2000
)

// Version identifies a value. Generation counts the writes of the key after the first.
type Version struct{ Shard, Key, Generation uint32 }

// Value starts with its generation. The rest are letters with 4 bits of entropy each.
type Value [ValueBytes]byte

// ComputeHash returns the seed of the value. The sum over all keys is the checksum of a data set.
func (v Version) ComputeHash() uint64 {
	hash := (uint64(v.Key*ShardCount+v.Shard+1)<<32 | uint64(v.Generation)) * 0x9e3779b97f4a7c15
	return hash ^ hash>>29
}

// GenerateValue overwrites value with the content of v.
func (v Version) GenerateValue(value *Value) {
	binary.LittleEndian.PutUint64(value[:], uint64(v.Generation))
	for offset, state := 8, v.ComputeHash(); offset < ValueBytes; offset += 8 {
		state = state*6364136223846793005 + 1442695040888963407
		binary.LittleEndian.PutUint64(value[offset:], (state^state>>36)&0x0f0f0f0f0f0f0f0f+0x6161616161616161)
	}
}

// VerifyValue returns the version of value, or an error if no generation of key has that content.
func VerifyValue(shard, key uint32, value *Value) (Version, error) {
	version := Version{Shard: shard, Key: key, Generation: binary.LittleEndian.Uint32(value[:])}
	var expected Value
	if version.GenerateValue(&expected); expected != *value {
		return version, fmt.Errorf("the value of %+v is corrupt", version)
	}
	return version, nil
}

// The wire formats. Keys have a fixed width, so all messages of a type have the same length.
const (
	KeyBytes  = 8
	GetPrefix = "*2\r\n$3\r\nGET\r\n$8\r\n"
	SetPrefix = "*3\r\n$3\r\nSET\r\n$8\r\n"
	SetReply  = "+OK\r\n"
	// ValuePrefix has the length ValueBytes.
	ValuePrefix = "$2000\r\n"
	LineEnd     = "\r\n"
)

// FormatKey returns the name of key.
func FormatKey(key uint32) (name [KeyBytes]byte) {
	for index := range name {
		name[index] = 'a' + byte(key>>(4*index)&15)
	}
	return name
}

// Client pipelines commands to one shard. It allocates nothing per command.
type Client struct {
	connection net.Conn
	requests   []byte
	reader     *bufio.Reader
	value      Value
}

// NewClient uses connection, which the caller closes.
func NewClient(connection net.Conn) *Client {
	return &Client{connection: connection, reader: bufio.NewReaderSize(connection, 256<<10)}
}

// QueueGet adds a GET to the next Flush.
func (c *Client) QueueGet(key uint32) { c.queueCommand(GetPrefix, key) }

// QueueSet adds a SET to the next Flush.
func (c *Client) QueueSet(version Version) {
	c.queueCommand(SetPrefix, version.Key)
	version.GenerateValue(&c.value)
	c.requests = append(append(append(c.requests, ValuePrefix...), c.value[:]...), LineEnd...)
}

func (c *Client) queueCommand(prefix string, key uint32) {
	name := FormatKey(key)
	c.requests = append(append(append(c.requests, prefix...), name[:]...), LineEnd...)
}

// Flush sends the queued commands.
func (c *Client) Flush() error {
	_, err := c.connection.Write(c.requests)
	c.requests = c.requests[:0]
	return err
}

// ReadSetReply returns nil if the next reply acknowledges a SET.
func (c *Client) ReadSetReply() error { return c.readLine(SetReply) }

// ReadGetReply verifies the next reply as a value of key, and returns its version.
func (c *Client) ReadGetReply(shard, key uint32) (Version, error) {
	err := c.readLine(ValuePrefix)
	if err == nil {
		_, err = io.ReadFull(c.reader, c.value[:])
	}
	if err == nil {
		err = c.readLine(LineEnd)
	}
	if err != nil {
		return Version{}, fmt.Errorf("get key %d of shard %d: %w", key, shard, err)
	}
	return VerifyValue(shard, key, &c.value)
}

func (c *Client) readLine(expected string) error {
	line, err := c.reader.ReadSlice('\n')
	if err == nil && !bytes.Equal(line, []byte(expected)) {
		err = fmt.Errorf("the reply is %.80q, expected %q", line, expected)
	}
	return err
}
