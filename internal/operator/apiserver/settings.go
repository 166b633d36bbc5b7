package apiserver

import (
	"context"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/placement"
)

func (s *Server) readSettings(ctx context.Context) (*evacv1.Settings, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	// The revision is read first, so that it is never later than the values.
	revision, err := s.Catalog.ReadSettingsRevision(ctx)
	if err != nil {
		return nil, err
	}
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
	privateNetworks, err := s.readPrivateNetworks(ctx)
	if err != nil {
		return nil, err
	}
	requiresPreconditions, err := preconditionRequirement.Read(ctx, s.Catalog)
	if err != nil {
		return nil, err
	}
	isRebalancingPaused, err := s.Provisioner.ReadRebalancingPause(ctx)
	return &evacv1.Settings{
		Revision: uint64(revision), ObjectStoreUrl: store.URL, ObjectStoreFetchRate: store.FetchRate, PrivateNetworks: privateNetworks,
		GroupSize: int32(groupSize), AcceptDiskRisk: acceptsDiskRisk, PauseRebalancing: isRebalancingPaused, RequirePreconditions: requiresPreconditions,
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

// validateSettings checks what needs no state.
func validateSettings(request *evacv1.UpdateSettingsRequest) error {
	if request.GroupSize != nil {
		if err := placement.ValidateGroupSize(int(request.GetGroupSize())); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	if _, err := addresspool.ParseNetworks(request.PrivateNetworks); err != nil && len(request.PrivateNetworks) > 0 {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if rate := request.GetObjectStoreFetchRate(); request.ObjectStoreFetchRate != nil && rate <= 0 {
		return newError(connect.CodeInvalidArgument, "the object store's fetch rate is %d bytes per second, expected a positive one", rate)
	}
	return nil
}

// beginSettingsRequest refuses a request that may precede a change of the settings, and returns the context for its updates.
func (s *Server) beginSettingsRequest(ctx context.Context, expectedRevision uint64) (context.Context, error) {
	revision, err := s.Catalog.ReadSettingsRevision(ctx)
	switch {
	case err != nil:
		return nil, err
	case expectedRevision == 0 && s.mayPrecedeChange(ctx, change{storedTime: revision.GetTime()}):
		return nil, newRefusal(connect.CodeUnavailable, client.RefusalDelayed,
			"the settings may have been changed after the request was sent, so it was not executed; repeat it, or set revision")
	case expectedRevision != 0 && expectedRevision != uint64(revision):
		return nil, newRefusal(connect.CodeAborted, client.RefusalOutdated,
			"the settings have changed: their revision is %d, expected %d; the request was not executed", revision, expectedRevision)
	}
	return catalog.BeginSettingsRequest(ctx, revision, expectedRevision != 0), nil
}

// UpdateSettings implements the API call of the same name. After its first commit, only an outage can fail it.
func (s *Server) UpdateSettings(ctx context.Context, request *evacv1.UpdateSettingsRequest) (*evacv1.UpdateSettingsResponse, error) {
	if err := validateSettings(request); err != nil {
		return nil, err
	}
	ctx, err := s.beginSettingsRequest(ctx, request.Revision)
	if err != nil {
		return nil, err
	}
	// This goes first, because the store or the current setting can still refuse it.
	if err := s.updateObjectStore(ctx, request); err != nil {
		return nil, err
	}
	if request.GroupSize != nil {
		if err := s.Provisioner.SetGroupSize(ctx, int(request.GetGroupSize())); err != nil {
			return nil, err
		}
	}
	if networks, err := addresspool.ParseNetworks(request.PrivateNetworks); err == nil {
		if err := catalog.PrivateNetworks.SetValue(ctx, s.Catalog, networks); err != nil {
			return nil, err
		}
	}
	if request.PauseRebalancing != nil {
		if err := s.Provisioner.SetRebalancingPause(ctx, request.GetPauseRebalancing()); err != nil {
			return nil, err
		}
	}
	if request.RequirePreconditions != nil {
		if err := preconditionRequirement.SetValue(ctx, s.Catalog, request.GetRequirePreconditions()); err != nil {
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
