// Package mutations checks that the tests of the disk protocol catch each mutation of test/models/disklog when it is made in
// the real code. It changes no file: the compiler reads the mutated source through an overlay.
//
//	go test ./test/mutations -mutate -v -timeout 30m
//
// Run it after a change of a rule of package diskprotocol. It fails if the text that a mutation replaces has changed.
package mutations
