// Package diskconversion checks the rules of internal/disk/conversion against a model of the protocol that it converts from.
//
//	go test -tags cluster ./test/models/diskconversion
//	go test -tags cluster ./test/models/diskconversion -long -timeout 30m
//
// The model enumerates what the hosts and the record of format versions 1 to 3 can have stored. In each such state the test
// stops all hosts, may roll one back, and runs the real conversion.Decide for every set of hosts that answer. It then converts
// one block on every host, also the silent ones, by the real conversion.PlanReplica, with and without an undo log. It checks that
//
//   - the history includes every batch that a writer has acknowledged;
//   - each converted block has a value of that history, and every write that its coverage claims;
//   - the copies that have answered prove the block, if no host is rolled back and all or two complete ones have answered.
//
// Each mutation removes one rule, and must give a counterexample.
//
// Not modelled: checkpoints, damage, forced recovery, high-water marks, final stamps, merges and tail copies, the reversion of a
// tail holder, an undo log of several values of a block, and a crash during the conversion.
package diskconversion
