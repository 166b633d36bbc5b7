package recovery

import (
	"context"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
	"evac/internal/network/linksched"
)

const (
	// storeTimeout bounds the reads of the object store for one VM.
	storeTimeout = 15 * time.Second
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
	ctx, cancel := context.WithTimeout(objectstore.WithoutStallRetries(ctx), storeTimeout)
	defer cancel()
	bucket, err := r.readBucket(ctx, e)
	if err == nil {
		return bucket
	}
	if ctx.Err() != nil {
		r.storeTimeout.Store(&err)
	}
	return BucketEvidence{Failure: err.Error()}
}

func (r *run) readBucket(ctx context.Context, e *Evidence) (bucket BucketEvidence, err error) {
	if r.Objects.GetStore() == nil { // Only another agent knows the setting, which a rebuilt catalog gets from it.
		<-r.catalogDone
	}
	store, err := r.Objects.RequireStore(ctx)
	if err != nil {
		return bucket, err
	}
	heads, err := vmhead.LoadHeads(ctx, store, e.Record.ID)
	if err != nil {
		return bucket, err
	}
	head := heads[e.Record.ID]
	if bucket.IsDeleted = head.IsDeleted(); head.HasDocument() {
		bucket.Settings = convertDocument(e.Record, head.Document)
	}
	if isDiskIntact(e) && len(r.request.Sources) == 0 {
		return bucket, nil
	}
	names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(e.Record.ID))
	if err != nil || len(names) == 0 {
		bucket.MissingPins = listMissingPins(e.Record.ID, e.Disk.Checkpoints.Pins, nil)
		return bucket, err
	}
	manifestNames := checkpoint.ListManifests(names)
	bucket.LastVersion = checkpoint.GetVersion(names[len(names)-1])
	bucket.MissingPins = listMissingPins(e.Record.ID, e.Disk.Checkpoints.Pins, manifestNames)
	bucket.Checkpoints, err = readCheckpoints(ctx, store, manifestNames)
	return bucket, err
}

// convertDocument returns the settings of document. Its IsImporting lasts until a checkpoint has the import, so it proves no
// unfinished one. The disk's copies do that.
func convertDocument(record vmrecord.Record, document vmhead.Document) vmrecord.Settings {
	settings := record.GetSettings()
	settings.Revision, settings.Spec, settings.Intent = document.ChangeCount, document.Spec, vmrecord.IntentStopped
	if document.IsRunning {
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

// readCheckpoints passes over a manifest that is lost, because nothing tells which writes it had.
func readCheckpoints(ctx context.Context, store *objectstore.Store, manifestNames []string) (reports []diskcopy.Report, _ error) {
	for _, name := range manifestNames {
		reader, err := checkpoint.Open(ctx, store, name, storePriority)
		if objectstore.IsObjectLost(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		report := describeCheckpoint(name, reader.Manifest)
		if err := reader.Verify(ctx); objectstore.IsObjectLost(err) {
			report.IsUnreadable = true
		} else if err != nil {
			return nil, err
		}
		if report.IsWritten() {
			reports = append(reports, report)
		}
		if len(reports) == maxCheckpointCount {
			break
		}
	}
	return reports, nil
}

func describeCheckpoint(name string, manifest checkpoint.Manifest) diskcopy.Report {
	// Every stored manifest has an acknowledged state of the disk, even if it was never committed.
	report := diskcopy.Report{
		Checkpoint: manifest.Describe(name), Lineage: manifest.Lineage, Last: manifest.Stamp, Acknowledged: manifest.Stamp,
		SizeBytes: manifest.SizeBytes, IsImporting: manifest.IsImporting,
	}
	report.Checkpoint.Time = manifest.Time
	if manifest.HasCorruptBlocks() {
		report.Defect = "has corrupt blocks"
	} else if !manifest.IsSelfDescribing() {
		report.Defect = "is of format version 2, which does not show whether it has only a part of an import"
	}
	return report
}
