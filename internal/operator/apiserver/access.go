package apiserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/pki"
	"evac/internal/operator/clusterstate"
)

// maxListedTokenCount bounds the registry that every node holds in memory.
const maxListedTokenCount = 20000

func convertOptionalTime(value time.Time) *timestamppb.Timestamp {
	if value.IsZero() {
		return nil
	}
	return timestamppb.New(value)
}

func convertToken(token pki.Token) *evacv1.Token {
	converted := &evacv1.Token{
		Id: token.ID.String(), Role: token.Role.String(), Name: token.Name, KeyId: token.Key.String(), State: "valid", Creator: token.Creator, Revoker: token.Revoker,
		CreateTime: convertOptionalTime(token.CreateTime), ExpireTime: convertOptionalTime(token.ExpiryTime), RevokeTime: convertOptionalTime(token.RevokeTime),
	}
	if !token.RevokeTime.IsZero() || token.IsKeyRetired {
		converted.State = "revoked"
	} else if token.Validate() != nil {
		converted.State = "expired"
	}
	return converted
}

// CreateToken implements the API call of the same name.
func (s *Server) CreateToken(ctx context.Context, request *evacv1.CreateTokenRequest) (*evacv1.CreateTokenResponse, error) {
	role, err := pki.ParseRole(request.Role)
	ttl := request.Ttl.AsDuration()
	if err == nil && request.Name != "" {
		err = vmrecord.ValidateName("name", request.Name)
	}
	if err == nil && ttl <= 0 {
		err = fmt.Errorf("ttl %v is not positive", ttl)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if count := len(s.Authority.ListTokens()); count >= maxListedTokenCount {
		return nil, newError(connect.CodeResourceExhausted, "%d tokens are listed, the limit; each stays for 90 days after it expires", count)
	}
	issued, err := s.Keys.IssueToken(ctx, getCaller(ctx).bearerToken, pki.TokenRequest{Role: role, TTL: ttl, Name: request.Name})
	if err != nil {
		return nil, err
	}
	return &evacv1.CreateTokenResponse{Id: issued.ID.String(), Token: issued.Text, CaCertificate: issued.CACertificate, ServerName: issued.ServerName}, nil
}

// ListTokens implements the API call of the same name.
func (s *Server) ListTokens(ctx context.Context, _ *evacv1.ListTokensRequest) (*evacv1.ListTokensResponse, error) {
	s.Keys.Refresh(ctx)
	tokens, response := s.Authority.ListTokens(), &evacv1.ListTokensResponse{}
	slices.SortStableFunc(tokens, func(a, b pki.Token) int { return a.CreateTime.Compare(b.CreateTime) })
	for _, token := range tokens {
		response.Tokens = append(response.Tokens, convertToken(token))
	}
	return response, nil
}

// RevokeToken implements the API call of the same name.
func (s *Server) RevokeToken(ctx context.Context, request *evacv1.RevokeTokenRequest) (*evacv1.RevokeTokenResponse, error) {
	id, err := ids.Parse[pki.TokenID](request.Id)
	if err != nil {
		return nil, newError(connect.CodeInvalidArgument, "id is not the 16 hexadecimal digits that ListTokens returns")
	}
	if err := s.Keys.RevokeToken(ctx, id, getCaller(ctx).DescribeCaller()); err != nil {
		return nil, err
	}
	token, err := s.Authority.GetToken(id)
	return &evacv1.RevokeTokenResponse{Token: convertToken(token)}, err
}

func (s *Server) listKeys() (keys []*evacv1.Key) {
	for _, key := range s.Authority.ListKeys() {
		keys = append(keys, &evacv1.Key{Id: key.ID.String(), CreateTime: convertOptionalTime(key.CreateTime), Creator: key.Creator, Retired: key.IsRetired, Retirer: key.Retirer})
	}
	return keys
}

// ListKeys implements the API call of the same name.
func (s *Server) ListKeys(ctx context.Context, _ *evacv1.ListKeysRequest) (*evacv1.ListKeysResponse, error) {
	s.Keys.Refresh(ctx)
	response := &evacv1.ListKeysResponse{Keys: s.listKeys()}
	for _, member := range s.Members.ListMembers() {
		if member.CanIssueTokens() {
			response.SigningHosts = append(response.SigningHosts, member.Name)
		}
	}
	slices.Sort(response.SigningHosts)
	return response, nil
}

// RotateKeys implements the API call of the same name.
func (s *Server) RotateKeys(ctx context.Context, _ *evacv1.RotateKeysRequest) (*evacv1.RotateKeysResponse, error) {
	err := s.Keys.RotateKeys(ctx, getCaller(ctx).bearerToken)
	return &evacv1.RotateKeysResponse{Keys: s.listKeys()}, err
}

// RetireKeys implements the API call of the same name.
func (s *Server) RetireKeys(ctx context.Context, _ *evacv1.RetireKeysRequest) (*evacv1.RetireKeysResponse, error) {
	err := s.Keys.RetireKeys(ctx, getCaller(ctx).Token)
	return &evacv1.RetireKeysResponse{Keys: s.listKeys()}, err
}

// RemoveHost implements the API call of the same name.
func (s *Server) RemoveHost(ctx context.Context, request *evacv1.RemoveHostRequest) (*evacv1.RemoveHostResponse, error) {
	reports, err := s.Cluster.ListHosts(ctx)
	if err != nil {
		return nil, err
	}
	id, idErr := ids.Parse[ids.HostID](request.Host)
	var members []membership.Member
	for _, report := range reports {
		members = append(members, report.Member)
	}
	index := slices.IndexFunc(members, func(member membership.Member) bool { return member.ID.String() == request.Host })
	if index < 0 {
		index = findMemberIndex(members, request.Host)
	}
	if index < 0 && (idErr != nil || id.String() != request.Host) {
		return nil, fmt.Errorf("host %.80q: %w; see evac host list, or give its ID", request.Host, errHostNotFound)
	}
	var host clusterstate.Host
	if index >= 0 {
		host, id = reports[index], reports[index].Member.ID
	}
	isInService := (host.IsReachable || host.Member.Alive) && !host.Status.Released
	// A host that is silent for this agent may serve the rest of the cluster.
	if !isInService && !host.Status.Released {
		readCtx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if isInService, err = s.Catalog.IsHostInService(readCtx, id, host.Member.Name); err != nil {
			return nil, newError(connect.CodeUnavailable, "host %s is not removed, because the catalog does not confirm that it is down: %v", request.Host, err)
		}
	}
	if isInService {
		return nil, newError(connect.CodeFailedPrecondition, "host %s is running, or has not been silent for long; drain it until it is released, or stop it", request.Host)
	}
	if id.String() != request.Host && !host.Status.Released {
		if err := s.validateUniqueHostName(ctx, host.Member); err != nil {
			return nil, err
		}
	}
	if !request.AcceptDataLoss && !host.Status.Released {
		if err := s.validateNoLastCopy(ctx, id, request.Host, index >= 0); err != nil {
			return nil, err
		}
	}
	caller := getCaller(ctx).DescribeCaller()
	if err = s.Keys.RemoveHost(ctx, id, caller); host.Member.Role == membership.RoleGateway {
		err = s.Keys.RemoveHost(ctx, id.GetGatewayID(), caller) // Its success also stores and spreads the first removal.
	}
	return &evacv1.RemoveHostResponse{HostId: id.String()}, err
}

// validateUniqueHostName fails if the name of listed also denotes an earlier agent that could still rejoin.
func (s *Server) validateUniqueHostName(ctx context.Context, listed membership.Member) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	hosts, err := s.Catalog.ListDownAgents(ctx, listed.Name)
	if hosts = slices.DeleteFunc(hosts, func(host ids.HostID) bool { return host == listed.ID || s.Authority.IsHostRemoved(host) }); len(hosts) > 0 {
		return newError(connect.CodeFailedPrecondition, "the name %s denotes the host with ID %s and the earlier hosts %v; remove each by its ID", listed.Name, listed.ID, hosts)
	}
	return err
}
