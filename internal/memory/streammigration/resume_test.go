package streammigration

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory/migration"
)

func beginPostcopy(t *testing.T, f fixture) {
	close(f.source.converged)
	requireNoError(t, f.sender.Precopy(t.Context()))
	requireRelayed(t, f.source, f.target, []byte("pages"))
	requireNoError(t, f.sender.Finalize(t.Context(), nil))
}

func TestPostcopyKeepsEveryByteAcrossBrokenConnectionsAndRelays(t *testing.T) {
	const relayHost ids.HostID = 3
	for seed := range byte(8) {
		runFixture(t, func(t *testing.T, f fixture) {
			relay, err := f.network.NewTransport(relayHost)
			requireNoError(t, err)
			migration.NewEngine(migration.Config{Transport: relay})
			beginPostcopy(t, f)
			generator := rand.NewChaCha8([32]byte{seed})
			random, pages, requests := rand.New(generator), make([]byte, 6*testLinkRate), make([]byte, 2*requestHistoryBytes)
			_, _ = generator.Read(pages)
			_, _ = generator.Read(requests)
			var group sync.WaitGroup
			defer group.Wait()
			group.Go(func() {
				for range 12 {
					time.Sleep(time.Duration(random.Int64N(int64(time.Second / 2))))
					if host := ids.HostID(random.IntN(6)); host == 0 || host > relayHost {
						f.sender.SetRelay(relayHost - f.sender.GetPath().Relay)
					} else {
						f.network.Isolate(host)
						time.Sleep(10 * time.Second)
						f.network.EndIsolation(host)
					}
				}
			})
			const stepCount = 64
			for step := range stepCount {
				requireRelayed(t, f.target, f.source, requests[step*len(requests)/stepCount:][:len(requests)/stepCount])
				requireRelayed(t, f.source, f.target, pages[step*len(pages)/stepCount:][:len(pages)/stepCount])
			}
		})
	}
}

func TestPostcopyFailsIfTheTargetHasClosedItsStream(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		beginPostcopy(t, f)
		f.receiver.Close()
		if err := f.sender.WaitUntilComplete(t.Context()); err == nil {
			t.Fatal("the post-copy is complete without a receiver")
		}
	})
}
