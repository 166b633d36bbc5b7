package qemu

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestReaderContinuesAfterAdoption(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	lastLine, err := os.Create(filepath.Join(t.TempDir(), "last-line"))
	requireNoError(err)
	defer lastLine.Close()
	connection, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Net: "unixgram"})
	requireNoError(err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var offset int64
	for _, text := range []string{"before the first adoption", "after it", "again"} {
		agentConsole, err := newConsole(connection, lastLine)
		requireNoError(err)
		agentConsole.restoreLog(consoleLog{Offset: agentConsole.log.Offset, Data: []byte(text)})
		var output []byte
		if output, offset, err = agentConsole.ReadConsole(ctx, offset); string(output) != text {
			t.Fatalf("the read returned %q and %v, expected %q", output, err, text)
		}
	}
}
