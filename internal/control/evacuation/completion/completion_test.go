package completion

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestPredict(t *testing.T) {
	uplink, downlink := Resource{Kind: KindUplink}, Resource{Kind: KindDownlink, Host: 1}
	use := func(resource Resource, seconds float64) Use {
		return Use{Resource: resource, Amount: 10 * seconds, Rate: 10}
	}
	flow := func(uses ...Use) Flow { return NewLiveFlow(10*time.Second, uses...) }
	live := func(seconds time.Duration) Prediction { return Prediction{OutcomeLive, seconds * time.Second} }
	restart := func(seconds time.Duration) Prediction { return Prediction{OutcomeRestart, seconds * time.Second} }
	excluded, withFallback := flow(use(uplink, 5)), flow(use(downlink, 6))
	excluded.IsExcluded = true
	withFallback.Options = append(withFallback.Options, Option{OutcomeLive, []Use{use(uplink, 7)}})
	for name, test := range map[string]struct {
		flows    []Flow
		expected []Prediction
	}{
		"a resource serves in order":     {[]Flow{flow(use(uplink, 4)), flow(use(uplink, 6))}, []Prediction{live(4), live(10)}},
		"the slowest resource decides":   {[]Flow{flow(use(uplink, 1), use(downlink, 6)), flow(use(uplink, 1), use(downlink, 6))}, []Prediction{live(6), restart(12)}},
		"exclusive resources":            {[]Flow{flow(use(Resource{}, 6)), flow(use(Resource{}, 6))}, []Prediction{live(6), live(6)}},
		"a late flow delays no other":    {[]Flow{flow(use(uplink, 11)), flow(use(uplink, 2))}, []Prediction{restart(13), live(2)}},
		"an excluded flow delays none":   {[]Flow{excluded, flow(use(uplink, 6))}, []Prediction{restart(11), live(6)}},
		"the preferred option":           {[]Flow{withFallback, flow(use(uplink, 6))}, []Prediction{live(6), live(6)}},
		"the next option":                {[]Flow{flow(use(downlink, 6)), withFallback, flow(use(uplink, 6))}, []Prediction{live(6), live(7), restart(13)}},
		"a delay":                        {[]Flow{flow(Use{uplink, 10, 10, 2 * time.Second})}, []Prediction{live(3)}},
		"no work has no delay":           {[]Flow{flow(Use{uplink, 0, 10, 2 * time.Second})}, []Prediction{live(0)}},
		"an unlimited use still charges": {[]Flow{flow(Use{Resource: uplink, Amount: 50}), flow(use(uplink, 1))}, []Prediction{live(0), live(6)}},
	} {
		if actual := Predict(test.flows); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the predictions are %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestNoResourceServesMoreThanItsRateBeforeTheDeadline(t *testing.T) {
	const deadlineSeconds, rate = 20, 10
	rapid.Check(t, func(t *rapid.T) {
		flows := make([]Flow, rapid.IntRange(1, 12).Draw(t, "count"))
		for index := range flows {
			var uses []Use
			for _, kind := range []ResourceKind{KindUplink, KindDownlink, KindCPU} {
				uses = append(uses, Use{Resource: Resource{Kind: kind}, Amount: float64(rapid.IntRange(0, 100).Draw(t, "amount")), Rate: rate})
			}
			flows[index] = NewLiveFlow(deadlineSeconds*time.Second, uses...)
		}
		served := map[Resource]float64{}
		for index, prediction := range Predict(flows) {
			uses := flows[index].Options[0].Uses
			fits := !slices.ContainsFunc(uses, func(use Use) bool { return served[use.Resource]+use.Amount > deadlineSeconds*rate })
			if fits != (prediction.Outcome == OutcomeLive) || fits != (prediction.Duration <= deadlineSeconds*time.Second) {
				t.Fatalf("flow %d has the prediction %v after %v were served", index, prediction, served)
			}
			for _, use := range uses {
				if fits {
					served[use.Resource] += use.Amount
				}
			}
		}
	})
}
