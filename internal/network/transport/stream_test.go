package transport_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

func TestStreamEchoesDataAndDeliversItAfterClose(t *testing.T) {
	for _, linkRate := range []int64{0, 3e6, 3e9} {
		runCluster(t, 2, linkRate, func(t *testing.T, c cluster) {
			expected := make([]byte, 2<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
			for _, to := range c.hosts[1:] {
				dialer, acceptor := openStreamPair(t, c.hosts[1], to, linksched.ClassMigration)
				go func() {
					defer acceptor.Close()
					_, _ = io.Copy(acceptor, acceptor)
				}()
				go func() {
					random := rand.New(rand.NewPCG(1, 2))
					for remaining := expected; len(remaining) > 0; {
						length := min(len(remaining), 1+random.IntN(1<<random.IntN(20)))
						_, _ = dialer.Write(remaining[:length])
						remaining = remaining[length:]
					}
					_ = dialer.CloseWrite()
				}()
				actual, err := io.ReadAll(dialer)
				requireError(t, err, nil)
				if !bytes.Equal(actual, expected) {
					t.Errorf("rate %d: the %d echoed bytes differ from the %d written", linkRate, len(actual), len(expected))
				}
				dialer.Close()
			}
		})
	}
}

func TestOpenStreamRejectsUnknownName(t *testing.T) {
	runCluster(t, 2, 0, func(t *testing.T, c cluster) {
		for _, to := range []ids.HostID{1, 2} {
			_, err := c.hosts[1].OpenStream(t.Context(), to, "unknown", linksched.ClassRepair)
			requireError(t, err, transport.ErrUnknownMethod)
		}
	})
}

func TestStalledReaderBlocksWriterUntilDeadline(t *testing.T) {
	runCluster(t, 2, 1e8, func(t *testing.T, c cluster) {
		dialer, acceptor := openStreamPair(t, c.hosts[1], c.hosts[2], linksched.ClassRepair)
		requireError(t, dialer.SetDeadline(time.Now().Add(time.Minute)), nil)
		writtenBytes, err := dialer.Write(make([]byte, 16<<20))
		requireError(t, err, os.ErrDeadlineExceeded)
		_, err = dialer.Read(make([]byte, 1))
		requireError(t, err, os.ErrDeadlineExceeded)
		if writtenBytes > 3<<20 {
			t.Errorf("wrote %d bytes without a reader", writtenBytes)
		}
		requireError(t, dialer.SetDeadline(time.Time{}), nil)
		go func() {
			defer dialer.Close()
			_, _ = dialer.Write(make([]byte, 1<<20))
		}()
		if readBytes, err := io.Copy(io.Discard, acceptor); err != nil || int(readBytes) != writtenBytes+1<<20 {
			t.Errorf("read %d bytes with error %v, expected %d", readBytes, err, writtenBytes+1<<20)
		}
	})
}

func TestStreamReportsWhyItEnded(t *testing.T) {
	for expected, interrupt := range map[error]func(cluster, *transport.Stream){
		net.ErrClosed:               func(_ cluster, stream *transport.Stream) { stream.Close() },
		transport.ErrClosed:         func(c cluster, _ *transport.Stream) { c.hosts[1].Close() },
		transport.ErrConnectionLost: func(c cluster, _ *transport.Stream) { c.Crash(2) },
	} {
		runCluster(t, 2, 1e6, func(t *testing.T, c cluster) {
			dialer, _ := openStreamPair(t, c.hosts[1], c.hosts[2], linksched.ClassRepair)
			time.AfterFunc(100*time.Millisecond, func() { interrupt(c, dialer) })
			readError := make(chan error)
			go func() {
				_, err := dialer.Read(make([]byte, 1))
				readError <- err
			}()
			_, err := dialer.Write(make([]byte, 1<<20))
			requireError(t, <-readError, expected)
			requireError(t, err, expected)
		})
	}
}

// transfer is a stream that sends as fast as it can until it is closed.
type transfer struct {
	stream        *transport.Stream
	receivedBytes atomic.Int64
}

func (r *transfer) Write(data []byte) (int, error) {
	r.receivedBytes.Add(int64(len(data)))
	return len(data), nil
}

func startTransfer(t testing.TB, from, to *transport.Transport, class linksched.Class, rank int) *transfer {
	dialer, acceptor := openStreamPair(t, from, to, class)
	dialer.SetRank(rank)
	started := &transfer{stream: dialer}
	go func() { _, _ = io.CopyBuffer(started, acceptor, make([]byte, 256<<10)) }()
	go func() {
		for buffer := make([]byte, 1<<20); ; {
			if _, err := dialer.Write(buffer); err != nil {
				return
			}
		}
	}()
	return started
}

const testLinkRate = 3e6

// requireShares compares the goodput of each transfer with a fraction of the available goodput.
func requireShares(t *testing.T, expectedShares map[*transfer]float64) {
	t.Helper()
	time.Sleep(200 * time.Millisecond)
	for measured := range expectedShares {
		measured.receivedBytes.Store(0)
	}
	time.Sleep(time.Second)
	for measured, expected := range expectedShares {
		share := float64(measured.receivedBytes.Load()) / (0.92 * testLinkRate)
		if share == 0 || share < expected-0.05 || share > expected+0.03 {
			t.Errorf("share of the link is %.3f, expected about %.2f and above zero", share, expected)
		}
	}
}

func TestSenderServesClassesThenRanks(t *testing.T) {
	runCluster(t, 4, testLinkRate, func(t *testing.T, c cluster) {
		standby := startTransfer(t, c.hosts[1], c.hosts[2], linksched.ClassStandby, 0)
		second := startTransfer(t, c.hosts[1], c.hosts[3], linksched.ClassMigration, 2)
		first := startTransfer(t, c.hosts[1], c.hosts[4], linksched.ClassMigration, 1)
		requireShares(t, map[*transfer]float64{first: 1, second: 0, standby: 0})
		first.stream.Close()
		requireShares(t, map[*transfer]float64{second: 1, standby: 0})
		standby.stream.SetClass(linksched.ClassUrgentRepair)
		requireShares(t, map[*transfer]float64{second: 0, standby: 1})
	})
}

func TestReceiverServesClassesAndIgnoresRanksOfDifferentSenders(t *testing.T) {
	runCluster(t, 4, testLinkRate, func(t *testing.T, c cluster) {
		repair := startTransfer(t, c.hosts[2], c.hosts[1], linksched.ClassRepair, 0)
		first := startTransfer(t, c.hosts[3], c.hosts[1], linksched.ClassMigration, 1)
		second := startTransfer(t, c.hosts[4], c.hosts[1], linksched.ClassMigration, 7)
		requireShares(t, map[*transfer]float64{first: 0.5, second: 0.5, repair: 0})
		repair.stream.SetClass(linksched.ClassUrgentRepair)
		requireShares(t, map[*transfer]float64{first: 0, second: 0, repair: 1})
	})
}

func TestPrioritizedRequestsPassTransferOfLowerRank(t *testing.T) {
	runCluster(t, 2, testLinkRate, func(t *testing.T, c cluster) {
		const requestBytes = 100 << 10
		startTransfer(t, c.hosts[1], c.hosts[2], linksched.ClassUrgentRepair, 0)
		dialer, acceptor := openStreamPair(t, c.hosts[1], c.hosts[2], linksched.ClassUrgentRepair)
		dialer.PrioritizeRequests(linksched.Egress)
		acceptor.PrioritizeRequests(linksched.Ingress)
		dialer.SetRank(1)
		time.Sleep(time.Second)
		start := time.Now()
		go func() { _, _ = dialer.Write(make([]byte, requestBytes)) }()
		if _, err := io.ReadFull(acceptor, make([]byte, requestBytes)); err != nil || time.Since(start) > 200*time.Millisecond {
			t.Errorf("%d bytes of requests took %v with error %v, expected at most 200 ms", requestBytes, time.Since(start), err)
		}
	})
}

func TestDeadPeerLeavesLinkToOtherStreams(t *testing.T) {
	runCluster(t, 3, testLinkRate, func(t *testing.T, c cluster) {
		startTransfer(t, c.hosts[1], c.hosts[2], linksched.ClassMigration, 0)
		standby := startTransfer(t, c.hosts[1], c.hosts[3], linksched.ClassStandby, 0)
		time.Sleep(300 * time.Millisecond)
		c.Crash(2)
		requireShares(t, map[*transfer]float64{standby: 1})
	})
}

func TestStalledReadersShareOneReceiveBudget(t *testing.T) {
	const streamCount, maxTotalBytes = 32, 32 << 20
	runCluster(t, 2, 3e9, func(t *testing.T, c cluster) {
		var dialers, acceptors [streamCount]*transport.Stream
		for index := range dialers {
			dialers[index], acceptors[index] = openStreamPair(t, c.hosts[1], c.hosts[2], linksched.ClassMigration)
		}
		data := make([]byte, 6<<20)
		var writtenBytes [streamCount]int
		var writers sync.WaitGroup
		for index, dialer := range dialers {
			requireError(t, dialer.SetWriteDeadline(time.Now().Add(time.Second)), nil)
			writers.Go(func() { writtenBytes[index], _ = dialer.Write(data) })
		}
		writers.Wait()
		totalBytes := 0
		for index, dialer := range dialers {
			totalBytes += writtenBytes[index]
			requireError(t, dialer.SetWriteDeadline(time.Time{}), nil)
			go func() {
				defer dialer.Close()
				_, _ = dialer.Write(data[:64<<10])
			}()
			if readBytes, err := io.Copy(io.Discard, acceptors[index]); err != nil || int(readBytes) != writtenBytes[index]+64<<10 {
				t.Errorf("stream %d: read %d bytes with error %v after a stall at %d bytes", index, readBytes, err, writtenBytes[index])
			}
		}
		if totalBytes > maxTotalBytes {
			t.Errorf("the receiver accepted %d bytes without a reader, expected at most %d", totalBytes, maxTotalBytes)
		}
	})
}
