package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/disk/vmhead"
	"evac/internal/network/linksched"
)

const (
	// storeTimeout bounds the read of the head of one VM, and checkpointsTimeout the reads of its checkpoints that follow.
	storeTimeout       = 15 * time.Second
	checkpointsTimeout = 45 * time.Second
	// maxCheckpointCount bounds the checkpoints that are offered to the operator.
	maxCheckpointCount = 4
)

var storePriority = objectstore.FixedPriority(linksched.ClassUrgentRepair)

func (r *run) collectBucket(ctx context.Context, e *Evidence) BucketEvidence {
	if r.Objects.GetStore() == nil && !e.Disk.HasObjectStore {
		return BucketEvidence{}
	}
	if err := r.storeTimeout.Load(); err != nil {
		return BucketEvidence{Failure: (*err).Error()}
	}
	ctx = objectstore.WithoutStallRetries(ctx)
	store, head, err := r.readHead(ctx, e.Record.ID)
	if err != nil {
		return BucketEvidence{Failure: err.Error()}
	}
	bucket := BucketEvidence{IsDeleted: head.IsDeletionCommitted(), IsDiscarded: head.IsDeleted(), IsHeadDamaged: head.Damage != nil, SnapshotPins: head.SnapshotPins}
	if head.Damage != nil {
		bucket.Damage = fmt.Sprintf("the VM's spec (%v)", head.Damage)
	} else if head.HasDocument() {
		bucket.Settings = convertDocument(e.Record, head.Document)
	}
	if isDiskIntact(e) && len(r.request.Sources) == 0 {
		return bucket
	}
	if err := collectCheckpoints(ctx, store, e, &bucket); err != nil {
		return BucketEvidence{Failure: err.Error()}
	}
	isLater := len(bucket.Checkpoints) == 0 || head.Checkpoint.Version > bucket.Checkpoints[0].Checkpoint.Version
	if isLater && strings.HasPrefix(head.Checkpoint.Manifest, checkpoint.GetDiskPrefix(e.Record.ID)) {
		bucket.Acknowledged = replicastore.GetLaterStamp(bucket.Acknowledged, head.Checkpoint.Stamp)
	}
	return bucket
}

func (r *run) readHead(ctx context.Context, vm ids.VMID) (store *objectstore.Store, head vmhead.Head, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	defer func() {
		if err != nil && ctx.Err() != nil {
			r.storeTimeout.Store(&err)
		}
	}()
	if r.Objects.GetStore() == nil { // Only another agent knows the setting, which a rebuilt catalog gets from it.
		<-r.catalogDone
	}
	if store, err = r.Objects.RequireStore(ctx); err != nil {
		return nil, head, err
	}
	head, err = vmhead.Load(ctx, store, vm)
	return store, head, err
}

func collectCheckpoints(ctx context.Context, store *objectstore.Store, e *Evidence, bucket *BucketEvidence) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointsTimeout)
	defer cancel()
	names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(e.Record.ID))
	if err != nil {
		return err
	} else if len(names) > 0 {
		bucket.LastVersion = checkpoint.GetVersion(names[len(names)-1])
	}
	manifestNames := checkpoint.ListManifests(names)
	bucket.MissingPins = listMissingPins(e.Record.ID, e.Disk.Checkpoints.Pins, manifestNames)
	bucket.LostSnapshotPins = listMissingPins(e.Record.ID, bucket.SnapshotPins, manifestNames)
	bucket.SnapshotPins = slices.DeleteFunc(bucket.SnapshotPins, func(pin diskrecord.Pin) bool { return slices.Contains(bucket.LostSnapshotPins, pin.ID) })
	for batch := range slices.Chunk(manifestNames, maxCheckpointCount) {
		reports, err := readCheckpoints(ctx, store, batch)
		if err != nil {
			return err
		}
		// The disk's record knows the stamp of its latest checkpoint, so only another one can hide later data.
		if recorded := e.Disk.Checkpoints.Latest; batch[0] == manifestNames[0] && !reports[0].IsCheckpoint() {
			if batch[0] == recorded.Manifest {
				bucket.Acknowledged = recorded.Stamp
			} else {
				bucket.Damage = "the latest checkpoint " + batch[0]
			}
		}
		for _, report := range reports {
			if report.IsWritten() {
				bucket.Checkpoints = append(bucket.Checkpoints, report)
			} else if report.Last == diskrecord.OriginStamp {
				bucket.Origins = append(bucket.Origins, report)
			}
		}
		if len(bucket.Checkpoints) >= maxCheckpointCount {
			bucket.Checkpoints = bucket.Checkpoints[:maxCheckpointCount]
			break
		}
	}
	return nil
}

// convertDocument returns the settings of document. Its IsImporting lasts until a checkpoint has the import, so it proves no
// unfinished one. The disk's copies do that.
func convertDocument(record vmrecord.Record, document vmhead.Document) vmrecord.Settings {
	settings := record.GetSettings()
	settings.Revision, settings.Spec, settings.Intent = document.ChangeCount, document.Spec, vmrecord.IntentStopped
	if document.ShouldRun() && !document.MayMixRolloutVersions() {
		settings.Intent = vmrecord.IntentRunning
	}
	if document.ImportID != settings.ImportID {
		settings.ImportID, settings.ImportSource = document.ImportID, ""
	}
	if document.ImportID != 0 && (document.IsRunning || !document.IsImporting) {
		settings.ImportState = vmrecord.ImportComplete
	}
	return settings
}

// listMissingPins omits a pin of the image or the disk from which the disk was cloned.
func listMissingPins(disk ids.VMID, pins []diskrecord.Pin, manifestNames []string) (missing []string) {
	for _, pin := range pins {
		name := pin.Checkpoint.Manifest
		if strings.HasPrefix(name, checkpoint.GetDiskPrefix(disk)) && !slices.Contains(manifestNames, name) {
			missing = append(missing, pin.ID)
		}
	}
	return missing
}

// readCheckpoints returns one report for each of manifestNames, which is zero if the manifest is lost.
func readCheckpoints(ctx context.Context, store *objectstore.Store, manifestNames []string) ([]diskcopy.Report, error) {
	reports := make([]diskcopy.Report, len(manifestNames))
	var reads errgroup.Group
	for index, name := range manifestNames {
		reads.Go(func() error {
			reader, err := checkpoint.Open(ctx, store, name, storePriority)
			if err == nil {
				err = reader.Verify(ctx)
				reports[index] = describeCheckpoint(name, reader.Manifest)
				reports[index].IsUnreadable = err != nil
			}
			if objectstore.IsObjectLost(err) {
				return nil
			}
			return err
		})
	}
	return reports, reads.Wait()
}

func describeCheckpoint(name string, manifest checkpoint.Manifest) diskcopy.Report {
	report := diskcopy.DescribeCheckpoint(manifest.Describe(name), manifest.Lineage)
	report.SizeBytes, report.IsImporting, report.Checkpoint.Time = manifest.SizeBytes, manifest.IsImporting, manifest.Time
	if manifest.HasCorruptBlocks() {
		report.Defect = "has corrupt blocks"
	} else if !manifest.IsSelfDescribing() {
		report.Defect = "is of format version 2, which does not show whether it has only a part of an import"
	}
	return report
}
