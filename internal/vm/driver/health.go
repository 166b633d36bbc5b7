package driver

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrPanicked is the class of the Instance.Err or CheckHealth result of a guest whose kernel has panicked.
var ErrPanicked = errors.New("the guest's kernel panicked")

// WatchdogError reports that the guest's watchdog has expired and has not been reloaded since. The
// watchdog also counts the time in which the guest could not run.
type WatchdogError struct {
	// Timeout is the one that the guest has set.
	Timeout time.Duration
}

func (e *WatchdogError) Error() string {
	return fmt.Sprintf("the guest did not reload its watchdog within %v", e.Timeout)
}

// HealthChecker is implemented by an Instance whose guest can fail while its process exists.
type HealthChecker interface {
	// CheckHealth returns nil when the guest process has answered and knows of no failure. It may overlap
	// any other call after Boot or Resume.
	CheckHealth(ctx context.Context) error
}

// OutputInspector is implemented by an Instance whose guest's output passes through a reader that other guests share.
type OutputInspector interface {
	// HasUnreadOutput reports whether the guest has unread output, and the agent has read none for minDelay.
	HasUnreadOutput(minDelay time.Duration) bool
}

// The failures of BootChecker.CheckBoot.
var (
	ErrNoBootSector = errors.New("its disk has no boot sector and no partition table")
	ErrNoNetwork    = errors.New("its guest has neither sent an IPv4 packet nor answered an ARP request")
)

// BootChecker is implemented by an Instance whose process keeps running if the guest fails to boot.
type BootChecker interface {
	// CheckBoot returns nil if the guest has used its network. A new instance of a guest that has booted may
	// need more than one call to find that out. Calls follow Boot or Resume, and do not overlap each other.
	CheckBoot(ctx context.Context) error
}
