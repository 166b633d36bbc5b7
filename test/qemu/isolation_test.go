//go:build cluster

package qemu

import (
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/test/sandboxtest"
)

func TestGuestClockMakesUpForPauses(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		const pause, moveCount = time.Second, 4
		f := startFixture(t, gigabit, false)
		client := connectClient(t, f.createGuest("clock", "guest_disk=none").Address, dirtierPort)
		// The guest's clock had the returned value at some time during the fastest of several exchanges.
		readBootTime := func() (bootTime time.Time) {
			for range 20 {
				reply, err := client.exchangeLine("uptime")
				requireNoError(t, err)
				uptime, err := strconv.ParseInt(reply, 10, 64)
				requireNoError(t, err)
				if estimate := time.Now().Add(-time.Duration(uptime)); bootTime.IsZero() || estimate.Before(bootTime) {
					bootTime = estimate
				}
			}
			return bootTime
		}
		for _, host := range allHosts {
			_, err := f.cluster.GetClient(host).SetFailpoint(t.Context(), &evacv1.SetFailpointRequest{Name: "cutover", Armed: true, MaxHold: durationpb.New(pause)})
			requireNoError(t, err)
		}
		bootTime := readBootTime()
		for range moveCount {
			f.runEvac(0, "vm", "migrate", "clock")
		}
		lag := readBootTime().Sub(bootTime)
		t.Logf("the clock is %v behind after %d pauses of over %v", lag, moveCount, pause)
		requireNoError(t, expect(lag.Abs() < pause, "the clock is %v behind, expected less than one pause", lag))
	})
}

func TestQEMURunsWithoutPrivileges(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		f.createGuest("unprivileged", "guest_disk=none")
		sandboxtest.RequireUnprivileged(t, int(f.getHost(sourceHost).GetDetail().GetInstances()[0].Pid), sandboxtest.GetTestPath("data"))
	})
}
