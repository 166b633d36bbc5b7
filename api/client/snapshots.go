package client

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
)

// CreateSnapshot is the API call with its preconditions filled in.
func (c *Client) CreateSnapshot(ctx context.Context, request *evacv1.CreateSnapshotRequest) (*evacv1.CreateSnapshotResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.CreateSnapshot)
}

// FindSnapshot returns a snapshot and the ID of its VM.
func (c *Client) FindSnapshot(ctx context.Context, vmName, name string) (snapshot *evacv1.Snapshot, vmID string, err error) {
	response, err := c.ListSnapshots(ctx, &evacv1.ListSnapshotsRequest{Name: vmName})
	for _, snapshot := range response.GetSnapshots() {
		if snapshot.Name == name {
			return snapshot, response.VmId, nil
		}
	}
	return nil, "", cmp.Or[error](err, connect.NewError(connect.CodeNotFound, fmt.Errorf("VM %s has no snapshot %.80q", vmName, name)))
}

func (c *Client) fillSnapshotVersion(ctx context.Context, vmName, name string, version *uint64, vmID *string) error {
	if *version != 0 {
		return nil
	}
	snapshot, foundID, err := c.FindSnapshot(ctx, vmName, name)
	*version, *vmID = snapshot.GetVersion(), cmp.Or(*vmID, foundID)
	return err
}

// RestoreSnapshot is the API call with its preconditions filled in.
func (c *Client) RestoreSnapshot(ctx context.Context, request *evacv1.RestoreSnapshotRequest) (*evacv1.RestoreSnapshotResponse, error) {
	request = proto.CloneOf(request)
	if err := c.fillSnapshotVersion(ctx, request.Name, request.Snapshot, &request.Version, &request.VmId); err != nil {
		return nil, err
	}
	return sendChange(ctx, c, request, c.EvacServiceClient.RestoreSnapshot)
}

// DeleteSnapshot is the API call with its preconditions filled in.
func (c *Client) DeleteSnapshot(ctx context.Context, request *evacv1.DeleteSnapshotRequest) (*evacv1.DeleteSnapshotResponse, error) {
	request = proto.CloneOf(request)
	if err := c.fillSnapshotVersion(ctx, request.Name, request.Snapshot, &request.Version, &request.VmId); err != nil {
		return nil, err
	}
	return sendChange(ctx, c, request, c.EvacServiceClient.DeleteSnapshot)
}

// FindImage returns the image that has name, complete or not.
func (c *Client) FindImage(ctx context.Context, name string) (*evacv1.Image, error) {
	response, err := c.ListImages(ctx, &evacv1.ListImagesRequest{})
	for _, image := range response.GetImages() {
		if image.Name == name {
			return image, nil
		}
	}
	return nil, cmp.Or[error](err, connect.NewError(connect.CodeNotFound, fmt.Errorf("image %.80q: no such image", name)))
}

// DeleteImage is the API call with its preconditions filled in.
func (c *Client) DeleteImage(ctx context.Context, request *evacv1.DeleteImageRequest) (*evacv1.DeleteImageResponse, error) {
	if request.ImageId == "" {
		image, err := c.FindImage(ctx, request.Name)
		if err != nil {
			return nil, err
		}
		request = &evacv1.DeleteImageRequest{Name: request.Name, ImageId: image.Id}
	}
	return c.EvacServiceClient.DeleteImage(ctx, request)
}
