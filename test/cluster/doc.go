// Package cluster holds the tests that run the real binaries as clusters in network namespaces.
// They need root and the build tag "cluster"; `make cluster-test` runs them.
//
// The tests assert correctness only. Every timeout is far above the expected time and only bounds
// a failure. The logs of a failed test are kept, and the test prints their directory.
package cluster
