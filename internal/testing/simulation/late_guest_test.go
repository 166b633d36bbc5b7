package simulation

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/vm/driver"
)

// powerOffDriver starts guests that power off when a press of their button makes pressCount positive.
type powerOffDriver struct {
	guestDriver
	pressCount *atomic.Int64
}

type powerOffGuest struct {
	*guest
	pressCount *atomic.Int64
}

func (d powerOffDriver) Start(ctx context.Context, config driver.Config) (driver.Instance, error) {
	instance, err := d.guestDriver.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	return powerOffGuest{instance.(*guest), d.pressCount}, nil
}

func (g powerOffGuest) PressPowerButton(context.Context) error {
	if g.pressCount.Add(1) <= 0 {
		return nil
	}
	return g.Close()
}

func (powerOffGuest) Err() error { return driver.ErrPoweredOff }

// runWithSlowHosts gives test the host of a VM that needs over 40 s to reach any of slowHosts.
func runWithSlowHosts(t *testing.T, slowHosts []string, test func(t *testing.T, c *Cluster, source *Host, pressCount *atomic.Int64)) {
	var pressCount atomic.Int64
	options := Options{GroupSize: 3, HostCount: 4, ConfigureMember: func(member *membership.Member) {
		if slices.Contains(slowHosts, member.Name) {
			member.LinkBytesPerSecond = 100e3
		}
	}, ConfigureNode: func(_ *Host, config *agent.NodeConfig) {
		config.Drivers[driverName] = powerOffDriver{config.Drivers[driverName].(guestDriver), &pressCount}
	}}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		source := c.FindHost("host-3")
		setCordoned(c, true, listOtherHosts(c, source)...)
		c.RequireNoError(source.CreateVM(&evacv1.VMSpec{Name: subjectVM, MemoryBytes: 4 * DefaultMemoryBytes}))
		waitUntilBootCount(c, subjectVM, 1, time.Minute)
		setCordoned(c, false, c.ListHosts()...)
		test(t, c, source, &pressCount)
	})
}

func TestSlowTargetCausesWarningOnlyIfNoOtherHasRoom(t *testing.T) {
	for name, isWarningExpected := range map[string]bool{"room": false, "no room": true} {
		t.Run(name, func(t *testing.T) {
			runWithSlowHosts(t, []string{"host-0"}, func(t *testing.T, c *Cluster, source *Host, _ *atomic.Int64) {
				if isWarningExpected {
					c.AllowRestart(subjectVM)
					setCordoned(c, true, listOtherHosts(c, source, c.FindHost("host-0"))...)
				}
				time.Sleep(time.Second)
				go func() { _ = source.MigrateVM(subjectVM, c.FindHost("host-0")) }() // The evacuation aborts it.
				time.Sleep(time.Second)
				c.RequireNoError(source.Revoke(20 * time.Second))
				time.Sleep(10 * time.Second)
				if isWarned := hasEvent(c, subjectVM, vmrecord.EventRestartExpected); isWarned != isWarningExpected {
					t.Errorf("the warning of a restart is %v, expected %v", isWarned, isWarningExpected)
				}
				time.Sleep(15 * time.Second)
			})
		})
	}
}

func TestBusyGuestThatCannotBeSavedGetsItsPowerButton(t *testing.T) {
	runWithSlowHosts(t, []string{"host-0", "host-1", "host-2"}, func(t *testing.T, c *Cluster, source *Host, pressCount *atomic.Int64) {
		c.AllowRestart(subjectVM)
		setWorkload(c, subjectVM, HotWorkload)
		c.RequireNoError(source.Revoke(20 * time.Second))
		time.Sleep(19 * time.Second)
		if pressCount.Load() != 1 {
			t.Errorf("the button was pressed %d times, expected once", pressCount.Load())
		}
	})
}

func TestDrainFailsIfGuestShutsDownForItsTimeout(t *testing.T) {
	runWithSlowHosts(t, []string{"host-0", "host-1", "host-2"}, func(t *testing.T, c *Cluster, source *Host, pressCount *atomic.Int64) {
		c.AllowRestart(subjectVM)
		err := source.GetNode().Controller.DrainForShutdown(t.Context(), 20*time.Second)
		if pressCount.Load() != 1 || err == nil || !strings.Contains(err.Error(), "1 guests had not left") {
			t.Errorf("the drain returned %v after %d presses, expected an error about the one guest", err, pressCount.Load())
		}
	})
}

func TestButtonIsPressedAgainBesideSlowTargets(t *testing.T) {
	runWithSlowHosts(t, []string{"host-0", "host-1", "host-2"}, func(t *testing.T, c *Cluster, source *Host, pressCount *atomic.Int64) {
		const ignoredCount = 2
		c.AllowRestart(subjectVM)
		pressCount.Store(-ignoredCount)
		c.RequireNoError(source.Revoke(30 * time.Second))
		time.Sleep(29 * time.Second)
		if pressCount.Load() != 1 {
			t.Errorf("the button was pressed %d times, expected %d", pressCount.Load()+ignoredCount, ignoredCount+1)
		}
	})
}

func TestMoveOfALateGuestEndsAfterItsNoticeIsCanceled(t *testing.T) {
	runWithSlowHosts(t, []string{"host-0", "host-1", "host-2"}, func(_ *testing.T, c *Cluster, source *Host, _ *atomic.Int64) {
		setWorkload(c, subjectVM, HotWorkload)
		c.RequireNoError(source.Revoke(20 * time.Second))
		time.Sleep(2 * time.Second)
		source.GetNode().Controller.ApplyChange(hostcontrol.Change{WithdrawNotice: true})
		waitUntilEmpty(c, 5*time.Minute, source)
		requireBootCount(c, subjectVM, 1)
	})
}
