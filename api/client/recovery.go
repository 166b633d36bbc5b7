package client

import (
	"context"

	evacv1 "evac/api/evac/v1"
)

// DeleteForkedCopy is the API call with its preconditions filled in.
func (c *Client) DeleteForkedCopy(ctx context.Context, request *evacv1.DeleteForkedCopyRequest) (*evacv1.DeleteForkedCopyResponse, error) {
	return sendChange(ctx, c, request, c.EvacServiceClient.DeleteForkedCopy)
}
