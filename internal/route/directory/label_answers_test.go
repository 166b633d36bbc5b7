package directory

import (
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
)

func TestLabelAnswerHasAllVMsOrFails(t *testing.T) {
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.9.0.64/26"), "a")
	pools[0].PublicAddress = netip.MustParseAddr("203.0.113.7")
	labels := map[string]string{"app": "Game"}
	for name, test := range map[string]struct {
		changeShard   func(d *Directory)
		expectedCount int
	}{
		"current":  {func(*Directory) {}, catalog.ShardCount},
		"outdated": {func(d *Directory) { d.leaderTimes[3].Store(new(time.Now().Add(-maxListingAge))) }, 0},
		"unknown":  {func(d *Directory) { d.shards[3].Store(nil) }, 0},
		"omits a VM with the label": {func(d *Directory) {
			d.storeListing(3, catalog.Listing{Digest: 1, IsPartial: true, OmittedLabels: []map[string]string{labels}})
		}, 0},
		"omits another VM": {func(d *Directory) {
			d.storeListing(3, catalog.Listing{Digest: 1, IsPartial: true, OmittedLabels: []map[string]string{{"app": "db"}}})
		}, catalog.ShardCount - 1},
	} {
		d := &Directory{}
		d.SetPools(pools)
		for shard := range catalog.Shard(catalog.ShardCount) {
			storeCurrentListing(d, shard, catalog.Listing{Digest: 1, VMs: []catalog.ListedVM{{
				Name: "vm", Address: addresspool.AddOffset(pools[0].Prefix.Addr(), 1+int(shard)), Labels: labels,
				IsRunning: true, Published: []vmrecord.PublishedPort{{Port: 443, Slot: 2}},
			}}})
		}
		test.changeShard(d)
		for domain, recordType := range map[string]uint16{"game.app.label.": dns.TypeA, "_443._tcp.game.app.label.": dns.TypeSRV} {
			var reply dns.Msg
			d.answerQuestion(dns.Question{Name: domain + Zone, Qtype: recordType}, &reply)
			if len(reply.Answer) != test.expectedCount || (reply.Rcode == dns.RcodeServerFailure) != (test.expectedCount == 0) {
				t.Errorf("%s shard: %s has code %d and %d records, expected %d records", name, domain, reply.Rcode, len(reply.Answer), test.expectedCount)
			}
		}
	}
}
