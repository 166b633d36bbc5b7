package health

import (
	"encoding/json"
	"fmt"
	"time"

	"evac/internal/base/durable"
)

const (
	startsFileName    = "recent-starts.json"
	startsFileVersion = 1
	// An agent is in a restart loop after loopStartCount starts that are at most maxLoopPeriod apart on average.
	loopStartCount = 4
	maxLoopPeriod  = time.Minute
)

type startsFile struct {
	Version int         `json:"version"`
	Times   []time.Time `json:"times"`
}

// recordAgentStart detects a restart loop. Such a host is always the emptiest, and would get every VM
// that it has just lost. The symptom lasts until the process has run for one period of the loop.
func (m *Monitor) recordAgentStart() {
	path, now := m.FS.PathJoin(m.DataDirectory, startsFileName), time.Now()
	var starts startsFile
	if content, err := durable.ReadFile(m.FS, path); err != nil || json.Unmarshal(content, &starts) != nil || starts.Version != startsFileVersion {
		starts = startsFile{Version: startsFileVersion}
	}
	starts.Times = append(starts.Times[max(0, len(starts.Times)+1-loopStartCount):], now)
	content, err := json.Marshal(starts)
	if err == nil {
		err = durable.ReplaceFile(m.FS, path, content)
	}
	if err != nil {
		m.Logger.Warn("the start of the agent was not recorded", "error", err)
	}
	duration := now.Sub(starts.Times[0])
	if period := duration / (loopStartCount - 1); len(starts.Times) == loopStartCount && period <= maxLoopPeriod {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.restartLoopEnd = time.Now().Add(period)
		m.symptoms[KindAgentRestarting] = &symptom{detail: fmt.Sprintf("%d starts in %v; see its log", loopStartCount, duration.Round(time.Second))}
	}
}
