// Package evacuation empties one host before its deadline.
//
// The host plans for itself. Every few milliseconds the Evacuator takes a Snapshot (observe.go), calls the
// pure function Decide, and executes its actions (execute.go). All sizes and rates are wire bytes (cost.go).
//
// VMs get the link one after the other, because sharing it lets all of them dirty their pages for longer.
// A transfer starts when those before it cannot fill the link for as long as its start takes. It holds a
// lease on its target's link (leases.go), whose renewals report what that link offers. A target orders the
// transfers of several sources if sharing would endanger a VM (grants.go). Package completion makes every prediction (predict.go).
//
// A host that is not leaving moves VMs only to make room (relocation.go), to restore anti-affinity
// (antiaffinity.go), to be ready for its own notice (rebalance.go) or to return them to their home zones (home_zone.go).
package evacuation
