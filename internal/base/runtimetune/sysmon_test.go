package runtimetune

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
)

func TestTimerSlackChangesOnlyOnTheMonitorThread(t *testing.T) {
	if err := SlowMonitorThread(); errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		t.Skipf("the test needs Linux and CAP_SYS_NICE: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	threadID, err := findMonitorThread()
	if err != nil {
		t.Fatal(err)
	}
	for directory, isChangeExpected := range map[string]bool{threadID: true, "self": false} {
		content, err := os.ReadFile("/proc/" + directory + "/timerslack_ns")
		if slack := strings.TrimSpace(string(content)); err != nil || (slack == "500000") != isChangeExpected {
			t.Errorf("/proc/%s/timerslack_ns is %q, error %v", directory, slack, err)
		}
	}
}
