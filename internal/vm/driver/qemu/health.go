package qemu

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/vm/driver"
)

// The registers of the chipset's TCO watchdog, at the I/O ports that SeaBIOS assigns. After an expiry
// the counter stays zero until the guest reloads it.
const (
	watchdogCounterPort = 0x660
	watchdogStatusPort  = 0x666
	watchdogControlPort = 0x668
	watchdogTimerPort   = 0x672
	watchdogCountMask   = 0x3ff
	watchdogExpiredBit  = 1 << 1
	watchdogHaltBit     = 1 << 11
	// watchdogUnit is two ticks, because the counter runs down twice before the watchdog expires.
	watchdogUnit = 1200 * time.Millisecond
)

// arpTimeout is how long a guest gets to disprove the panic that its console shows.
const arpTimeout = 2 * time.Second

var (
	// panicPattern finds the reason of Linux's last panic.
	panicPattern = regexp.MustCompile(`(?s:.*)Kernel panic - not syncing: ([ -~]{1,200}?)(?: \]---)?\r?\n`)
	// haltPattern is the last output of a Linux that stays halted after a panic.
	haltPattern = regexp.MustCompile(`---\[ end Kernel panic - not syncing: .*\s*(\]---\s*)?$`)
)

// CheckHealth implements driver.HealthChecker.
func (i *instance) CheckHealth(ctx context.Context) error {
	var result struct{ Status string }
	if err := i.monitor.executeCommands(ctx, command{Name: "query-status", result: &result}); err != nil {
		return err
	}
	if result.Status == "internal-error" || result.Status == "io-error" {
		return fmt.Errorf("QEMU has stopped the guest with the status %s", result.Status)
	}
	if err := i.checkConsole(ctx); err != nil {
		return err
	}
	return i.checkWatchdog(ctx)
}

// checkConsole finds the panic of a guest without a pvpanic driver. A guest can also print an old log, so it
// must be silent on the network too.
func (i *instance) checkConsole(ctx context.Context) error {
	isHalted := func() bool { return haltPattern.MatchString(i.getOutputSuffix(lastLineBytes)) }
	if !isHalted() {
		return nil
	}
	i.link.requestARPReply()
	if err := workqueue.Sleep(ctx, arpTimeout); err != nil || i.link.hasOutput.Load() || !isHalted() {
		return err
	}
	return i.describePanic()
}

func (i *instance) describePanic() error {
	if match := panicPattern.FindStringSubmatch(i.getOutputSuffix(migratedConsoleBytes)); match != nil {
		return fmt.Errorf("%w: %s", driver.ErrPanicked, match[1])
	}
	return driver.ErrPanicked
}

func (i *instance) checkWatchdog(ctx context.Context) (err error) {
	expiryCount := i.monitor.watchdogExpiryCount.Load()
	if expiryCount == 0 {
		return nil
	}
	var values [3]uint16
	for index, port := range []int{watchdogCounterPort, watchdogControlPort, watchdogTimerPort} {
		if values[index], err = i.readWatchdogRegister(ctx, port); err != nil {
			return err
		}
	}
	if counter, control, timer := values[0], values[1], values[2]; counter&watchdogCountMask == 0 && control&watchdogHaltBit == 0 {
		return &driver.WatchdogError{Timeout: time.Duration(timer&watchdogCountMask) * watchdogUnit}
	}
	i.monitor.watchdogExpiryCount.Add(-expiryCount)
	return nil
}

// recoverWatchdogExpiry finds an expiry whose event an earlier agent has read. checkWatchdog forgets it after a reload.
func (i *instance) recoverWatchdogExpiry(ctx context.Context) error {
	status, err := i.readWatchdogRegister(ctx, watchdogStatusPort)
	// A port without a device reads as all ones.
	if status&watchdogExpiredBit != 0 && status != math.MaxUint16 {
		i.monitor.watchdogExpiryCount.Add(1)
	}
	return err
}

func (i *instance) readWatchdogRegister(ctx context.Context, port int) (value uint16, err error) {
	var output string
	read := command{Name: "human-monitor-command", Arguments: arguments{"command-line": fmt.Sprintf("i /h %#x", port)}, result: &output}
	if err := i.monitor.executeCommands(ctx, read); err != nil {
		return 0, err
	}
	if _, err := fmt.Sscanf(output, "portw[%v] = %v", &port, &value); err != nil {
		return 0, fmt.Errorf("the watchdog's register %#x reads as %q: %w", port, output, err)
	}
	return value, nil
}
