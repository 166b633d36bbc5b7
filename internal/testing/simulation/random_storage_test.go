package simulation

import "time"

// planSilentDamage always picks the same host of a cluster, because damage that nobody reads outlasts
// the episode. A later episode may take the data of a second host.
func (e *episode) planSilentDamage() {
	host, outage, random := e.ListHosts()[e.options.Seed%uint64(e.options.HostCount)], e.drawOutage(), e.NewRandom(e.random.Uint64())
	e.addAction(func() {
		host.Crash()
		host.DamageReplicas(random, e.backups[host])
		time.Sleep(outage)
		host.Start()
	})
}

// planStorageFaults makes the replica storage of many hosts full or stalled, on and off.
func (e *episode) planStorageFaults() {
	setFault := []func(*Host, bool){(*Host).SetReplicasFull, (*Host).SetReplicasStalled}[e.random.IntN(2)]
	for _, host := range e.ListHosts() {
		periods := make([]time.Duration, 2*e.random.IntN(3))
		for index := range periods {
			periods[index] = e.drawDuration(6 * time.Second)
		}
		e.addAction(func() {
			for index, period := range periods {
				setFault(host, index%2 == 0)
				time.Sleep(period)
			}
		})
	}
}

func (e *episode) planCordons() {
	hosts, duration := append(e.listZoneHosts(e.drawHost().Zone), e.drawHost(), e.drawHost()), e.drawOutage()
	e.addAction(func() {
		setCordoned(e.Cluster, true, hosts...)
		time.Sleep(duration)
		setCordoned(e.Cluster, false, hosts...)
	})
}
