package apiserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/membership"
	"evac/internal/control/poolcontrol"
	"evac/internal/format/wire"
	"evac/internal/operator/cost"
)

// maxListedLaunchCount bounds HostPool.launches.
const maxListedLaunchCount = 20

// PutHostPool implements the API call of the same name.
func (s *Server) PutHostPool(ctx context.Context, request *evacv1.PutHostPoolRequest) (*evacv1.PutHostPoolResponse, error) {
	spec, err := ParseHostPoolSpec(request.Pool)
	if err != nil {
		return nil, err
	}
	response := &evacv1.PutHostPoolResponse{}
	_, err = catalog.HostPools.Update(ctx, s.Catalog, func(specs hostpool.Set) (hostpool.Set, error) {
		current, findErr := specs.FindSpec(spec.Name)
		switch spec.IsPaused = current.IsPaused; {
		case findErr != nil:
			response.Action = "create"
		case bytes.Equal(wire.Encode(current), wire.Encode(spec)):
			response.Action = "none"
		default:
			response.Action = "update"
		}
		updated, err := specs.PutSpec(spec)
		if request.DryRun && err == nil {
			err = errDryRun
		}
		return updated, err
	})
	if err != nil && !errors.Is(err, errDryRun) {
		return nil, err
	}
	return response, nil
}

// errDryRun ends an update before its commit.
var errDryRun = errors.New("dry run")

func (s *Server) updateHostPool(ctx context.Context, name string, update func(*hostpool.Spec)) error {
	_, err := catalog.HostPools.Update(ctx, s.Catalog, func(specs hostpool.Set) (hostpool.Set, error) {
		spec, err := specs.FindSpec(name)
		if err != nil {
			return specs, err
		}
		update(&spec)
		return specs.PutSpec(spec)
	})
	return err
}

// PauseHostPool implements the API call of the same name.
func (s *Server) PauseHostPool(ctx context.Context, request *evacv1.PauseHostPoolRequest) (*evacv1.PauseHostPoolResponse, error) {
	return &evacv1.PauseHostPoolResponse{}, s.updateHostPool(ctx, request.Name, func(spec *hostpool.Spec) { spec.IsPaused = request.Paused })
}

// DeleteHostPool implements the API call of the same name.
func (s *Server) DeleteHostPool(ctx context.Context, request *evacv1.DeleteHostPoolRequest) (*evacv1.DeleteHostPoolResponse, error) {
	err := s.updateHostPool(ctx, request.Name, func(spec *hostpool.Spec) { spec.IsDeleting, spec.IsPaused = true, false })
	if err != nil {
		return nil, err
	}
	// Without a controller, a pool that has never been able to launch could not be deleted. From now on it cannot launch.
	state, err := s.Catalog.ReadPoolState(ctx)
	if err == nil {
		err = poolcontrol.RemoveDeletedPools(ctx, s.Catalog, state)
	}
	return &evacv1.DeleteHostPoolResponse{}, err
}

// TerminatePoolInstance implements the API call of the same name.
func (s *Server) TerminatePoolInstance(ctx context.Context, request *evacv1.TerminatePoolInstanceRequest) (*evacv1.TerminatePoolInstanceResponse, error) {
	state, err := s.Catalog.ReadPoolState(ctx)
	if err != nil {
		return nil, err
	}
	instance := state.Records.Instances[request.Id]
	if instance.State == hostpool.StateTerminated {
		return &evacv1.TerminatePoolInstanceResponse{}, nil
	}
	if member, isKnown := s.Members.GetMember(instance.Host); isKnown && !instance.State.MayTerminate() && (member.Alive || membership.IsAnswering(ctx, s.Transport, member.ID)) {
		return nil, fmt.Errorf("%w: instance %s runs host %s; evac host drain empties it, and the controller then terminates it", hostpool.ErrConflict, instance.ID, member.Name)
	}
	change := hostpool.Change{Transition: &hostpool.Transition{Instance: request.Id, State: hostpool.StateCondemned}}
	return &evacv1.TerminatePoolInstanceResponse{}, errors.Join(s.Catalog.ChangePools(ctx, hostpool.Lease{}, change))
}

// ListHostPools implements the API call of the same name.
func (s *Server) ListHostPools(ctx context.Context, _ *evacv1.ListHostPoolsRequest) (*evacv1.ListHostPoolsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	overview, err := poolcontrol.ReadOverview(ctx, s.Catalog)
	if err != nil {
		return nil, err
	}
	response := &evacv1.ListHostPoolsResponse{Controller: overview.Controller, ControllerFailure: overview.ControllerFailure}
	for _, spec := range overview.Specs {
		response.Pools = append(response.Pools, convertHostPool(spec, overview.Records, overview.Statuses[spec.Name]))
	}
	return response, nil
}

func convertHostPool(spec hostpool.Spec, records hostpool.Records, status hostpool.Status) *evacv1.HostPool {
	pool := &evacv1.HostPool{
		Spec: ConvertHostPoolSpec(spec), State: "active",
		PlannedHostCount: int32(status.PlannedHostCount), ReadyHostCount: int32(status.ReadyHostCount), Plan: status.Explanation,
	}
	if spec.IsPaused {
		pool.State = "paused"
	} else if spec.IsDeleting {
		pool.State = "deleting"
	}
	if status.Shortage != "" {
		pool.Plan = append(pool.Plan, "Blocked: "+status.Shortage+".")
	}
	instances, launches := records.ListInstances(spec.Name), records.ListLaunches(spec.Name)
	pool.DollarsPerHour, pool.OnDemandDollarsPerHour = cost.PriceInstances(instances, spec.Prices)
	for _, instance := range instances {
		pool.Instances = append(pool.Instances, &evacv1.PoolInstance{
			Id: instance.ID, Host: instance.HostName, State: string(instance.State), InstanceType: instance.Offering.InstanceType, Zone: instance.Offering.Zone,
			Lifecycle: string(instance.Offering.Lifecycle), Address: formatOptionalAddress(instance.Address), LaunchTime: timestamppb.New(instance.LaunchTime),
		})
	}
	for _, launch := range launches[max(0, len(launches)-maxListedLaunchCount):] {
		converted := &evacv1.PoolLaunch{
			Id: launch.ID.String(), Time: timestamppb.New(launch.Time), Reason: string(launch.Reason), Pending: launch.IsPending(),
			Zone: launch.Offerings[0].Zone, Lifecycle: string(launch.Offerings[0].Lifecycle), RequestedCount: int32(launch.Count), LaunchedCount: int32(len(launch.InstanceIDs)),
		}
		for _, failure := range launch.Failures {
			converted.Failures = append(converted.Failures, fmt.Sprintf("%s: %s", failure.Kind, failure.Message))
		}
		pool.Launches = append(pool.Launches, converted)
	}
	return pool
}
