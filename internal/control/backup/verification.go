package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

// This file reads the objects of each new snapshot, most of which it shares with earlier checkpoints. The result is in
// the head of its disk. A damaged object makes a full replica upload the disk again. That repairs the snapshot if the
// disk has not been written since, and otherwise only the later ones.

const (
	// scrubPassTime is the time in which the scrub reads every object.
	scrubPassTime = scrubStepCount * scrubStepPeriod
	// scheduledReadBytesPerSecond bounds the mean rate at which the snapshots of one schedule read an object again.
	scheduledReadBytesPerSecond = 1 << 20
	// verificationLoadTimeout bounds the delay of a list of snapshots by the store.
	verificationLoadTimeout = 2 * time.Second
)

// verificationState belongs to the goroutine that scrubs the snapshots of one VM.
type verificationState struct {
	result taskResult
	// snapshots is keyed by Snapshot.getKey.
	snapshots map[string]*snapshotVerification
}

// snapshotVerification is the state of one snapshot.
type snapshotVerification struct {
	stored vmhead.Verification
	// discoveryTime is when this leader first saw the snapshot.
	discoveryTime time.Time
	// err is the result of the last attempt, which is repeated after retryTime.
	err       error
	retryTime time.Time
}

// getKey differs between two snapshots of one disk that have had the same name, also if they have the same content.
func (s Snapshot) getKey() string {
	return fmt.Sprintf("%s/%d/%d", s.Name, s.Version, s.CreateTime.UnixMicro())
}

// getOldestValidRead returns the time from which a read of an object verifies it for snapshot. A frequent schedule would
// otherwise download a large disk without a pause.
func getOldestValidRead(snapshot Snapshot, discoveryTime time.Time) time.Time {
	if strings.HasPrefix(snapshot.Name, ScheduledPrefix) {
		return discoveryTime.Add(-min(time.Duration(snapshot.StoredBytes/scheduledReadBytesPerSecond)*time.Second, scrubPassTime))
	}
	return discoveryTime
}

// classifyVerification takes the errors of the last two attempts. An interrupted read may be an outage, and counts as
// damage only if it lasts. Any other failure leaves stored as it is.
func classifyVerification(stored vmhead.Verification, previousErr, err error) vmhead.Verification {
	switch {
	case err == nil:
		return vmhead.Verified
	case objectstore.IsObjectLost(err), objectstore.MayObjectBeLost(err) && objectstore.MayObjectBeLost(previousErr):
		return vmhead.Damaged
	}
	return stored
}

// LoadVerifications sets that field of snapshots. They stay unverified if the store does not answer.
func (s *Service) LoadVerifications(ctx context.Context, snapshots []Snapshot) {
	ctx, cancel := context.WithTimeout(objectstore.WithoutRetries(ctx), verificationLoadTimeout)
	defer cancel()
	_ = s.loadVerifications(ctx, snapshots)
}

func (s *Service) loadVerifications(ctx context.Context, snapshots []Snapshot) error {
	var disks []ids.VMID
	for _, snapshot := range snapshots {
		disks = append(disks, snapshot.Disk)
	}
	store := s.Objects.GetStore()
	if store == nil || len(disks) == 0 {
		return nil
	}
	heads, err := vmhead.LoadHeads(ctx, store, slices.Compact(disks)...)
	for index, snapshot := range snapshots {
		snapshots[index].Verification = heads[snapshot.Disk].Verifications[snapshot.getKey()]
	}
	return err
}

// trackSnapshots makes the keys of v.snapshots those of snapshots.
func (s *Service) trackSnapshots(ctx context.Context, v *verificationState, snapshots []Snapshot) error {
	added := slices.DeleteFunc(slices.Clone(snapshots), func(snapshot Snapshot) bool { return v.snapshots[snapshot.getKey()] != nil })
	if err := s.loadVerifications(ctx, added); err != nil {
		return err
	}
	tracked := map[string]*snapshotVerification{}
	for _, snapshot := range snapshots {
		tracked[snapshot.getKey()] = v.snapshots[snapshot.getKey()]
	}
	for _, snapshot := range added {
		tracked[snapshot.getKey()] = &snapshotVerification{stored: snapshot.Verification, discoveryTime: time.Now()}
	}
	v.snapshots = tracked
	return nil
}

