package hostpool

// Status is what the leading controller adds to the records of one pool.
type Status struct {
	Pool string `cbor:"1,keyasint,omitempty"`
	// PlannedHostCount is the number of hosts that the demand and the headroom need.
	PlannedHostCount int `cbor:"2,keyasint,omitempty"`
	// ReadyHostCount counts the hosts that answer and stay.
	ReadyHostCount int `cbor:"3,keyasint,omitempty"`
	// Explanation has one sentence for the balance, and one for each action.
	Explanation []string `cbor:"4,keyasint,omitempty"`
	// Shortage says why missing hosts are not being launched.
	Shortage string `cbor:"5,keyasint,omitempty"`
	// JoinFailure is set while instances keep missing their join timeout.
	JoinFailure string `cbor:"6,keyasint,omitempty"`
	// SilentInstances may hold data, and have no agent that answers.
	SilentInstances []string `cbor:"7,keyasint,omitempty"`
	// ProviderFailure is the error of a call that has been failing for some time.
	ProviderFailure string `cbor:"8,keyasint,omitempty"`
	// PlatformMismatch is set while the pool has hosts to which its running guests cannot move.
	PlatformMismatch string `cbor:"9,keyasint,omitempty"`
}

// Overview describes all pools.
type Overview struct {
	Specs   Set
	Records Records
	// Controller is the name of the leading controller. If it does not answer, ControllerFailure says why, and Statuses is empty.
	Controller, ControllerFailure string
	Statuses                      map[string]Status
}
