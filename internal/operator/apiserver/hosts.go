package apiserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/control/hostcontrol"
	"evac/internal/operator/clusterstate"
)

const maxNotice = 24 * time.Hour

// findMemberIndex returns the index of the member with name, or -1. An agent goes before a gateway, which may have the same name.
func findMemberIndex(members []membership.Member, name string) int {
	found := -1
	for index, member := range members {
		if member.Name == name && (found < 0 || member.Role == membership.RoleAgent) {
			found = index
		}
	}
	return found
}

// findHost also returns a host that gossip has given up, if it may still run.
func (s *Server) findHost(ctx context.Context, name string) (membership.Member, error) {
	members := s.Members.ListMembers()
	aliveIndex := findMemberIndex(members, name)
	if aliveIndex >= 0 && members[aliveIndex].Role == membership.RoleAgent {
		return members[aliveIndex], nil
	}
	dead := slices.DeleteFunc(s.Members.ListDeadMembers(membership.DeadMemberRetention), func(member membership.Member) bool {
		return member.Name != name || aliveIndex >= 0 && member.Role != membership.RoleAgent
	})
	running, err := s.selectRunningHosts(ctx, dead)
	members = slices.Concat(members, running)
	if index := findMemberIndex(members, name); index >= 0 {
		return members[index], nil
	}
	if err != nil {
		return membership.Member{}, err
	}
	return membership.Member{}, fmt.Errorf("host %.80q: %w; see evac host list", name, errHostNotFound)
}

// selectRunningHosts returns those of the dead members that the catalog has in service, or else those that answer. It fails if
// there is none and the catalog does not confirm that.
func (s *Server) selectRunningHosts(ctx context.Context, dead []membership.Member) (running []membership.Member, err error) {
	readCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for _, member := range dead {
		if isInService, readErr := s.Catalog.IsHostInService(readCtx, member.ID, member.Name); isInService {
			running = append(running, member)
		} else if readErr != nil {
			err = newError(connect.CodeUnavailable, "host %s does not answer, and the catalog does not confirm that it is down: %v", member.Name, readErr)
		}
	}
	if len(running) == 0 {
		running = membership.SelectAnsweringMembers(ctx, s.Transport, dead)
	}
	if len(running) > 0 {
		return running, nil
	}
	return nil, err
}

func (s *Server) findAgent(ctx context.Context, name string) (membership.Member, error) {
	member, err := s.findHost(ctx, name)
	if err == nil && member.Role != membership.RoleAgent {
		err = newError(connect.CodeFailedPrecondition, "host %s is a gateway, not an agent", name)
	}
	return member, err
}

// ListHosts implements the API call of the same name.
func (s *Server) ListHosts(ctx context.Context, _ *evacv1.ListHostsRequest) (*evacv1.ListHostsResponse, error) {
	reports, err := s.Cluster.ListHosts(ctx)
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
		if member, err = s.findHost(ctx, request.Name); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	report, err := s.Cluster.FetchHost(ctx, member, hostcontrol.StatusRequest{WithDetail: true})
	if err != nil {
		return nil, fmt.Errorf("host %s does not answer: %w", member.Name, err)
	}
	detail := convertDetail(report.Status.Detail)
	if member.Role == membership.RoleGateway {
		detail = &evacv1.HostDetail{StalePacketsRejected: report.Gateway.StalePacketsRejected, GuestIoBytes: report.Gateway.ForwardedBytes}
	}
	return &evacv1.GetHostResponse{Host: convertHost(report), Detail: detail}, nil
}

type hostChangeRequest interface {
	GetName() string
	GetHostId() string
	GetRevision() uint64
}

func (s *Server) changeHost(ctx context.Context, request hostChangeRequest, change hostcontrol.Change) (*evacv1.Host, error) {
	name, expectedID := request.GetName(), request.GetHostId()
	member, err := s.findAgent(ctx, name)
	if err == nil && expectedID != "" {
		err = validateID("host_id", name, member.ID, expectedID)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	conditional := hostcontrol.ChangeRequest{Change: change, ExpectedRevision: request.GetRevision()}
	if delay := time.Since(getArrival(ctx).earliestSendTime); delay > maxRequestDelay {
		conditional.MaxDelay = delay
	}
	status, err := hostcontrol.ChangeMethod.Call(ctx, s.Transport, member.ID, conditional)
	switch {
	case errors.Is(err, hostcontrol.ErrOutdatedRevision):
		return nil, newRefusal(connect.CodeAborted, client.RefusalOutdated, "host %s: %v; the request was not executed", name, err)
	case errors.Is(err, hostcontrol.ErrChangedAfterSend):
		return nil, newRefusal(connect.CodeUnavailable, client.RefusalDelayed, "host %s: %v, so it was not executed; repeat it, or set revision", name, err)
	case err != nil:
		return nil, fmt.Errorf("host %s does not answer: %w", name, err)
	}
	return convertHost(clusterstate.Host{Member: member, IsReachable: true, Status: status}), nil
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
		host, err := s.changeHost(ctx, request, hostcontrol.Change{WithdrawNotice: true})
		return &evacv1.RevokeHostResponse{Host: host}, err
	}
	if err := validateNotice(request.Notice.AsDuration()); err != nil {
		return nil, err
	}
	host, err := s.changeHost(ctx, request, hostcontrol.Change{Revoke: true, Notice: request.Notice.AsDuration()})
	return &evacv1.RevokeHostResponse{Host: host}, err
}

// DrainHost implements the API call of the same name.
func (s *Server) DrainHost(ctx context.Context, request *evacv1.DrainHostRequest) (*evacv1.DrainHostResponse, error) {
	host, err := s.changeHost(ctx, request, hostcontrol.Change{Drain: true})
	return &evacv1.DrainHostResponse{Host: host}, err
}

// CordonHost implements the API call of the same name.
func (s *Server) CordonHost(ctx context.Context, request *evacv1.CordonHostRequest) (*evacv1.CordonHostResponse, error) {
	host, err := s.changeHost(ctx, request, hostcontrol.Change{Cordon: request.Cordoned, Uncordon: !request.Cordoned})
	return &evacv1.CordonHostResponse{Host: host}, err
}
