package machines

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"sync"

	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/testbed"
)

// WaitForPoolClaims returns when the hooks of this machine's gateways have set routes.
func (s *Service) WaitForPoolClaims(_ Empty, claims *[]testbed.PoolClaim) error {
	select {
	case claim, isOpen := <-s.poolClaims:
		if isOpen {
			*claims = append(*claims, claim)
		}
	case <-s.ctx.Done():
	}
	for len(*claims) > 0 {
		select {
		case claim, isOpen := <-s.poolClaims:
			if !isOpen {
				return nil
			}
			*claims = append(*claims, claim)
		default:
			return nil
		}
	}
	return cmp.Or(s.ctx.Err(), errors.New("the kernel has dropped notifications of routes"))
}

// RoutePools applies the claims of any machine, in order.
func (s *Service) RoutePools(claims []testbed.PoolClaim, _ *Empty) (err error) {
	for _, claim := range claims {
		err = errors.Join(err, s.local.RoutePool(claim))
	}
	return err
}

// poolRoutes holds the gateway of each destination that has been claimed.
type poolRoutes struct {
	// mu is held while claims are sent, so that all machines apply them in one order.
	mu       sync.Mutex
	gateways map[netip.Prefix]string
	// records has every claim so far.
	records []history.PoolRoute
}

// findGateway returns "" for an address outside the claimed destinations.
func (p *poolRoutes) findGateway(address netip.Addr) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	for destination, gateway := range p.gateways {
		if destination.Contains(address) {
			return gateway
		}
	}
	return ""
}

func (p *poolRoutes) writeRecords(writer *history.Writer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, record := range p.records {
		writer.Append(record)
	}
}

// relayPoolClaims passes the claims of one machine to all that have gateways or clients, until it fails.
func (c *Coordinator) relayPoolClaims(machineIndex int) error {
	for {
		claims, err := callMachine[[]testbed.PoolClaim](c.ctx, c, machineIndex, "WaitForPoolClaims", Empty{})
		if err == nil {
			err = c.routePools(claims)
		}
		if err != nil {
			return fmt.Errorf("relay the routes of address pools: %w", err)
		}
	}
}

func (c *Coordinator) routePools(claims []testbed.PoolClaim) error {
	c.pools.mu.Lock()
	defer c.pools.mu.Unlock()
	for _, claim := range claims {
		c.pools.gateways[claim.Destination] = claim.Gateway
		c.pools.records = append(c.pools.records, history.PoolRoute{Time: history.Now(), Destination: claim.Destination, Gateway: claim.Gateway})
	}
	return workqueue.RunForEach(c.layout.listLoadMachines(), func(index int) error { return c.sendMessage(c.ctx, index, "RoutePools", claims) })
}
