package directory

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"evac/internal/cluster/catalog"
	"evac/internal/vm/driver"
)

const (
	// Zone holds NAME.vm for each VM, and VALUE.KEY.label for the running VMs with a label. Below each,
	// _PORT._PROTOCOL has the SRV records of a published port.
	Zone        = "evac.internal."
	vmSuffix    = ".vm"
	labelSuffix = ".label"
	ttlSeconds  = 5
	// maxUDPBytes keeps an answer within one packet of the overlay.
	maxUDPBytes = driver.MTU - 28
)

// GetServerAddress returns the address of the gateways' DNS servers. The catalog gives it to no VM.
func GetServerAddress(network netip.Prefix) netip.Addr { return network.Masked().Addr().Next().Next() }

// Server answers DNS queries from a Directory.
type Server struct {
	Directory *Directory
	// Upstream, unless it is zero, is the last resolver for the queries from Network for names outside Zone. See listResolvers.
	Upstream netip.AddrPort
	Network  netip.Prefix
	// AllowsResolver reports whether guests may send queries to an address outside Network.
	AllowsResolver func(netip.Addr) bool

	forwards clientLimiter
}

// Serve listens on UDP and TCP at address until ctx ends. Several gateways on one machine can share the address.
func (s *Server) Serve(ctx context.Context, address netip.AddrPort) error {
	config := net.ListenConfig{Control: enablePortReuse}
	packets, err := config.ListenPacket(ctx, "udp4", address.String())
	if err != nil {
		return err
	}
	defer packets.Close()
	listener, err := config.Listen(ctx, "tcp4", address.String())
	if err != nil {
		return err
	}
	defer listener.Close()
	failures := make(chan error, 2)
	for _, server := range []*dns.Server{{PacketConn: packets, UDPSize: maxUDPBytes}, {Listener: &limitedListener{Listener: listener}}} {
		server.Handler = s
		go func() { failures <- server.ActivateAndServe() }()
	}
	select {
	case <-ctx.Done():
		return nil
	case err := <-failures:
		return err
	}
}

func enablePortReuse(_, _ string, connection syscall.RawConn) (err error) {
	controlErr := connection.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(controlErr, err)
}

// ServeDNS implements dns.Handler.
func (s *Server) ServeDNS(writer dns.ResponseWriter, query *dns.Msg) {
	client, _ := netip.ParseAddrPort(writer.RemoteAddr().String()) // An invalid address is in no network.
	protocol := writer.RemoteAddr().Network()
	reply := new(dns.Msg).SetRcode(query, dns.RcodeRefused)
	resolvers := s.listResolvers(client.Addr(), protocol)
	reply.RecursionAvailable = len(resolvers) > 0
	switch {
	case len(query.Question) != 1 || query.Opcode != dns.OpcodeQuery:
	case dns.IsSubDomain(Zone, query.Question[0].Name):
		s.Directory.answerQuestion(query.Question[0], reply)
	case reply.RecursionAvailable:
		reply = s.forwardQuery(client.Addr(), query, resolvers)
	}
	maxBytes := dns.MinMsgSize
	if options := query.IsEdns0(); options != nil {
		if maxBytes = min(int(options.UDPSize()), maxUDPBytes); reply.IsEdns0() == nil {
			reply.SetEdns0(maxUDPBytes, false)
		}
	}
	if protocol == "tcp" {
		maxBytes = dns.MaxMsgSize
	}
	reply.Truncate(maxBytes)
	_ = writer.WriteMsg(reply) // The client asks again.
}

// maxListingAge is the age from which a shard's listing is outdated. It exceeds an election and maxCallTimeout.
const maxListingAge = 10 * time.Second

// getCurrentShard also reports whether the listing is known and not outdated.
func (d *Directory) getCurrentShard(shard catalog.Shard) (_ *shardIndex, isCurrent bool) {
	// FollowCatalog stores a listing before its time, so this order never takes an earlier listing for current.
	isRecent := d.hasFoundLeader(shard, maxListingAge)
	index := d.getShard(shard)
	return index, isRecent && index.Digest != 0
}

