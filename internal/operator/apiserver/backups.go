package apiserver

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/backup"
	"evac/internal/disk/vmhead"
)

func parseSource(access *evacv1.ObjectStoreAccess) (backup.Source, error) {
	secrets, err := convertAccess(access)
	return backup.Source{URL: access.GetUrl(), Secrets: secrets}, err
}

// ListBackups implements the API call of the same name.
func (s *Server) ListBackups(ctx context.Context, request *evacv1.ListBackupsRequest) (*evacv1.ListBackupsResponse, error) {
	source, err := parseSource(request.Source)
	if err != nil {
		return nil, err
	}
	listing, err := s.Backups.ListBackups(ctx, source)
	response := &evacv1.ListBackupsResponse{Images: convertImages(listing.Images), VmErrors: map[string]string{}}
	if listing.ImagesError != nil {
		response.ImagesError = listing.ImagesError.Error()
	}
	for vm, err := range listing.DocumentErrors {
		response.VmErrors[vm.String()] = err.Error()
	}
	response.Vms, response.CopiedVms = convertDocuments(listing.Documents), convertDocuments(listing.CopiedDocuments)
	response.EarlierVms, response.DeletedVms = convertDocuments(listing.EarlierDocuments), convertDocuments(listing.DeletedDocuments)
	return response, err
}

func convertDocuments(documents []vmhead.Document) (vms []*evacv1.VM) {
	for _, document := range documents {
		vm := &evacv1.VM{Id: document.ID.String(), Spec: convertSpec(document.Spec), State: evacv1.VMState_VM_STATE_STOPPED}
		if document.Address.IsValid() {
			vm.Address = document.Address.String()
		}
		if document.ShouldRun() {
			vm.State = evacv1.VMState_VM_STATE_RUNNING
		}
		vms = append(vms, vm)
	}
	return vms
}

// RestoreBackup implements the API call of the same name.
func (s *Server) RestoreBackup(ctx context.Context, request *evacv1.RestoreBackupRequest) (*evacv1.RestoreBackupResponse, error) {
	source, err := parseSource(request.Source)
	vm, vmErr := parseOptionalID[ids.VMID]("source_vm_id", request.SourceVmId)
	imageID, imageErr := parseOptionalID[vmrecord.ImageID]("source_image_id", request.SourceImageId)
	switch err := errors.Join(err, vmErr, imageErr); {
	case err != nil:
		return nil, err
	case (vm == 0) == (imageID == 0):
		return nil, newError(connect.CodeInvalidArgument, "expected exactly one of source_vm_id and source_image_id")
	case imageID != 0:
		isRestored, err := s.Backups.RestoreImage(ctx, source, imageID)
		return &evacv1.RestoreBackupResponse{Restored: isRestored}, err
	}
	result, err := s.Backups.RestoreVM(ctx, source, vm, request.NewName, request.Stopped)
	if err != nil {
		return nil, err
	}
	response := &evacv1.RestoreBackupResponse{Vm: s.convertAndPublish(ctx, result.Entry), Restored: result.IsRestored}
	if timestamp := convertOptionalTime(result.CheckpointTime.Time); result.CheckpointTime.IsUploadTime {
		response.UploadTime = timestamp
	} else {
		response.CheckpointTime = timestamp
	}
	return response, nil
}
