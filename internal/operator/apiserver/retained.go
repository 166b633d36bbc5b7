package apiserver

import (
	"context"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
)

// ListRetainedObjects implements the API call of the same name.
func (s *Server) ListRetainedObjects(ctx context.Context, _ *evacv1.ListRetainedObjectsRequest) (*evacv1.ListRetainedObjectsResponse, error) {
	listing, err := s.Backups.ListRetainedObjects(ctx)
	response := &evacv1.ListRetainedObjectsResponse{}
	for _, retained := range listing {
		response.Retained = append(response.Retained, &evacv1.RetainedObjects{
			VmId: retained.VM.String(), Name: retained.Name, Reason: evacv1.RetentionReason(retained.Reason),
			StoredBytes: retained.StoredBytes, EndTime: convertOptionalTime(retained.EndTime),
		})
	}
	return response, err
}

// DeleteRetainedObjects implements the API call of the same name.
func (s *Server) DeleteRetainedObjects(ctx context.Context, request *evacv1.DeleteRetainedObjectsRequest) (*evacv1.DeleteRetainedObjectsResponse, error) {
	vm, err := ids.Parse[ids.VMID](request.VmId)
	if err != nil {
		return nil, newError(connect.CodeInvalidArgument, "vm_id: %w", err)
	} else if !request.AcceptDataLoss {
		return nil, newError(connect.CodeFailedPrecondition, "the objects of VM %v may be the only copy of their data, so their deletion needs accept_data_loss", vm)
	}
	return &evacv1.DeleteRetainedObjectsResponse{}, s.Backups.DeleteRetainedObjects(ctx, vm)
}
