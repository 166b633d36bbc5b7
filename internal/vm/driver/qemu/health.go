package qemu

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/vm/driver"
)

// The registers of the chipset's TCO watchdog, at the I/O ports that SeaBIOS assigns. After an expiry
// the counter stays zero until the guest reloads it.
const (
	watchdogCounterPort = 0x660
	watchdogControlPort = 0x668
	watchdogTimerPort   = 0x672
	watchdogCountMask   = 0x3ff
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
	const lastLineBytes = 512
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

func (i *instance) checkWatchdog(ctx context.Context) error {
	expiryCount := i.monitor.watchdogExpiryCount.Load()
	if expiryCount == 0 {
		return nil
	}
	var values [3]uint16
	for index, port := range []int{watchdogCounterPort, watchdogControlPort, watchdogTimerPort} {
		var output string
		read := command{Name: "human-monitor-command", Arguments: arguments{"command-line": fmt.Sprintf("i /h %#x", port)}, result: &output}
		if err := i.monitor.executeCommands(ctx, read); err != nil {
			return err
		}
		if _, err := fmt.Sscanf(output, "portw[%v] = %v", &port, &values[index]); err != nil {
			return fmt.Errorf("the watchdog has expired, and its register reads as %q: %w", output, err)
		}
	}
	if counter, control, timer := values[0], values[1], values[2]; counter&watchdogCountMask == 0 && control&watchdogHaltBit == 0 {
		return &driver.WatchdogError{Timeout: time.Duration(timer&watchdogCountMask) * watchdogUnit}
	}
	i.monitor.watchdogExpiryCount.Add(-expiryCount)
	return nil
}
