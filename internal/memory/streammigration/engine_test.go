package streammigration

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport/simnet"
	"evac/internal/vm/driver"
)

// fakeMonitor is either end of a monitor's stream. The test reads and writes the monitor's side, peer.
type fakeMonitor struct {
	io.ReadWriteCloser
	peer                        net.Conn
	converged, loaded, complete chan struct{}
	switchErr                   error
}

func newFakeMonitor() *fakeMonitor {
	agentSide, peer := net.Pipe()
	return &fakeMonitor{ReadWriteCloser: agentSide, peer: peer, converged: make(chan struct{}), loaded: make(chan struct{}), complete: make(chan struct{})}
}

func waitForEvent(ctx context.Context, event chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (m *fakeMonitor) WaitUntilConverged(ctx context.Context) error {
	return waitForEvent(ctx, m.converged)
}
func (m *fakeMonitor) WaitUntilLoaded(ctx context.Context) error { return waitForEvent(ctx, m.loaded) }
func (m *fakeMonitor) WaitUntilComplete(ctx context.Context) error {
	return waitForEvent(ctx, m.complete)
}
func (m *fakeMonitor) SwitchOver(context.Context) (bool, error) { return true, m.switchErr }
func (m *fakeMonitor) GetIncomingStream() driver.IncomingStream { return m }

func (m *fakeMonitor) GetProgress(context.Context) (driver.StreamProgress, error) {
	return driver.StreamProgress{PassCount: 1, RemainingBytes: 2 * testLinkRate}, nil
}

func (m *fakeMonitor) OpenOutgoingStream(context.Context) (driver.OutgoingStream, error) {
	return fakeOutgoingStream{m}, nil
}

type fakeOutgoingStream struct{ *fakeMonitor }

func (s fakeOutgoingStream) Close() { _ = s.fakeMonitor.Close() }

const testLinkRate = 1 << 20

type fixture struct {
	network        *simnet.Network
	source, target *fakeMonitor
	sender         *Sender
	receiver       *Receiver
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runFixture(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, scheduler := fixture{network: simnet.New(1), source: newFakeMonitor(), target: newFakeMonitor()}, linksched.New(testLinkRate)
		defer scheduler.Close()
		defer f.network.Close()
		source, err := f.network.NewPacedTransport(1, scheduler)
		requireNoError(t, err)
		target, err := f.network.NewTransport(2)
		requireNoError(t, err)
		key := migration.Key{VM: 7, Epoch: 2}
		f.receiver = NewEngine(target, migration.NewEngine(migration.Config{Transport: target})).Receive(key, f.target)
		defer f.target.Close()
		defer f.receiver.Close()
		f.sender = NewEngine(source, migration.NewEngine(migration.Config{Transport: source})).NewSender(key, 2, f.source, 2*testLinkRate, migration.SenderOptions{})
		defer f.sender.Close()
		test(t, f)
	})
}

func requireRelayed(t *testing.T, from, to *fakeMonitor, expected []byte) {
	t.Helper()
	go func() { _, _ = from.peer.Write(expected) }()
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(to.peer, received); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("the %d relayed bytes differ (read error: %v)", len(expected), err)
	}
}

func requireNotResumable(t *testing.T, receiver *Receiver) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := receiver.WaitUntilResumable(ctx); err == nil {
		t.Fatal("the target is resumable")
	}
}

func TestPostcopyRelaysBothDirectionsAndResumesOnlyAfterLoad(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		close(f.source.converged)
		requireNoError(t, f.sender.Precopy(t.Context()))
		requireRelayed(t, f.source, f.target, bytes.Repeat([]byte("pages"), copyBufferBytes))
		requireNoError(t, f.sender.Finalize(t.Context(), []byte("state")))
		requireNotResumable(t, f.receiver)
		close(f.target.loaded)
		if handoff, err := f.receiver.WaitUntilResumable(t.Context()); err != nil || string(handoff.DeviceState) != "state" || !handoff.Postcopy {
			t.Fatalf("the handoff is %+v with error %v, expected the state of a post-copy", handoff, err)
		}
		requireRelayed(t, f.target, f.source, []byte("page request"))
		close(f.source.complete)
		close(f.target.complete)
		requireNoError(t, errors.Join(f.sender.WaitUntilComplete(t.Context()), f.receiver.WaitUntilComplete(t.Context())))
		if progress := f.receiver.GetProgress(); progress.RemainingBytes != 0 || progress.SentBytes != 5*copyBufferBytes {
			t.Fatalf("the target's progress is %+v", progress)
		}
	})
}

func TestFailedSwitchoverSendsNoHandoff(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		close(f.source.converged)
		close(f.target.loaded)
		f.source.switchErr = errors.New("the monitor has restarted the guest")
		requireNoError(t, f.sender.Precopy(t.Context()))
		if err := f.sender.Finalize(t.Context(), nil); !errors.Is(err, f.source.switchErr) {
			t.Fatalf("Finalize returned %v", err)
		}
		requireNotResumable(t, f.receiver)
	})
}

func TestBrokenConnectionFailsPrecopy(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		time.AfterFunc(time.Second, func() { f.network.Isolate(2) })
		if err := f.sender.Precopy(t.Context()); err == nil {
			t.Fatal("Precopy asked for the pause")
		}
	})
}

func TestPrecopyEndsWhenOnlyPostcopyMeetsDeadline(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		deadline := time.Now().Add(10 * time.Second)
		f.sender.SetDeadline(deadline)
		requireNoError(t, f.sender.Precopy(t.Context()))
		if timeLeft := time.Until(deadline); timeLeft < 3*time.Second || timeLeft > 5*time.Second {
			t.Fatalf("the pre-copy ended with %v left for a transfer of 2 s, expected 3 to 5 s", timeLeft)
		}
	})
}

func TestNoPostcopyBeginsThatWouldBlockOrLoseTheGuest(t *testing.T) {
	for name, test := range map[string]struct {
		rank         int
		nonZeroBytes int64
		timeLeft     time.Duration
	}{
		"behind another migration": {2, 2 * testLinkRate, 3 * time.Second},
		"beyond the deadline":      {1, 2 * testLinkRate, 1900 * time.Millisecond},
		"mostly zero pages":        {1, testLinkRate / 10, 3 * time.Second},
	} {
		runFixture(t, func(t *testing.T, f fixture) {
			f.sender.nonZeroBytes = test.nonZeroBytes
			f.sender.SetRank(test.rank)
			f.sender.SetDeadline(time.Now().Add(test.timeLeft))
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			if f.sender.Precopy(ctx) == nil {
				t.Errorf("%s: Precopy asked for the pause", name)
			}
		})
	}
}
