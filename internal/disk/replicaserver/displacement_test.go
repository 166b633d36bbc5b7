package replicaserver

import (
	"slices"
	"strings"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

// Each description has the traits of the replicas on hosts 1, 2 and so on. One without any is a complete member on a staying host.
func TestCopyYieldsOnlyAtARankThatTheOtherReplicasConfirm(t *testing.T) {
	type outcome struct {
		rank        copyrank.Rank
		isConfirmed bool
	}
	start := diskrecord.Stamp{Epoch: 1, Sequence: 5}
	for description, expected := range map[string]outcome{
		"local,,":                               {copyrank.Third, true},
		"local,,,":                              {copyrank.Surplus, true},
		"local,,silent":                         {copyrank.Third, false},
		"local,,restarted":                      {copyrank.Third, false},
		"local,,damaged":                        {copyrank.Third, false},
		"local,,revoked":                        {copyrank.Second, true},
		"local,silent,revoked":                  {copyrank.Second, false},
		"local,revoked,revoked":                 {copyrank.First, false},
		"local,filling,revoked":                 {copyrank.First, false},
		"revoked,local filling,filling":         {copyrank.First, false},
		"revoked,filling,local filling":         {copyrank.Second, true},
		"revoked silent,filling,local filling":  {copyrank.Second, false},
		"revoked,filling outside,local filling": {copyrank.First, false},
	} {
		record, statuses := diskrecord.Record{Log: diskrecord.Log{Start: start}}, diskpeers.Statuses{}
		var local ids.HostID
		var lasting []ids.HostID
		for index, traits := range strings.Split(description, ",") {
			host, hasTrait := ids.HostID(index+1), func(trait string) bool { return strings.Contains(traits, trait) }
			record.Replicas = append(record.Replicas, diskrecord.Replica{Host: host, Complete: !hasTrait("filling")})
			status := diskprotocol.Status{Incarnation: 1, CompleteThrough: start}
			if hasTrait("filling") || hasTrait("damaged") {
				status.CompleteThrough = diskrecord.Stamp{}
			}
			if hasTrait("restarted") {
				status.Incarnation = 2
			}
			if !hasTrait("outside") {
				record.Log.Members = append(record.Log.Members, diskrecord.Member{Host: host, Incarnation: 1})
			}
			if !hasTrait("revoked") {
				lasting = append(lasting, host)
			}
			if hasTrait("local") {
				local = host
			} else if !hasTrait("silent") {
				statuses[host] = status
			}
		}
		lastsAsLong := func(host ids.HostID) bool { return slices.Contains(lasting, host) }
		actual := outcome{rank: rankCopy(record, local, lastsAsLong)}
		if _, actual.isConfirmed = confirmRank(record, local, actual.rank, statuses, lastsAsLong); actual != expected {
			t.Errorf("%q has the outcome %+v, expected %+v", description, actual, expected)
		}
	}
}
