// Package upgrade tests that this release reads what earlier releases stored.
//
// testdata/versionN was recorded with the last release of format version N, by testdata/record-versionN.
// Its files never change. The tests that start the clusters have the build tag "cluster".
package upgrade