// omitsMemberOf reports whether a VM that the listing omits has the label of domain, which may be the name of a service.
func (i *shardIndex) omitsMemberOf(domain string) bool {
	for hasParent := true; hasParent; _, domain, hasParent = strings.Cut(domain, ".") {
		if i.isOmittedDomain[domain] {
			return true
		}
	}
	return false
}

// answerQuestion denies a name only if it knows every VM of every shard, and answers for a label only if it knows every VM with that
// label. A VM keeps its address, so an outdated listing still answers for a single VM.
func (d *Directory) answerQuestion(question dns.Question, reply *dns.Msg) {
	labels := decodeLabels(question.Name)
	labels = labels[:max(len(labels)-dns.CountLabel(Zone), 0)]
	domain := strings.ToLower(strings.Join(labels, "."))
	exists, isComplete := domain == "", true
	for shard := range catalog.Shard(catalog.ShardCount) {
		index, isCurrent := d.getCurrentShard(shard)
		if strings.HasSuffix(domain, labelSuffix) && (!isCurrent || index.omitsMemberOf(domain)) {
			reply.Answer, reply.Rcode = nil, dns.RcodeServerFailure
			return
		}
		addresses, isPresent := index.byDomain[domain]
		if exists, isComplete = exists || isPresent, isComplete && isCurrent && !index.IsPartial; question.Qtype != dns.TypeA {
			continue
		}
		for _, address := range addresses {
			reply.Answer = append(reply.Answer, &dns.A{Hdr: newHeader(question.Name, dns.TypeA), A: address.AsSlice()})
		}
	}
	if len(reply.Answer) > 1 && strings.HasSuffix(domain, vmSuffix) {
		// The VMs' names differ only in case, which caches ignore. So only an exact name has an answer, with a TTL of 0.
		name := strings.Join(labels[:len(labels)-1], ".")
		reply.Answer, isComplete = nil, false
		if address, isExact := d.getShard(catalog.GetShard(name)).byName[name]; isExact {
			reply.Answer = []dns.RR{&dns.A{Hdr: newHeader(question.Name, dns.TypeA), A: address.AsSlice()}}
			reply.Answer[0].Header().Ttl = 0
		}
	}
	if question.Qtype == dns.TypeSRV {
		isComplete = d.addServiceRecords(question, labels, reply) && isComplete
	}
	if address, isPublic := d.findPublicAddress(domain); isPublic || domain == publicDomain {
		if exists = true; isPublic && question.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: newHeader(question.Name, dns.TypeA), A: address.AsSlice()}}
		}
	}
	rand.Shuffle(len(reply.Answer), func(a, b int) { reply.Answer[a], reply.Answer[b] = reply.Answer[b], reply.Answer[a] })
	// The SOA record limits the caching of a negative answer (RFC 2308).
	authority := []dns.RR{&dns.SOA{Hdr: newHeader(Zone, dns.TypeSOA), Ns: Zone, Mbox: Zone, Serial: 1, Minttl: ttlSeconds}}
	switch reply.Authoritative, reply.Rcode = true, dns.RcodeSuccess; {
	case len(reply.Answer) > 0:
	case domain == "" && question.Qtype == dns.TypeSOA:
		reply.Answer = authority
	case !isComplete && (!exists || question.Qtype == dns.TypeA || question.Qtype == dns.TypeSRV):
		reply.Rcode = dns.RcodeServerFailure
	case exists:
		reply.Ns = authority
	default:
		reply.Ns, reply.Rcode = authority, dns.RcodeNameError
	}
}

// decodeLabels returns the labels of name without the escapes of the presentation format.
func decodeLabels(name string) (labels []string) {
	packed := make([]byte, len(name)+1)
	if _, err := dns.PackDomainName(name, packed, 0, nil, false); err != nil {
		return nil
	}
	for ; packed[0] != 0; packed = packed[1+packed[0]:] {
		labels = append(labels, string(packed[1:1+packed[0]]))
	}
	return labels
}

func newHeader(name string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET, Ttl: ttlSeconds}
}
