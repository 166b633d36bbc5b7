//go:build cluster

package upgrade

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"
)

// diskClient writes to the disk of one guest over one connection. Only writeCount may be read while it runs.
type diskClient struct {
	writeCount atomic.Int64
	// blocks has the last acknowledged value of each block.
	blocks map[int]string
	// replies has the time of each acknowledgement.
	replies []time.Time
}

// runWrites returns nil when ctx has ended. Few blocks get most of the writes.
func (d *diskClient) runWrites(ctx context.Context, address string, blockCount uint64) error {
	conn, err := net.Dial("tcp", net.JoinHostPort(address, "6379"))
	if err != nil {
		return err
	}
	defer conn.Close()
	reader, indexes := bufio.NewReader(conn), rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, blockCount-1)
	for ctx.Err() == nil {
		index, value := int(indexes.Uint64()), fmt.Sprint(address, "-write-", d.writeCount.Load())
		if err := conn.SetDeadline(time.Now().Add(waitTimeout)); err != nil {
			return err
		}
		if _, err := fmt.Fprintf(conn, "DISK.WRITE %d %s\r\n", index, value); err != nil {
			return err
		}
		if reply, err := reader.ReadString('\n'); reply != "+OK\r\n" {
			return fmt.Errorf("guest %s answered %q with error %v, expected OK", address, reply, err) //nolint:errorlint // err may be nil.
		}
		d.blocks[index], d.replies = value, append(d.replies, time.Now())
		d.writeCount.Add(1)
	}
	return nil
}

// findLongestStall returns the longest time between two replies of which the later one lies between start and end.
func (d *diskClient) findLongestStall(start, end time.Time) (longest time.Duration) {
	for index := 1; index < len(d.replies); index++ {
		if d.replies[index].After(start) && d.replies[index].Before(end) {
			longest = max(longest, d.replies[index].Sub(d.replies[index-1]))
		}
	}
	return longest
}
