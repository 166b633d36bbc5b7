package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	blocksPerWriter  = 256
	writersPerClient = 2
	maxClientCount   = 4
	// sweepStep blocks are read before each write, so that all are read within 128 writes.
	sweepStep = 2
	// The static range follows the blocks of four clients. It is written once, so that a replica
	// that was rebuilt incompletely cannot be hidden by later writes.
	staticFirstBlock = 4096
	staticBlockCount = 4096
	loadDiskBytes    = 64 << 20
)

type loadConfig struct {
	clientIndex, vmCount, connectionCount int
	memoryMiB, rangeCount                 int64
	dirtyRate, writeSize                  string
	probeInterval                         time.Duration
}

// vmLoad runs the clients of one VM.
type vmLoad struct {
	name, address string
	history       *historyWriter
	ranges        *rangeWriter
	latestInfo    atomic.Pointer[record]
}

// exchangeFunc performs one round of requests. An error ends the connection.
type exchangeFunc func(connection *guestConnection) error

func (l *vmLoad) runClients(ctx context.Context, config loadConfig) {
	var group sync.WaitGroup
	startClient := func(interval time.Duration, exchange exchangeFunc) {
		group.Go(func() { l.runConnections(ctx, interval, exchange) })
	}
	group.Go(func() { l.pollInfo(ctx) })
	startClient(config.probeInterval, func(c *guestConnection) error { return l.exchangeSequence(c, kindProbe, 1, 16) })
	for index := range config.connectionCount {
		// Connection 0 is busy and carries payloads of several segments; the last one is nearly idle.
		startClient(time.Duration(1+index*index)*100*time.Millisecond, func(c *guestConnection) error {
			return l.exchangeSequence(c, kindSequence, 4, 4000)
		})
	}
	startClient(100*time.Millisecond, func(c *guestConnection) error {
		return l.exchangeCommand(c, kindIncrement, "INCR", fmt.Sprint("counter-", config.clientIndex))
	})
	startClient(10*time.Second, func(c *guestConnection) error {
		if err := l.exchangeCommand(c, kindVerify, "VM.VERIFY"); err != nil {
			return err
		}
		return l.exchangeCommand(c, kindHash, "DISK.HASH", fmt.Sprint(staticFirstBlock), fmt.Sprint(staticBlockCount))
	})
	for index := range writersPerClient {
		firstBlock := int64((config.clientIndex*writersPerClient + index) * blocksPerWriter)
		group.Go(func() {
			var sweepIndex int64
			l.runConnections(ctx, 50*time.Millisecond, func(c *guestConnection) error {
				// The minimum of two draws makes low blocks the busiest. No block is overwritten unread.
				block := firstBlock + min(rand.Int64N(blocksPerWriter), rand.Int64N(blocksPerWriter))
				sweepIndex = (sweepIndex + sweepStep) % blocksPerWriter
				if err := l.readBlocks(c, firstBlock+sweepIndex, sweepStep); err != nil {
					return err
				}
				if err := l.readBlocks(c, block, 1); err != nil {
					return err
				}
				return l.writeBlock(c, block)
			})
			l.readBack(ctx, "", func(c *guestConnection) error { return l.readBlocks(c, firstBlock, blocksPerWriter) })
		})
	}
	if l.ranges != nil {
		l.runConnections(ctx, time.Second, l.ranges.overwriteRange)
		l.readBack(ctx, nameRange, func(c *guestConnection) error { return l.ranges.visitRanges(c, l.ranges.readRange) })
	}
	group.Wait()
}

// pollInfo observes the VM through new connections, which no retransmission backoff delays.
func (l *vmLoad) pollInfo(ctx context.Context) {
	for sleepFor(ctx, 250*time.Millisecond) {
		if connection, err := dialGuest(ctx, l.name, l.address); err == nil {
			l.history.appendRecord(connection.info)
			l.latestInfo.Store(&connection.info)
			_ = connection.socket.Close()
		}
	}
}

