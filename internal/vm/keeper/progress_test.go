package keeper

import (
	"os"
	"syscall"
	"testing"
	"time"
)

// The keeper serves one connection at a time, so it is as good as frozen for the second agent while the first is connected.
func TestProgressEntryDoesNotOutlastAgentThatMissedIt(t *testing.T) {
	config := newConfig(time.Minute)
	first, _ := Connect(config)
	guestID, _ := putPipe(t, first, "guest")
	if _, err := first.PutProgressEntry(map[string]syscall.Conn{"words": os.Stdin}); err != nil {
		t.Fatal(err)
	}
	second, entries := Connect(config)
	if second.Close(); len(entries) != 0 {
		t.Fatalf("the agent that was not served has the entries %+v, expected none", entries)
	}
	first.Close()

	third, entries := Connect(config)
	defer third.Close()
	for _, entry := range entries {
		for _, file := range entry.Files {
			file.Close()
		}
		defer third.RemoveEntry(entry.ID)()
	}
	if len(entries) != 1 || entries[0].ID != guestID {
		t.Errorf("the entries are %+v, expected only the guest", entries)
	}
}
