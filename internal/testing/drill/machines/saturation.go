package machines

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
)

// maxExcessRoundTrip is the limit of history.SymptomLateMessages.
const maxExcessRoundTrip = 50 * time.Millisecond

// FindSaturations returns the saturations of this machine since the previous call.
func (s *Service) FindSaturations(_ Empty, saturations *[]history.Saturation) (err error) {
	*saturations, err = s.local.FindSaturations()
	return err
}

// FindSaturations implements testbed.Controller. Its messages share each machine's network with the
// cluster's traffic but pass no node, so their delay is not the cluster's.
func (c *Coordinator) FindSaturations() ([]history.Saturation, error) {
	start, count := history.Now(), len(c.connections)
	found, roundTrips := make([][]history.Saturation, count), make([]time.Duration, count)
	err := workqueue.RunForEach(listIndexes(count), func(index int) (err error) {
		sendTime := time.Now()
		found[index], err = callMachine[[]history.Saturation](c.ctx, c, index, "FindSaturations", Empty{})
		roundTrips[index] = time.Since(sendTime)
		return err
	})
	medianRoundTrip := slices.Sorted(slices.Values(roundTrips))[(count-1)/2]
	var all []history.Saturation
	for index, roundTrip := range roundTrips {
		component, end := fmt.Sprintf("machine %d (%s)", index, c.layout.describeMachine(index)), start.Add(roundTrip)
		for _, saturation := range found[index] {
			all = append(all, history.Saturation{Start: end.Add(saturation.Start.Sub(saturation.End)), End: end, Component: component, Symptom: saturation.Symptom})
		}
		if roundTrip > medianRoundTrip+maxExcessRoundTrip {
			all = append(all, history.Saturation{Start: start, End: end, Component: component, Symptom: history.SymptomLateMessages})
		}
	}
	return all, err
}
