package cli

import (
	"context"
	"strings"
	"testing"

	evacv1 "evac/api/evac/v1"
)

func (f *statefulService) ListImages(context.Context, *evacv1.ListImagesRequest) (*evacv1.ListImagesResponse, error) {
	return &evacv1.ListImagesResponse{Images: []*evacv1.Image{{Id: "current", Name: "v1", Complete: true}}}, nil
}

func TestApplyReportsAnImageThatWasImportedAgain(t *testing.T) {
	const keys = "driver: process, image: v1"
	for name, test := range map[string]struct {
		keys, imageID  string
		expectedStatus int
		isReported     bool
	}{
		"current image":         {keys + ", update: {}", "current", 0, false},
		"unknown origin":        {keys + ", update: {}", "", 0, false},
		"earlier image":         {keys + ", update: {}", "earlier", exitConflict, true},
		"entry without updates": {keys, "earlier", 0, true},
		"replacement":           {keys + ", zone: b, update: {}", "earlier", 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			startStatefulService(t, "db").vms[0].ImageId = test.imageID
			_, message := runCommand(t, test.expectedStatus, "apply", "--allow-replace", "-f", writeManifest(t, test.keys))
			if strings.Contains(message, "an earlier image named v1") != test.isReported {
				t.Errorf("the messages are %q, expected a report of the image: %t", message, test.isReported)
			}
		})
	}
}
