package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/vm/driver"
)

const (
	driverCheckInterval = 2 * time.Second
	// absentDriverInterval replaces it for a driver that has never worked, whose check may start a process.
	absentDriverInterval = 30 * time.Second
	// startFailureTTL is how long failed starts make a driver unusable. Only a further start can tell more.
	startFailureTTL = time.Minute
)

type driverState struct {
	checkErr  error
	checkTime time.Time
	// isInUse is true once the driver has passed a check or has been asked for a guest. A fleet need not
	// have every driver on every host.
	isInUse bool
	// failedVM is the VM of the latest start if that failed.
	failedVM ids.VMID
	// startErr is set once the starts of two VMs have failed in a row. One alone may be the VM's fault.
	startErr    error
	failureTime time.Time
}

func (s *driverState) getError() error {
	if s.checkErr == nil && time.Since(s.failureTime) < startFailureTTL {
		return s.startErr
	}
	return s.checkErr
}

// RecordGuestStart takes the result of one call of driver.Driver.Start.
func (m *Monitor) RecordGuestStart(driverName string, vm ids.VMID, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	state := m.drivers[driverName]
	if state.isInUse = true; err == nil {
		state.failedVM, state.startErr = 0, nil
		return
	}
	if state.failedVM != 0 && state.failedVM != vm {
		state.startErr, state.failureTime = err, time.Now()
	}
	state.failedVM = vm
}

// ListUnusableDrivers returns the names of the drivers whose guests would not start on this host.
func (m *Monitor) ListUnusableDrivers() (names []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, state := range m.drivers {
		if state.getError() != nil {
			names = append(names, name)
		}
	}
	return names
}

func (m *Monitor) checkDrivers() {
	var failures []string
	for _, name := range slices.Sorted(maps.Keys(m.Drivers)) {
		if err := m.checkDriver(name); err != nil {
			failures = append(failures, fmt.Sprintf("driver %s: %v", name, err))
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.symptoms[KindDriverUnusable] = nil; len(failures) > 0 {
		m.symptoms[KindDriverUnusable] = &symptom{detail: strings.Join(failures, "; ")}
	}
}

// checkDriver returns why a driver that is in use is unusable, or nil.
func (m *Monitor) checkDriver(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	state := m.drivers[name]
	if checker, ok := m.Drivers[name].(driver.HostChecker); ok && (state.isInUse || time.Since(state.checkTime) >= absentDriverInterval) {
		m.mu.Unlock()
		err := checker.CheckHost()
		m.mu.Lock()
		state.checkErr, state.checkTime, state.isInUse = err, time.Now(), state.isInUse || err == nil
	}
	if !state.isInUse {
		return nil
	}
	return state.getError()
}