// runConnections keeps one connection open, and replaces it when it breaks.
func (l *vmLoad) runConnections(ctx context.Context, interval time.Duration, exchange exchangeFunc) {
	for sleepFor(ctx, rand.N(300*time.Millisecond)) {
		connection, err := dialGuest(ctx, l.name, l.address)
		if err != nil {
			continue
		}
		l.history.appendRecord(connection.info)
		connectionCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		go l.closeWhenSuperseded(connectionCtx, connection)
		// One more exchange follows the end of ctx, so that an idle connection proves that it is open.
		err = exchange(connection)
		for isActive := true; err == nil && isActive; {
			isActive = sleepFor(ctx, interval)
			err = exchange(connection)
		}
		cancel()
		if err != nil {
			entry := connection.startRecord(kindBreak)
			entry.Error = err.Error()
			l.history.appendRecord(entry)
		}
	}
}

// closeWhenSuperseded closes connection when ctx ends, or one second after a later boot has answered.
func (l *vmLoad) closeWhenSuperseded(ctx context.Context, connection *guestConnection) {
	for sleepFor(ctx, 500*time.Millisecond) {
		if info := l.latestInfo.Load(); info != nil && info.BootID != connection.info.BootID && info.Start > connection.info.Start {
			sleepFor(ctx, time.Second)
			break
		}
	}
	_ = connection.socket.Close()
}

func (l *vmLoad) exchangeSequence(connection *guestConnection, kind string, depth, maxBytes int) error {
	entries := make([]record, depth)
	for index := range entries {
		payload := generatePayload(1 + rand.IntN(maxBytes))
		entries[index] = connection.startRecord(kind)
		entries[index].Sent = computeDigest(payload)
		if err := connection.sendCommand("VM.SEQ", payload); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		reply, err := readReply(connection.reader)
		if err != nil {
			return err
		}
		fields := strings.SplitN(reply, " ", 4)
		if len(fields) != 4 {
			return fmt.Errorf("%s %.40q", malformedReply, reply)
		}
		entry.Number, _ = strconv.ParseInt(fields[0], 10, 64)
		entry.Epoch, _ = strconv.ParseInt(fields[2], 10, 64)
		entry.BootID, entry.Received = fields[1], computeDigest(fields[3])
		l.history.appendRecord(entry)
	}
	return nil
}

func (l *vmLoad) exchangeCommand(connection *guestConnection, kind string, arguments ...string) error {
	entry := connection.startRecord(kind)
	reply, err := connection.callCommand(arguments...)
	entry.Received = reply
	if kind == kindIncrement {
		entry.Number, _ = strconv.ParseInt(reply, 10, 64)
	}
	return l.finishRecord(entry, err)
}

// finishRecord records entry, and returns err unless it is an error reply.
func (l *vmLoad) finishRecord(entry record, err error) error {
	entry.Error = formatError(err)
	if errors.As(err, new(guestError)) {
		entry.Received, err = entry.Error, nil
	}
	l.history.appendRecord(entry)
	return err
}

func (l *vmLoad) writeBlock(connection *guestConnection, block int64) error {
	payload := generatePayload(blockBytes)
	entry := connection.startRecord(kindWrite)
	entry.Number, entry.Sent = block, computeDigest(payload)
	_, err := connection.callCommand("DISK.WRITE", fmt.Sprint(block), payload)
	return l.finishRecord(entry, err)
}

func (l *vmLoad) readBlocks(connection *guestConnection, firstBlock, count int64) error {
	for block := firstBlock; block < firstBlock+count; block++ {
		entry := connection.startRecord(kindRead)
		reply, err := connection.callCommand("DISK.READ", fmt.Sprint(block))
		entry.Number, entry.Received = block, computeDigest(reply)
		if err := l.finishRecord(entry, err); err != nil {
			return err
		}
	}
	return nil
}

func (l *vmLoad) readBack(ctx context.Context, name string, readAll exchangeFunc) {
	ctx = context.WithoutCancel(ctx)
	connection, err := dialGuest(ctx, l.name, l.address)
	for deadline := time.Now().Add(30 * time.Second); err != nil && time.Now().Before(deadline); {
		sleepFor(ctx, 250*time.Millisecond)
		connection, err = dialGuest(ctx, l.name, l.address)
	}
	if err == nil {
		err = errors.Join(readAll(connection), connection.socket.Close())
	}
	l.history.appendRecord(record{Kind: kindReadBack, VM: l.name, Name: name, Error: formatError(err)})
}
