// Package upgrade tests that this release reads what earlier releases stored.
//
// testdata/version1 was recorded with the last release of format version 1, by testdata/record-version1.
// Its files never change. The tests that start its clusters have the build tag "cluster".
package upgrade
