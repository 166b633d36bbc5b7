package simulation

import (
	"sync"
	"time"

	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
)

func (*episode) planNoHostFault() {}

func (e *episode) planCrashes() {
	for range 1 + e.random.IntN(3) {
		host, outage := e.drawHost(), e.drawOutage()
		e.addAction(func() {
			host.Crash()
			time.Sleep(outage)
			host.Start()
		})
	}
}

func (e *episode) planPowerLoss() {
	hosts := e.ListHosts()
	outages := make([]time.Duration, len(hosts))
	for index := range outages {
		outages[index] = e.drawOutage()
	}
	e.addAction(func() {
		var starts sync.WaitGroup
		for index, host := range hosts {
			host.Crash()
			starts.Go(func() {
				time.Sleep(outages[index])
				host.Start()
			})
		}
		starts.Wait()
	})
}

func (e *episode) planDataLoss() {
	host, outage, isRollback := e.drawHost(), e.drawOutage(), e.drawOneIn(2)
	e.addAction(func() {
		if isRollback {
			host.ReplaceData(e.backups[host])
		} else {
			host.EraseData()
		}
		time.Sleep(outage)
		host.Start()
	})
}

func (e *episode) planNetworkFault() {
	host, outage := e.drawHost(), e.drawOutage()
	inject := drawElement(e, []func(){host.Isolate, host.BlockInput, host.BlockOutput, func() { e.Partition(e.listZoneHosts(host.Zone)...) }})
	e.addAction(func() {
		inject()
		time.Sleep(outage)
		e.Heal()
	})
}

func (e *episode) planGuestExit() {
	name := e.drawName()
	e.addAction(func() { e.KillGuests(name, nil) })
}

// planCordons cordons a zone and up to two more hosts, as an operator or as a cloud's rebalance recommendation does.
func (e *episode) planCordons() {
	hosts, duration, isAdvisory := append(e.listZoneHosts(e.drawHost().Zone), e.drawHost(), e.drawHost()), e.drawOutage(), e.drawOneIn(2)
	setCordons := func(isCordoned bool) {
		if !isAdvisory {
			setCordoned(e.Cluster, isCordoned, hosts...)
			return
		}
		for _, host := range hosts {
			if p := host.process.Load(); p != nil {
				e.Logf("%s has a rebalance recommendation: %t", host.Name, isCordoned)
				p.node.Controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Cordon: isCordoned}})
			}
		}
	}
	e.addAction(func() {
		setCordons(true)
		time.Sleep(duration)
		setCordons(false)
	})
}