// verifySnapshots reads those that are not verified or have failed a scrub. It begins with the oldest, so that a
// schedule that outruns it does not keep all of them unverified.
func (s *Service) verifySnapshots(ctx context.Context, record vmrecord.Record, state *leaderState, snapshots []Snapshot) error {
	v := &state.verification
	if err := s.trackSnapshots(ctx, v, snapshots); err != nil {
		return err
	}
	var failure error
	for _, snapshot := range snapshots {
		tracked := v.snapshots[snapshot.getKey()]
		isSuspect := tracked.stored != vmhead.Verified || tracked.err != nil || state.scrub.failedNames[snapshot.Manifest]
		if isSuspect && !time.Now().Before(tracked.retryTime) {
			err := s.verifySnapshot(ctx, &state.scrub, snapshot, tracked, snapshots)
			if ctx.Err() != nil {
				return ctx.Err() // The next call continues.
			}
			tracked.err, tracked.retryTime = err, time.Now().Add(scrubRetryDelay)
		}
		if tracked.err != nil {
			failure = fmt.Errorf("snapshot %s of VM %s cannot be read: %w", snapshot.Name, record.Spec.Name, tracked.err)
		}
	}
	_ = v.result.recordResult(failure)
	return nil
}

// verifySnapshot returns nil once snapshot is stored as verified, or has been replaced by a repaired one.
func (s *Service) verifySnapshot(ctx context.Context, scrub *scrubState, snapshot Snapshot, tracked *snapshotVerification, snapshots []Snapshot) error {
	oldestValidRead := getOldestValidRead(snapshot, tracked.discoveryTime)
	isDue := func(name string) bool { return scrub.readTimes[name].Before(oldestValidRead) }
	damagedName, err := s.readObjects(ctx, scrub, snapshot.Manifest, isDue)
	if objectstore.IsObjectLost(err) && tracked.stored != vmhead.Damaged { // One wrong reply is no reason to upload a disk.
		damagedName, err = s.readObjects(ctx, scrub, snapshot.Manifest, isDue)
	}
	result := classifyVerification(tracked.stored, tracked.err, err)
	if result != tracked.stored {
		if err := s.storeVerification(ctx, snapshot, result, func() ([]Snapshot, error) { return snapshots, nil }); err != nil {
			return err
		}
		tracked.stored = result
	}
	if result == vmhead.Damaged && damagedName != "" && !snapshot.IsInherited && s.repairSnapshot(ctx, snapshot, damagedName) == nil {
		return nil
	}
	return err
}

// storeVerification also removes the results that are missing from listSnapshots, which it calls after it has read them.
func (s *Service) storeVerification(ctx context.Context, snapshot Snapshot, result vmhead.Verification, listSnapshots func() ([]Snapshot, error)) error {
	_, err := vmhead.Update(ctx, s.Objects.GetStore(), snapshot.Disk, func(head *vmhead.Head) error {
		snapshots, err := listSnapshots()
		if err != nil {
			return err
		}
		results := map[string]vmhead.Verification{}
		for _, existing := range snapshots {
			results[existing.getKey()] = head.Verifications[existing.getKey()]
		}
		results[snapshot.getKey()] = result
		maps.DeleteFunc(results, func(_ string, result vmhead.Verification) bool { return result == vmhead.Unverified })
		head.Verifications = results
		return nil
	})
	return err
}

// repairSnapshot moves the pin of snapshot to a checkpoint without the object damagedName, if that has the same content.
func (s *Service) repairSnapshot(ctx context.Context, snapshot Snapshot, damagedName string) error {
	latest, err := s.replaceDamagedObject(ctx, snapshot.Disk, damagedName)
	if err != nil {
		return err
	} else if latest.Stamp != snapshot.Stamp {
		return errors.New("the disk has been written since the snapshot")
	}
	return s.changePins(ctx, snapshot, diskrecord.MovePinToLatest(snapshot.getPinID(), snapshot.Version))
}

// replaceDamagedObject has the disk of vm uploaded again if its latest checkpoint needs the object damagedName. It returns
// the checkpoint that is then the latest.
func (s *Service) replaceDamagedObject(ctx context.Context, vm ids.VMID, damagedName string) (diskrecord.Checkpoint, error) {
	disks := s.Provisioner.Disks
	disk, err := diskrecord.Type.Read(ctx, s.Provisioner.Groups, vm)
	latest := disk.Checkpoints.Latest
	if err != nil {
		return latest, err
	} else if len(disk.ListFullHosts()) == 0 {
		return latest, errors.New("the disk has no full replica")
	}
	manifest, err := checkpoint.LoadManifest(ctx, s.Objects.GetStore(), latest.Manifest, copyPriority)
	if damagedName != latest.Manifest && (err != nil || !slices.Contains(manifest.ListObjectNames(), damagedName)) {
		return latest, err
	}
	// A later history deletes objects that an old data directory still lists.
	if err := disks.ValidateHistory(ctx, vm); err != nil {
		return latest, err
	}
	_, err = diskrecord.Type.Propose(ctx, s.Provisioner.Groups, vm, diskrecord.RequestRewrite(latest.Version))
	if errors.Is(err, diskrecord.ErrStaleCheckpoint) { // A checkpoint was committed since the read.
		return s.replaceDamagedObject(ctx, vm, damagedName)
	} else if err != nil {
		return latest, err
	}
	return disks.UploadCheckpoint(ctx, vm)
}
