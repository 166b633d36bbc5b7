// Package directory keeps a copy of the names, addresses and labels of all VMs, and serves it by DNS.
//
// Each gateway polls the catalog's shards, and an agent polls one gateway while a VM of its own has an ingress
// rule with labels. Only changed shards are sent. So the load on the catalog depends neither on the lookups nor
// on the number of hosts. While a source does not answer, its last state stays in use. DNS then gives only the records of
// single VMs from it, and fails a query that has no other answer. A label is answered with all its VMs or not at all.
//
// Lookups ignore case, except among VMs whose names differ only in case. A gateway forwards other names only for guests:
// first to the VM's own resolvers, then to its upstream. It skips a resolver that guests may not reach.
package directory

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	catalogPollInterval = 500 * time.Millisecond
	// The timeout of a poll doubles between these bounds while it expires, because a listing can be large.
	callTimeout, maxCallTimeout = time.Second, 8 * time.Second
	// pageBytes is the size of the labels after which an answer of changesMethod has no further shard.
	pageBytes = 2 << 20
)

// computeNextTimeout returns the timeout of the poll after one that had timeout and returned err.
func computeNextTimeout(timeout time.Duration, err error) time.Duration {
	if errors.Is(err, context.DeadlineExceeded) {
		return min(2*timeout, maxCallTimeout)
	}
	return callTimeout
}

func isFullPage(changes map[catalog.Shard]catalog.Listing) bool {
	labelBytes := 0
	for _, listing := range changes {
		for _, vm := range listing.VMs {
			for key, value := range vm.Labels {
				labelBytes += len(key) + len(value)
			}
		}
	}
	return labelBytes >= pageBytes
}

type digests [catalog.ShardCount]uint64

// changesMethod returns one page of the shards that the called node knows with other digests.
var changesMethod = transport.Method[digests, map[catalog.Shard]catalog.Listing]{Name: "directory.changes", Class: linksched.ClassControl}

// Directory is safe for concurrent use. The zero value knows no shard.
type Directory struct {
	shards [catalog.ShardCount]atomic.Pointer[shardIndex]
	pools  atomic.Pointer[addresspool.Set]
	// leaderTimes holds the start of each shard's latest poll that found a leader, or nil.
	leaderTimes [catalog.ShardCount]atomic.Pointer[time.Time]
}

// shardIndex is immutable.
type shardIndex struct {
	catalog.Listing
	// byDomain holds the addresses of each name below Zone, in lower case. A name that only has names below it has none.
	byDomain map[string][]netip.Addr
	// byName holds the address of each VM under its exact name.
	byName    map[string]netip.Addr
	byLabel   map[vmrecord.Label][]*catalog.ListedVM
	byAddress map[netip.Addr]*catalog.ListedVM
	// byServiceDomain holds the published ports of the names in byDomain that have SRV records.
	byServiceDomain map[string][]service
	// isOmittedDomain holds the names of the labels in Listing.OmittedLabels.
	isOmittedDomain map[string]bool
}

func getLabelDomain(key, value string) string {
	return strings.ToLower(value + "." + key + labelSuffix)
}

func (d *Directory) getShard(shard catalog.Shard) *shardIndex {
	if index := d.shards[shard].Load(); index != nil {
		return index
	}
	return &shardIndex{}
}

func (d *Directory) getDigests() (current digests) {
	for shard := range catalog.Shard(catalog.ShardCount) {
		current[shard] = d.getShard(shard).Digest
	}
	return current
}

