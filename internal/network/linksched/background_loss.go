package linksched

import "time"

// backgroundSampleCount intervals at the lowest rate show which losses do not depend on the rate.
const backgroundSampleCount = 10

// backgroundLoss measures the part of the probes that a faulty link loses whatever is sent. It would otherwise look
// like a policer, and hold the rate at its minimum. See journal/hosts/slow-hosts.md.
type backgroundLoss struct {
	// fractionSum and sampleCount cover the consecutive intervals at the lowest rate.
	fractionSum float64
	sampleCount int
	// fraction applies until expiry, so that it cannot hide a policer for long after the fault has ended.
	fraction float64
	expiry   time.Time
}

func (l *backgroundLoss) recordInterval(now time.Time, lossFraction float64, isAtMinRate bool) {
	if !isAtMinRate {
		l.fractionSum, l.sampleCount = 0, 0
		return
	}
	l.fractionSum, l.sampleCount = l.fractionSum+lossFraction, l.sampleCount+1
	if l.sampleCount == backgroundSampleCount {
		*l = backgroundLoss{fraction: l.fractionSum / backgroundSampleCount, expiry: now.Add(estimateLifetime)}
	}
}

// getFraction returns zero for losses that are too few to have lowered the rate.
func (l *backgroundLoss) getFraction(now time.Time) float64 {
	if l.fraction <= policedLossFraction || now.After(l.expiry) {
		return 0
	}
	return l.fraction
}
