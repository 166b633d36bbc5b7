package history

import "encoding/json"

// Record is one of this package's record types.
type Record interface {
	getType() string
	addTo(h *History)
}

// decoders maps the "type" of a line to the function that decodes its "data".
var decoders = map[string]func(data []byte) (Record, error){
	Scenario{}.getType():        decodeRecord[Scenario],
	Clock{}.getType():           decodeRecord[Clock],
	Phase{}.getType():           decodeRecord[Phase],
	Host{}.getType():            decodeRecord[Host],
	Create{}.getType():          decodeRecord[Create],
	Fault{}.getType():           decodeRecord[Fault],
	HostGone{}.getType():        decodeRecord[HostGone],
	HostStatus{}.getType():      decodeRecord[HostStatus],
	HostUsage{}.getType():       decodeRecord[HostUsage],
	Saturation{}.getType():      decodeRecord[Saturation],
	ClusterStatus{}.getType():   decodeRecord[ClusterStatus],
	Call{}.getType():            decodeRecord[Call],
	Event{}.getType():           decodeRecord[Event],
	PoolLaunch{}.getType():      decodeRecord[PoolLaunch],
	PoolTermination{}.getType(): decodeRecord[PoolTermination],
	PoolFinalState{}.getType():  decodeRecord[PoolFinalState],
	Machine{}.getType():         decodeRecord[Machine],
	MachineSample{}.getType():   decodeRecord[MachineSample],
	PoolRoute{}.getType():       decodeRecord[PoolRoute],
	LogMessage{}.getType():      decodeRecord[LogMessage],
	Untested{}.getType():        decodeRecord[Untested],
	FinalState{}.getType():      decodeRecord[FinalState],
	Client{}.getType():          decodeRecord[Client],
	RequestBatch{}.getType():    decodeRecord[RequestBatch],
	Connection{}.getType():      decodeRecord[Connection],
	GuestSample{}.getType():     decodeRecord[GuestSample],
	Verification{}.getType():    decodeRecord[Verification],
	DiskOperation{}.getType():   decodeRecord[DiskOperation],
	SeedCheck{}.getType():       decodeRecord[SeedCheck],
	Capture{}.getType():         decodeRecord[Capture],
	LoadError{}.getType():       decodeRecord[LoadError],
}

func decodeRecord[R Record](data []byte) (Record, error) {
	var record R
	err := json.Unmarshal(data, &record)
	return record, err
}

func (Scenario) getType() string      { return "scenario" }
func (Clock) getType() string         { return "clock" }
func (Phase) getType() string         { return "phase" }
func (Host) getType() string          { return "host" }
func (Create) getType() string        { return "create" }
func (Fault) getType() string         { return "fault" }
func (HostGone) getType() string      { return "host_gone" }
func (HostStatus) getType() string    { return "host_status" }
func (HostUsage) getType() string     { return "host_usage" }
func (ClusterStatus) getType() string { return "cluster_status" }
func (Call) getType() string          { return "call" }
func (Event) getType() string         { return "event" }
func (Untested) getType() string      { return "untested" }
func (FinalState) getType() string    { return "final_state" }
func (Client) getType() string        { return "client" }
func (RequestBatch) getType() string  { return "request_batch" }
func (Connection) getType() string    { return "connection" }
func (GuestSample) getType() string   { return "guest_sample" }
func (Verification) getType() string  { return "verification" }
func (DiskOperation) getType() string { return "disk_operation" }
func (SeedCheck) getType() string     { return "seed_check" }
func (Capture) getType() string       { return "capture" }
func (LoadError) getType() string     { return "load_error" }

func (r Scenario) addTo(h *History)      { h.Scenario = &r }
func (r Clock) addTo(h *History)         { h.Clocks = append(h.Clocks, r) }
func (r Phase) addTo(h *History)         { h.Phases = append(h.Phases, r) }
func (r Host) addTo(h *History)          { h.Hosts = append(h.Hosts, r) }
func (r Create) addTo(h *History)        { h.Creates = append(h.Creates, r) }
func (r Fault) addTo(h *History)         { h.Faults = append(h.Faults, r) }
func (r HostGone) addTo(h *History)      { h.HostsGone = append(h.HostsGone, r) }
func (r HostStatus) addTo(h *History)    { h.HostStatuses = append(h.HostStatuses, r) }
func (r HostUsage) addTo(h *History)     { h.HostUsages = append(h.HostUsages, r) }
func (r ClusterStatus) addTo(h *History) { h.ClusterStatuses = append(h.ClusterStatuses, r) }
func (r Call) addTo(h *History)          { h.Calls = append(h.Calls, r) }
func (r Event) addTo(h *History)         { h.Events = append(h.Events, r) }
func (r Untested) addTo(h *History)      { h.Untested = append(h.Untested, r) }
func (r FinalState) addTo(h *History)    { h.Final = &r }
func (r Client) addTo(h *History)        { h.Clients = append(h.Clients, r) }
func (r RequestBatch) addTo(h *History)  { h.RequestBatches = append(h.RequestBatches, r) }
func (r Connection) addTo(h *History)    { h.Connections = append(h.Connections, r) }
func (r GuestSample) addTo(h *History)   { h.GuestSamples = append(h.GuestSamples, r) }
func (r Verification) addTo(h *History)  { h.Verifications = append(h.Verifications, r) }
func (r DiskOperation) addTo(h *History) { h.DiskOperations = append(h.DiskOperations, r) }
func (r SeedCheck) addTo(h *History)     { h.SeedChecks = append(h.SeedChecks, r) }
func (r Capture) addTo(h *History)       { h.Captures = append(h.Captures, r) }
func (r LoadError) addTo(h *History)     { h.LoadErrors = append(h.LoadErrors, r) }
