package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/control/hostcontrol"
	"evac/internal/route/gateway"
)

const (
	// hostTimeout is how long a listing waits for one host.
	hostTimeout = 700 * time.Millisecond
	// cacheTimePerHost scales the lifetime of the cached statuses with the cost of fetching them:
	// 45 ms for 9 hosts, 2 s for 400.
	cacheTimePerHost = 5 * time.Millisecond
	maxNotice        = 24 * time.Hour
)

// hostReport is a host's gossip entry and, if it is a reachable agent, its own status.
type hostReport struct {
	member      membership.Member
	isReachable bool
	status      hostcontrol.Status
}

type fleetCache struct {
	// turn is held while the other fields are used. It is a channel, because a fetch holds it too.
	turn    chan struct{}
	reports []hostReport
	expiry  time.Time
}

// getFleet returns the reports of all hosts, ordered by name. The caller must not modify them.
func (s *Server) getFleet(ctx context.Context) ([]hostReport, error) {
	select {
	case s.fleet.turn <- struct{}{}:
		defer func() { <-s.fleet.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if time.Now().After(s.fleet.expiry) {
		s.fleet.reports = s.fetchReports(context.WithoutCancel(ctx), s.Members.ListMembers(), hostcontrol.StatusRequest{})
		s.fleet.expiry = time.Now().Add(cacheTimePerHost * time.Duration(len(s.fleet.reports)))
	}
	return s.fleet.reports, nil
}

func (s *Server) fetchReports(ctx context.Context, members []membership.Member, request hostcontrol.StatusRequest) []hostReport {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	reports := make([]hostReport, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			report := hostReport{member: member}
			var err error
			if member.Role == membership.RoleGateway {
				_, err = gateway.StatsMethod.Call(ctx, s.Transport, member.ID, struct{}{})
			} else {
				report.status, err = hostcontrol.StatusMethod.Call(ctx, s.Transport, member.ID, request)
			}
			report.isReachable = err == nil
			reports[index] = report
		})
	}
	calls.Wait()
	slices.SortFunc(reports, func(a, b hostReport) int { return cmp.Compare(a.member.Name, b.member.Name) })
	return reports
}

func (s *Server) findHost(name string) (membership.Member, error) {
	members := s.Members.ListMembers()
	if index := slices.IndexFunc(members, func(member membership.Member) bool { return member.Name == name }); index >= 0 {
		return members[index], nil
	}
	return membership.Member{}, fmt.Errorf("host %.80q: %w; see evac host list", name, errHostNotFound)
}

func (s *Server) findAgent(name string) (membership.Member, error) {
	member, err := s.findHost(name)
	if err == nil && member.Role != membership.RoleAgent {
		err = newError(connect.CodeFailedPrecondition, "host %s is a gateway, not an agent", name)
	}
	return member, err
}

// ListHosts implements the API call of the same name.
func (s *Server) ListHosts(ctx context.Context, _ *evacv1.ListHostsRequest) (*evacv1.ListHostsResponse, error) {
	reports, err := s.getFleet(ctx)
	response := &evacv1.ListHostsResponse{}
	for _, report := range reports {
		response.Hosts = append(response.Hosts, convertHost(report))
	}
	return response, err
}

// GetHost implements the API call of the same name.
func (s *Server) GetHost(ctx context.Context, request *evacv1.GetHostRequest) (*evacv1.GetHostResponse, error) {
	member, _ := s.Members.GetMember(s.Transport.GetHost())
	var err error
	if request.Name != "" {
		if member, err = s.findHost(request.Name); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	report := hostReport{member: member, isReachable: true}
	var detail *evacv1.HostDetail
	if member.Role == membership.RoleGateway {
		var stats gateway.Stats
		stats, err = gateway.StatsMethod.Call(ctx, s.Transport, member.ID, struct{}{})
		detail = &evacv1.HostDetail{StalePacketsRejected: stats.StalePacketsRejected, GuestIoBytes: stats.ForwardedBytes}
	} else {
		report.status, err = hostcontrol.StatusMethod.Call(ctx, s.Transport, member.ID, hostcontrol.StatusRequest{WithDetail: true})
		detail = convertDetail(report.status.Detail)
	}
	if err != nil {
		return nil, fmt.Errorf("host %s does not answer: %w", member.Name, err)
	}
	return &evacv1.GetHostResponse{Host: convertHost(report), Detail: detail}, nil
}

func (s *Server) changeHost(ctx context.Context, name, expectedID string, change hostcontrol.Change) (*evacv1.Host, error) {
	member, err := s.findAgent(name)
	if err == nil && expectedID != "" {
		err = validateID("host_id", name, member.ID, expectedID)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	status, err := hostcontrol.ChangeMethod.Call(ctx, s.Transport, member.ID, change)
	if err != nil {
		return nil, fmt.Errorf("host %s does not answer: %w", name, err)
	}
	return convertHost(hostReport{member: member, isReachable: true, status: status}), nil
}

func validateNotice(notice time.Duration) error {
	if notice <= 0 || notice > maxNotice {
		return newError(connect.CodeInvalidArgument, "notice %v must be positive and at most %v", notice, maxNotice)
	}
	return nil
}

// RevokeHost implements the API call of the same name.
func (s *Server) RevokeHost(ctx context.Context, request *evacv1.RevokeHostRequest) (*evacv1.RevokeHostResponse, error) {
	if request.Withdraw {
		host, err := s.changeHost(ctx, request.Name, request.HostId, hostcontrol.Change{WithdrawNotice: true})
		return &evacv1.RevokeHostResponse{Host: host}, err
	}
	if err := validateNotice(request.Notice.AsDuration()); err != nil {
		return nil, err
	}
	host, err := s.changeHost(ctx, request.Name, request.HostId, hostcontrol.Change{Revoke: true, Notice: request.Notice.AsDuration()})
	return &evacv1.RevokeHostResponse{Host: host}, err
}

// DrainHost implements the API call of the same name.
func (s *Server) DrainHost(ctx context.Context, request *evacv1.DrainHostRequest) (*evacv1.DrainHostResponse, error) {
	host, err := s.changeHost(ctx, request.Name, request.HostId, hostcontrol.Change{Drain: true})
	return &evacv1.DrainHostResponse{Host: host}, err
}

// CordonHost implements the API call of the same name.
func (s *Server) CordonHost(ctx context.Context, request *evacv1.CordonHostRequest) (*evacv1.CordonHostResponse, error) {
	host, err := s.changeHost(ctx, request.Name, request.HostId, hostcontrol.Change{Cordon: request.Cordoned, Uncordon: !request.Cordoned})
	return &evacv1.CordonHostResponse{Host: host}, err
}
