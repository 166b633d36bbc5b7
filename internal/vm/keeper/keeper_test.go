package keeper

import (
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"time"
)

const keeperRole = "keeper"

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == keeperRole {
		timeout, _ := time.ParseDuration(os.Args[2]) // newConfig has formatted it.
		_ = Serve(timeout)
		return
	}
	m.Run()
}

func newConfig(orphanTimeout time.Duration) Config {
	return Config{Name: rand.Text(), Arguments: []string{"test", keeperRole, orphanTimeout.String()}, Logger: slog.New(slog.DiscardHandler)}
}

// putPipe stores the only write end of the returned pipe.
func putPipe(t *testing.T, client *Client, data string) (EntryID, *os.File) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reader.Close() })
	defer writer.Close()
	id, err := client.PutEntry([]byte(data), map[string]syscall.Conn{"pipe": writer})
	if err != nil {
		t.Fatal(err)
	}
	return id, reader
}

func readPipe(reader *os.File, timeout time.Duration) error {
	_ = reader.SetReadDeadline(time.Now().Add(timeout))
	_, err := reader.Read(make([]byte, 1))
	return err
}

func TestEntriesReachTheNextAgentUntilTheyAreRemoved(t *testing.T) {
	config := newConfig(time.Minute)
	first, _ := Connect(config)
	removedID, removedPipe := putPipe(t, first, "removed")
	keptID, keptPipe := putPipe(t, first, "kept")
	first.RemoveEntry(removedID)()
	if err := readPipe(removedPipe, time.Minute); !errors.Is(err, io.EOF) {
		t.Fatalf("the pipe of the removed entry returned %v, expected its end", err)
	}
	first.Close()

	second, entries := Connect(config)
	defer second.Close()
	if len(entries) != 1 || entries[0].ID != keptID || string(entries[0].Data) != "kept" {
		t.Fatalf("the entries are %+v, expected the kept one", entries)
	}
	defer second.RemoveEntry(keptID)()
	defer entries[0].Files["pipe"].Close()
	if _, err := entries[0].Files["pipe"].WriteString("x"); err != nil || readPipe(keptPipe, time.Minute) != nil {
		t.Fatalf("a write to the kept file returned %v and did not arrive", err)
	}
}

func TestOnlyAClaimStopsTheOrphanTimeout(t *testing.T) {
	const orphanTimeout = time.Second
	config := newConfig(orphanTimeout)
	client, _ := Connect(config)
	client.ClaimEntries()
	_, pipe := putPipe(t, client, "guest")
	time.Sleep(orphanTimeout * 3 / 2)
	client.Close()
	startTime := time.Now()
	// Each iteration is an agent whose start fails.
	for readPipe(pipe, orphanTimeout/10) != io.EOF { //nolint:errorlint // Read returns it unwrapped.
		failing, entries := Connect(config)
		for _, entry := range entries {
			entry.Files["pipe"].Close()
		}
		if failing.Close(); time.Since(startTime) > time.Minute {
			t.Fatal("the keeper still holds the entry after a minute")
		}
	}
	if elapsed := time.Since(startTime); elapsed < orphanTimeout/2 {
		t.Fatalf("the keeper dropped the entry after %v, expected %v", elapsed, orphanTimeout)
	}
}
