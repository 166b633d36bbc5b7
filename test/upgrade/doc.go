// Package upgrade tests that this release reads what earlier releases stored.
//
// testdata/versionN was recorded with the last release of format version N, by testdata/record-versionN.
// The files buckets.cbor.zst come from record-version3, and package simulation restores them.
// version3/disk-states has what simulated clusters left in the middle of random faults.
// Its files never change. The tests that start the clusters have the build tag "cluster".
package upgrade
