package simulation

import (
	"time"
)

// planSilentDamage damages the replicas of one host, while it runs or while it is down.
func (e *episode) planSilentDamage() {
	if e.drawOneIn(2) {
		e.planDamageOfRunningHost()
		return
	}
	host, outage, random := e.drawHost(), e.drawOutage(), e.NewRandom(e.random.Uint64())
	e.addAction(func() {
		host.Crash()
		host.DamageReplicas(random, e.backups[host])
		time.Sleep(outage)
		host.Start()
	})
}

func (e *episode) planDamageOfRunningHost() {
	host, random := e.drawHost(), e.NewRandom(e.random.Uint64())
	e.addAction(func() { host.DamageReplicas(random, e.backups[host]) })
}

func (e *episode) planDamageAndCrashes() {
	e.planSilentDamage()
	e.planCrashes()
}

// planDamageAndDataLoss leaves some disks with one intact copy, so no third fault may make that one stale.
func (e *episode) planDamageAndDataLoss() {
	e.isBudgetExhausted = true
	e.planDamageOfRunningHost()
	e.planDataLoss()
}

// planStorageFaults makes the storage of many hosts full, stalled or slow, on and off.
func (e *episode) planStorageFaults() {
	fault := drawElement(e, []StorageFault{
		{IsFullAtWrite: true}, {IsFullAtWrite: true}, {IsFullAtSync: true}, {AreReplicasStalled: true},
		{AreReplicasStalled: true, IsLogStalled: true}, {SyncDelay: e.drawDuration(100 * time.Millisecond)}, {SyncDelay: e.drawDuration(3 * time.Second)},
	})
	for _, host := range e.ListHosts() {
		periods := make([]time.Duration, 2*e.random.IntN(3))
		for index := range periods {
			periods[index] = e.drawDuration(maxOutage / time.Duration(len(periods)-1))
		}
		e.addAction(func() {
			for index := 0; index < len(periods); index += 2 {
				time.Sleep(periods[index] * time.Duration(index/2))
				host.SetStorageFault(fault)
				time.Sleep(periods[index+1])
				host.SetStorageFault(StorageFault{})
			}
		})
	}
}
