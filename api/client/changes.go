package client

import (
	"context"
	"regexp"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
)

// ReplaceVM is the API call with its preconditions filled in.
func (c *Client) ReplaceVM(ctx context.Context, request *evacv1.ReplaceVMRequest) (*evacv1.ReplaceVMResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.ReplaceVM)
}

// DeleteVM is the API call with its preconditions filled in.
func (c *Client) DeleteVM(ctx context.Context, request *evacv1.DeleteVMRequest) (*evacv1.DeleteVMResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.DeleteVM)
}

// StartVM is the API call with its preconditions filled in.
func (c *Client) StartVM(ctx context.Context, request *evacv1.StartVMRequest) (*evacv1.StartVMResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.StartVM)
}

// StopVM is the API call with its preconditions filled in.
func (c *Client) StopVM(ctx context.Context, request *evacv1.StopVMRequest) (*evacv1.StopVMResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.StopVM)
}

// RestartVM is the API call with its preconditions filled in.
func (c *Client) RestartVM(ctx context.Context, request *evacv1.RestartVMRequest) (*evacv1.RestartVMResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.RestartVM)
}

// DrainVM is the API call with its preconditions filled in.
func (c *Client) DrainVM(ctx context.Context, request *evacv1.DrainVMRequest) (*evacv1.DrainVMResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.DrainVM)
}

// BeginRollout is the API call with its preconditions filled in.
func (c *Client) BeginRollout(ctx context.Context, request *evacv1.BeginRolloutRequest) (*evacv1.BeginRolloutResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.BeginRollout)
}

// SetPendingUpdate is the API call with its preconditions filled in.
func (c *Client) SetPendingUpdate(ctx context.Context, request *evacv1.SetPendingUpdateRequest) (*evacv1.SetPendingUpdateResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.SetPendingUpdate)
}

// UndoRollout is the API call with its preconditions filled in.
func (c *Client) UndoRollout(ctx context.Context, request *evacv1.UndoRolloutRequest) (*evacv1.UndoRolloutResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.UndoRollout)
}

// MigrateVM is the API call with its preconditions filled in.
func (c *Client) MigrateVM(ctx context.Context, request *evacv1.MigrateVMRequest) (*evacv1.MigrateVMResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.MigrateVM)
}

// CancelMigration is the API call with its preconditions filled in.
func (c *Client) CancelMigration(ctx context.Context, request *evacv1.CancelMigrationRequest) (*evacv1.CancelMigrationResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.CancelMigration)
}

// WriteConsole is the API call with its preconditions filled in.
func (c *Client) WriteConsole(ctx context.Context, request *evacv1.WriteConsoleRequest) (*evacv1.WriteConsoleResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.WriteConsole)
}

var vmIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// RecoverGroups is the API call with its preconditions filled in. If no VM has the name request.Vm, it may be an ID.
func (c *Client) RecoverGroups(ctx context.Context, request *evacv1.RecoverGroupsRequest) (*evacv1.RecoverGroupsResponse, error) {
	response, err := sendChange(ctx, c, request, c.EvacServiceClient.RecoverGroups)
	if connect.CodeOf(err) != connect.CodeNotFound || request.VmId != "" || !vmIDPattern.MatchString(request.Vm) {
		return response, err
	}
	request = proto.CloneOf(request)
	request.VmId = request.Vm
	return c.EvacServiceClient.RecoverGroups(ctx, request)
}

// RevokeHost is the API call with its preconditions filled in.
func (c *Client) RevokeHost(ctx context.Context, request *evacv1.RevokeHostRequest) (*evacv1.RevokeHostResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.RevokeHost)
}

// DrainHost is the API call with its preconditions filled in.
func (c *Client) DrainHost(ctx context.Context, request *evacv1.DrainHostRequest) (*evacv1.DrainHostResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.DrainHost)
}

// CordonHost is the API call with its preconditions filled in.
func (c *Client) CordonHost(ctx context.Context, request *evacv1.CordonHostRequest) (*evacv1.CordonHostResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.CordonHost)
}

// UpdateSettings is the API call with its preconditions filled in.
func (c *Client) UpdateSettings(ctx context.Context, request *evacv1.UpdateSettingsRequest) (*evacv1.UpdateSettingsResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.UpdateSettings)
}
