package cli

import (
	"context"
	"fmt"
	"slices"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cli/manifest"
)

// validateImageContents refuses an entry with the key update whose VMs have an earlier image under its name, because that
// key makes the disks follow the image. Elsewhere an image only initializes a disk, which must stay, so it warns.
func (s *session) validateImageContents(ctx context.Context, desired []manifest.VM, existing []*evacv1.VM, changes []manifest.Change) error {
	if !slices.ContainsFunc(existing, func(vm *evacv1.VM) bool { return vm.ImageId != "" }) {
		return nil
	}
	listing, err := s.ListImages(ctx, &evacv1.ListImagesRequest{})
	if err != nil {
		return err
	}
	for _, vm := range manifest.ListOutdatedImageVMs(desired, existing, changes, listing.Images) {
		difference := fmt.Sprintf("VM %s has the content of an earlier image named %s, not that of the current one", vm.Spec.Name, vm.Spec.Image)
		if vm.Group.HasPolicy() {
			return newExitError(exitConflict, "nothing was changed, because %s; to roll the current one out, import it under a new name and put that in the manifest", difference)
		}
		printLine(s.messages, "Warning: %s", difference)
	}
	return nil
}
