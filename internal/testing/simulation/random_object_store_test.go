package simulation

import (
	"strings"
	"time"

	"evac/internal/disk/objectstore/objectstoretest"
)

func (e *episode) planNoStoreFault() {}

// planStoreFaults makes the store slow, throttling, unreachable or unreliable, in turns.
func (e *episode) planStoreFaults() {
	faults, periods := make([]objectstoretest.Faults, 1+e.random.IntN(4)), []time.Duration{}
	for index := range faults {
		for faults[index] == (objectstoretest.Faults{}) {
			faults[index] = objectstoretest.DrawFaults(e.random)
		}
		periods = append(periods, e.drawDuration(maxOutage/time.Duration(len(faults))))
	}
	e.addAction(func() {
		for index, period := range periods {
			e.Logf("object store faults: %+v", faults[index])
			e.bucket.SetFaults(faults[index])
			time.Sleep(period)
		}
		e.bucket.SetFaults(objectstoretest.Faults{})
	})
}

// planLostObjects deletes or truncates objects before the actions begin, while every replica is full.
func (e *episode) planLostObjects() {
	suffix, random := drawElement(e, []string{".blocks", ".manifest"}), e.NewRandom(e.random.Uint64())
	for _, object := range e.bucket.ListObjects() {
		if kind := random.IntN(3); kind > 0 && strings.HasSuffix(object.Name, suffix) {
			e.Logf("losing object %s", object.Name)
			e.bucket.EditObject(object.Name, func(data []byte) []byte { return [][]byte{nil, data[:len(data)/2]}[kind-1] })
		}
	}
}
