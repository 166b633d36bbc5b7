// Package consensus is a model of the restart rule of internal/cluster/multiraft, with a breadth-first
// model checker. Voters A, B and so on restart, possibly from an old data directory, while the group
// moves through a sequence of voter sets by joint consensus.
//
//	go test -tags cluster ./test/models/consensus
//	go test -tags cluster ./test/models/consensus -long -parallel 2 -timeout 30m
//
// The first command searches small bounds, and checks that the removal of each rule gives a
// counterexample, which -v prints. The second adds large bounds, and needs up to 24 GB.
//
// Messages are implicit. A vote or acknowledgement stays countable for as long as its recipient
// keeps its role, even after its sender is rolled back, so it covers both a message in flight and
// one already received. An append, a snapshot or a term, once sent, can arrive at any time, repeatedly
// or never. A leader sends an entry before it syncs it. An unreachable or deleted voter is one that is
// not scheduled.
//
// Entry k of term t has position entriesPerTerm*t + k, so positions compare as Raft logs do, and a
// log is identified by its last position. A snapshot for an existing replica is therefore an append of
// a committed prefix. snapshot.go has what snapshots add beyond that.
//
// copy.go adds a copy of one voter that runs beside its original. Two that are both being verified are not modelled.
//
// The implementation also refuses a candidate that is behind a reporter's applied position. That only
// removes votes, and is not modelled. Neither are reads or forced recoveries.
package consensus
