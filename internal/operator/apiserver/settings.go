package apiserver

import (
	"context"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/placement"
)

func (s *Server) readSettings(ctx context.Context) (*evacv1.Settings, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	groupSize, err := s.Provisioner.ReadGroupSize(ctx)
	if err != nil {
		return nil, err
	}
	acceptsDiskRisk, err := s.Provisioner.ReadDiskRiskAcceptance(ctx)
	if err != nil {
		return nil, err
	}
	store, err := s.Objects.ReadSetting(ctx)
	if err != nil {
		return nil, err
	}
	isRebalancingPaused, err := s.Provisioner.ReadRebalancingPause(ctx)
	return &evacv1.Settings{
		ObjectStoreUrl: store.URL, ObjectStoreFetchRate: store.FetchRate,
		GroupSize: int32(groupSize), AcceptDiskRisk: acceptsDiskRisk, PauseRebalancing: isRebalancingPaused,
	}, err
}

// GetSettings implements the API call of the same name.
func (s *Server) GetSettings(ctx context.Context, _ *evacv1.GetSettingsRequest) (*evacv1.GetSettingsResponse, error) {
	settings, err := s.readSettings(ctx)
	if err != nil {
		return nil, err
	}
	return &evacv1.GetSettingsResponse{Settings: settings}, nil
}

// UpdateSettings implements the API call of the same name.
func (s *Server) UpdateSettings(ctx context.Context, request *evacv1.UpdateSettingsRequest) (*evacv1.UpdateSettingsResponse, error) {
	if size := int(request.GetGroupSize()); request.GroupSize != nil {
		if err := placement.ValidateGroupSize(size); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if err := s.Provisioner.SetGroupSize(ctx, size); err != nil {
			return nil, err
		}
	}
	if err := s.updateObjectStore(ctx, request); err != nil {
		return nil, err
	}
	if request.PauseRebalancing != nil {
		if err := s.Provisioner.SetRebalancingPause(ctx, request.GetPauseRebalancing()); err != nil {
			return nil, err
		}
	}
	if request.AcceptDiskRisk != nil {
		if err := s.Provisioner.SetDiskRiskAcceptance(ctx, request.GetAcceptDiskRisk()); err != nil {
			return nil, err
		}
	}
	settings, err := s.readSettings(ctx)
	if err != nil {
		return nil, err
	}
	return &evacv1.UpdateSettingsResponse{Settings: settings}, nil
}
