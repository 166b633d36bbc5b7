package history

// Saturation is a time in which a part of the testbed could not keep up, so that what clients saw may
// not be the cluster's doing.
type Saturation struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
	// Component is a machine or a client process.
	Component string `json:"component"`
	Symptom   string `json:"symptom"`
}

// The values of Saturation.Symptom.
const (
	SymptomNoIdleTime     = "had no idle processor time"
	SymptomStolenTime     = "lost over 20% of its processor time to the hypervisor"
	SymptomDroppedPackets = "dropped packets at its network interface"
	SymptomLateMessages   = "answered the drill over 50 ms later than the other machines"
	SymptomLateTimer      = "ran over 50 ms late"
)

func (Saturation) getType() string    { return "saturation" }
func (r Saturation) addTo(h *History) { h.Saturations = append(h.Saturations, r) }
