package simulation

import (
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore/objectstoretest"
)

func TestRepeatedClusterRestoreKeepsTheOperatorsSettings(t *testing.T) {
	for name, isSourceUpdated := range map[string]bool{"unchanged source": false, "updated source": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var source *objectstoretest.Bucket
			final := runBackupCluster(t, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				source = b.bucket.CloneObjects()
				if isSourceUpdated {
					b.RequireNoError(getAPIHost(b.Cluster).IncrementLabel(readSubjectVM(b.Cluster, b.api)))
					time.Sleep(publicationTime)
				}
			})
			runBackupCluster(t, source, func(b *backupCluster) {
				b.RequireNoError(getError(b.restoreBackup()))
				updateVMSpec(b.Cluster, subjectVM, func(spec *evacv1.VMSpec) { spec.Labels = map[string]string{"owner": "operator"} })
				<-replayWrites(source, []*objectstoretest.Bucket{final})
				time.Sleep(time.Minute)
				for range 2 {
					if _, err := b.restoreBackup(); !isSourceUpdated {
						b.RequireNoError(err)
					} else if err == nil || !strings.Contains(err.Error(), "another spec") {
						b.t.Errorf("the repetition returned %v, expected that the bucket has another spec", err)
					}
					if labels := readSubjectVM(b.Cluster, b.api).Spec.Labels; len(labels) != 1 || labels["owner"] != "operator" {
						b.t.Fatalf("the VM has the labels %v, expected those of the operator", labels)
					}
				}
			})
		})
	}
}
