package manifest

import (
	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/rollout"
)

// ListOutdatedImageVMs returns those of desired that exist with the name of their image, but got their disks from an
// earlier image of that name. It omits the VMs whose disks have no known origin, and those that changes gives new disks.
func ListOutdatedImageVMs(desired []VM, existing []*evacv1.VM, changes []Change, images []*evacv1.Image) (outdated []VM) {
	imageIDs, existingVMs := map[string]string{}, map[string]*evacv1.VM{}
	for _, image := range images {
		if image.Complete {
			imageIDs[image.Name] = image.Id
		}
	}
	for _, vm := range existing {
		if vm.ImageId != "" && !rollout.IsActive(vm.Rollout) {
			existingVMs[vm.Spec.Name] = vm
		}
	}
	for _, change := range changes {
		if change.CreatesVM() {
			delete(existingVMs, change.Spec.Name)
		}
	}
	for _, vm := range desired {
		current, imageID := existingVMs[vm.Spec.Name], imageIDs[vm.Spec.Image]
		if current != nil && current.Spec.Image == vm.Spec.Image && imageID != "" && imageID != current.ImageId {
			outdated = append(outdated, vm)
		}
	}
	return outdated
}