func (d *Directory) storeListing(shard catalog.Shard, listing catalog.Listing) {
	index := &shardIndex{
		Listing: listing, byDomain: map[string][]netip.Addr{}, byName: map[string]netip.Addr{}, byLabel: map[vmrecord.Label][]*catalog.ListedVM{},
		byAddress: map[netip.Addr]*catalog.ListedVM{}, byServiceDomain: map[string][]service{}, isOmittedDomain: map[string]bool{},
	}
	for _, labels := range listing.OmittedLabels {
		for key, value := range labels {
			index.isOmittedDomain[getLabelDomain(key, value)] = true
		}
	}
	addDomain := func(domain string, addresses ...netip.Addr) {
		domain = strings.ToLower(domain)
		index.byDomain[domain] = append(index.byDomain[domain], addresses...)
		for hasParent := true; hasParent; _, domain, hasParent = strings.Cut(domain, ".") {
			if _, exists := index.byDomain[domain]; !exists {
				index.byDomain[domain] = nil
			}
		}
	}
	addServices := func(domain string, vm *catalog.ListedVM, isIncluded bool) {
		for _, port := range vm.Published {
			serviceDomain := getServiceDomain(port, domain)
			if addDomain(serviceDomain); isIncluded {
				index.byServiceDomain[serviceDomain] = append(index.byServiceDomain[serviceDomain], service{vm, port})
			}
		}
	}
	for position := range listing.VMs {
		vm := &listing.VMs[position]
		addDomain(vm.Name+vmSuffix, vm.Address)
		addServices(vm.Name+vmSuffix, vm, true)
		index.byName[vm.Name], index.byAddress[vm.Address] = vm.Address, vm
		for key, value := range vm.Labels {
			label := vmrecord.Label{Key: key, Value: value}
			index.byLabel[label] = append(index.byLabel[label], vm)
			addServices(getLabelDomain(key, value), vm, vm.IsRunning)
			if vm.IsRunning {
				addDomain(getLabelDomain(key, value), vm.Address)
			} else {
				addDomain(getLabelDomain(key, value))
			}
		}
	}
	d.shards[shard].Store(index)
}

// findVM returns nil if no listed VM has address.
func (d *Directory) findVM(address netip.Addr) *catalog.ListedVM {
	for shard := range catalog.Shard(catalog.ShardCount) {
		if vm := d.getShard(shard).byAddress[address]; vm != nil {
			return vm
		}
	}
	return nil
}

// FindAddresses returns the addresses of the VMs that have all of labels, which must not be empty.
func (d *Directory) FindAddresses(labels []vmrecord.Label) (addresses []netip.Addr) {
	for shard := range catalog.Shard(catalog.ShardCount) {
		for _, vm := range d.getShard(shard).byLabel[labels[0]] {
			if !slices.ContainsFunc(labels[1:], func(label vmrecord.Label) bool {
				value, isPresent := vm.Labels[label.Key]
				return !isPresent || value != label.Value
			}) {
				addresses = append(addresses, vm.Address)
			}
		}
	}
	return addresses
}

// FollowCatalog keeps d current, and serves it to the agents, until ctx ends.
func (d *Directory) FollowCatalog(ctx context.Context, t *transport.Transport, members membership.Directory) {
	d.serveChanges(t)
	var polls sync.WaitGroup
	defer polls.Wait()
	for shard := range catalog.Shard(catalog.ShardCount) {
		polls.Go(func() {
			known, timeout := catalog.Listing{}, callTimeout
			for delay := time.Duration(0); workqueue.Sleep(ctx, delay) == nil; delay = catalogPollInterval {
				startTime := time.Now()
				callCtx, cancel := context.WithTimeout(ctx, timeout)
				listing, err := catalog.ReadListing(callCtx, t, members, shard, known)
				timeout = computeNextTimeout(timeout, err)
				if cancel(); err != nil {
					known.Leader = 0
					continue
				}
				if listing.Digest != known.Digest {
					d.storeListing(shard, listing)
				}
				if known = listing; known.Leader != 0 {
					d.leaderTimes[shard].Store(&startTime)
				}
			}
		})
	}
}

// HaveMostShardsLeaders reports whether FollowCatalog has found the leaders of over half of the shards within maxAge.
func (d *Directory) HaveMostShardsLeaders(maxAge time.Duration) bool {
	leaderCount := 0
	for shard := range catalog.Shard(catalog.ShardCount) {
		if d.hasFoundLeader(shard, maxAge) {
			leaderCount++
		}
	}
	return 2*leaderCount > catalog.ShardCount
}

func (d *Directory) hasFoundLeader(shard catalog.Shard, maxAge time.Duration) bool {
	leaderTime := d.leaderTimes[shard].Load()
	return leaderTime != nil && time.Since(*leaderTime) < maxAge
}

func (d *Directory) serveChanges(t *transport.Transport) {
	changesMethod.Handle(t, func(_ context.Context, _ ids.HostID, known digests) (map[catalog.Shard]catalog.Listing, error) {
		changes := map[catalog.Shard]catalog.Listing{}
		// The random order keeps shards that change often from filling every page.
		for _, index := range rand.Perm(catalog.ShardCount) {
			shard := catalog.Shard(index)
			if listing := d.getShard(shard).Listing; listing.Digest != 0 && listing.Digest != known[shard] && !isFullPage(changes) {
				changes[shard] = listing
			}
		}
		return changes, nil
	})
}
