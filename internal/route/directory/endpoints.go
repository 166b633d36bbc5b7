package directory

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/ownership/vmrecord"
)

// publicDomain holds a name for each public address, such as 203-0-113-7, because an SRV record needs one as its target.
const publicDomain = "public"

// service is one published port of a VM.
type service struct {
	vm   *catalog.ListedVM
	port vmrecord.PublishedPort
}

func getServiceDomain(port vmrecord.PublishedPort, domain string) string {
	return strings.ToLower(fmt.Sprintf("_%d._%s.%s", port.Port, port.GetProtocol(), domain))
}

func getPublicDomain(address netip.Addr) string {
	return strings.ReplaceAll(address.String(), ".", "-") + "." + publicDomain
}

// SetPools gives the directory the public addresses of its SRV records.
func (d *Directory) SetPools(pools addresspool.Set) { d.pools.Store(&pools) }

func (d *Directory) getPools() addresspool.Set {
	if pools := d.pools.Load(); pools != nil {
		return *pools
	}
	return nil
}

// findPublicAddress returns false unless domain is the result of getPublicDomain for a pool.
func (d *Directory) findPublicAddress(domain string) (netip.Addr, bool) {
	label, isPublic := strings.CutSuffix(domain, "."+publicDomain)
	address, err := netip.ParseAddr(strings.ReplaceAll(label, "-", "."))
	return address, isPublic && err == nil && slices.ContainsFunc(d.getPools(), func(pool addresspool.Pool) bool { return pool.PublicAddress == address })
}

// addServiceRecords answers an SRV question for the name that has labels. It returns false if an answer may be missing.
func (d *Directory) addServiceRecords(question dns.Question, labels []string, reply *dns.Msg) (isComplete bool) {
	domain := strings.ToLower(strings.Join(labels, "."))
	var services []service
	for shard := range catalog.Shard(catalog.ShardCount) {
		services = append(services, d.getShard(shard).byServiceDomain[domain]...)
	}
	isComplete, ttl := true, uint32(ttlSeconds)
	if strings.HasSuffix(domain, vmSuffix) && len(services) > 0 {
		// See answerQuestion for VMs whose names differ only in case.
		if name := strings.Join(labels[2:len(labels)-1], "."); d.countAddresses(strings.ToLower(name)+vmSuffix) > 1 {
			services, isComplete, ttl = slices.DeleteFunc(services, func(listed service) bool { return listed.vm.Name != name }), false, 0
		}
	}
	for _, listed := range services {
		block, hasBlock := d.getPools().GetPortBlock(listed.vm.Address)
		if !hasBlock { // The copy of the pools is older than the listing.
			reply.Answer = nil
			return false
		}
		record := &dns.SRV{Hdr: newHeader(question.Name, dns.TypeSRV), Port: block.GetPublicPort(listed.port), Target: getPublicDomain(block.PublicAddress) + "." + Zone}
		record.Hdr.Ttl, reply.Answer = ttl, append(reply.Answer, record)
	}
	return isComplete
}

func (d *Directory) countAddresses(domain string) (count int) {
	for shard := range catalog.Shard(catalog.ShardCount) {
		count += len(d.getShard(shard).byDomain[domain])
	}
	return count
}
