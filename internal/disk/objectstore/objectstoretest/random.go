package objectstoretest

import (
	"math/rand/v2"
	"time"
)

// DrawFaults returns one kind of fault, or none in half of the calls.
func DrawFaults(random *rand.Rand) Faults {
	fraction, delay := min(1.5*random.Float64(), 1), time.Duration(1+random.Int64N(1<<(24+random.IntN(10))))
	faults := []Faults{
		{Latency: delay}, {IsDown: true}, {ThrottleFraction: fraction}, {MissingFraction: fraction},
		{DamageFraction: fraction}, {LostReplyFraction: fraction}, {LateEffectDelay: delay},
	}
	if index := random.IntN(2 * len(faults)); index < len(faults) {
		return faults[index]
	}
	return Faults{}
}
