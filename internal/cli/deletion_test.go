package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
)

func TestOnlyTheFlagGivesConsentToDeleteALostDisk(t *testing.T) {
	service := startFleetService(t, evacv1.VMState_VM_STATE_DISK_LOST)
	runCommand(t, 0, "vm", "delete", "db", "--yes")
	runCommand(t, 0, "vm", "delete", "db", "--accept-data-loss")
	service.requireChanges(t, &evacv1.DeleteVMRequest{Name: "db", VmId: "a1", Revision: 7}, &evacv1.DeleteVMRequest{Name: "db", VmId: "a1", Revision: 7, AcceptDataLoss: true})
	runCommand(t, exitConflict, "cluster", "retained", "delete", "a1")
}

func TestDeletionSaysWhatTheBucketStillHas(t *testing.T) {
	for expected, outcome := range map[string]*evacv1.DeletionOutcome{
		"can bring it back until the store works again: timeout":               {ObjectStoreError: "timeout"},
		"until 2030-01-02T00:00:00Z; to get the last one back, give the ID a1": {RetentionEndTime: timestamppb.New(time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC))},
		"": nil,
	} {
		if note := describeDeletion(newSingleVMService().vm, outcome); !strings.Contains(note, expected) || (note == "") != (outcome == nil) {
			t.Errorf("the note for %v is %q, expected %q", outcome, note, expected)
		}
	}
}
