package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
)

// This file reads back the snapshots and images. It repairs a manifest, and reports other damage, which
// verification.go repairs if it can. Package replicaserver scrubs the latest checkpoint of each disk.

const (
	// Each step lists all objects, and reads one of scrubStepCount parts of them.
	scrubStepPeriod = time.Hour
	scrubStepCount  = 24
	// scrubRetryDelay follows a step that has found damage or was interrupted.
	scrubRetryDelay = time.Minute
)

// scrubSubject is a snapshot or an image.
type scrubSubject struct{ description, manifestName string }

// scrubState belongs to the goroutine that scrubs one set of subjects.
type scrubState struct {
	result taskResult
	// step is the last one that has begun, and pendingNames has the manifests that have yet to pass it.
	step         int64
	pendingNames map[string]bool
	retryTime    time.Time
	// stepTime is when step began, and failedNames has the manifests whose last scrub has found damage.
	stepTime    time.Time
	failedNames map[string]bool
	// readTimes has the start of the last successful read of each object within scrubPassTime, and isDamaged the
	// objects whose last read or listing has failed for a reason other than an outage.
	readTimes map[string]time.Time
	isDamaged map[string]bool
}

func newScrubState() scrubState {
	return scrubState{failedNames: map[string]bool{}, readTimes: map[string]time.Time{}, isDamaged: map[string]bool{}}
}

// scrubSubjects derives the step from the clock and phase, so that the next leader continues the pass. The first step
// is the one after the first call.
func (s *Service) scrubSubjects(ctx context.Context, state *scrubState, phase uint64, subjects []scrubSubject) error {
	step := time.Now().Add(time.Duration(phase%uint64(scrubStepPeriod))).UnixNano() / int64(scrubStepPeriod)
	if state.step == 0 {
		state.step = step
	}
	if step != state.step {
		state.step, state.retryTime, state.pendingNames = step, time.Time{}, map[string]bool{}
		state.stepTime = time.Now()
		maps.DeleteFunc(state.readTimes, func(_ string, readTime time.Time) bool { return time.Since(readTime) > scrubPassTime })
		for _, subject := range subjects {
			state.pendingNames[subject.manifestName] = true
		}
	}
	subjects = slices.DeleteFunc(subjects, func(subject scrubSubject) bool { return !state.pendingNames[subject.manifestName] })
	if len(subjects) > 0 && time.Now().Before(state.retryTime) {
		return nil
	}
	var errs []error
	for _, subject := range subjects {
		_, err := s.readObjects(ctx, state, subject.manifestName, func(name string) bool {
			return (int64(crc32.ChecksumIEEE([]byte(name)))-step)%scrubStepCount == 0 && state.readTimes[name].Before(state.stepTime)
		})
		if ctx.Err() != nil {
			return ctx.Err() // The next call continues.
		} else if err != nil {
			state.failedNames[subject.manifestName] = objectstore.MayObjectBeLost(err)
			errs = append(errs, fmt.Errorf("%s cannot be read: %w", subject.description, err))
		} else {
			delete(state.pendingNames, subject.manifestName)
			delete(state.failedNames, subject.manifestName)
		}
	}
	if state.retryTime = time.Now().Add(scrubRetryDelay); len(errs) > 1 {
		errs[0] = fmt.Errorf("%w; nor can %d others", errs[0], len(errs)-1)
	}
	_ = state.result.recordResult(cmp.Or(errs...))
	return nil
}

// readObjects checks that the objects of a checkpoint are listed, and reads the damaged ones and those that isDue
// selects. damagedName is the object that has failed, if the store has answered.
func (s *Service) readObjects(ctx context.Context, state *scrubState, manifestName string, isDue func(name string) bool) (damagedName string, _ error) {
	select {
	case s.scrubSlot <- struct{}{}:
		defer func() { <-s.scrubSlot }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	reader, err := checkpoint.Open(ctx, s.Objects.GetStore(), manifestName, copyPriority)
	if err == nil {
		err = reader.RepairManifest(ctx)
	}
	if err != nil {
		return "", err
	}
	for _, name := range reader.Manifest.ListObjectNames() {
		if !state.isDamaged[name] && !isDue(name) {
			continue
		}
		startTime := time.Now()
		if err := reader.VerifyObject(ctx, name); objectstore.MayObjectBeLost(err) {
			state.isDamaged[name] = true
			return name, err
		} else if err != nil {
			return "", err
		}
		state.readTimes[name] = startTime
		delete(state.isDamaged, name)
	}
	err = reader.Verify(ctx)
	if failed, ok := errors.AsType[*checkpoint.ObjectError](err); ok && objectstore.MayObjectBeLost(err) {
		state.isDamaged[failed.Name] = true // A listing can lag, so the read of the next call decides.
	}
	return "", err
}

// maintainSnapshots removes expired holds, verifies new snapshots, deletes expired ones, and scrubs.
func (s *Service) maintainSnapshots(ctx context.Context, record vmrecord.Record, state *leaderState) error {
	disk, _, _ := diskrecord.Type.GetLocal(s.Provisioner.Groups, record.ID)
	err := errors.Join(s.releaseExpiredHolds(ctx, record.ID, disk), s.refreshInheritedSnapshots(ctx, &state.inherited, record.Predecessors))
	snapshots := slices.Concat(state.inherited.snapshots, selectSnapshots(record.ID, disk.Checkpoints))
	var subjects []scrubSubject
	for _, snapshot := range snapshots {
		subjects = append(subjects, scrubSubject{"snapshot " + snapshot.Name + " of VM " + record.Spec.Name, snapshot.Manifest})
	}
	err = errors.Join(err, s.verifySnapshots(ctx, record, state, snapshots))
	s.pruneSnapshots(ctx, record, state, snapshots)
	return errors.Join(err, s.scrubSubjects(ctx, &state.scrub, uint64(record.ID), subjects))
}

// scrubImages does nothing unless this host leads the settings.
func (s *Service) scrubImages(ctx context.Context) {
	var subjects []scrubSubject
	if s.Provisioner.Catalog.IsSettingsLeader() {
		images, _ := s.Provisioner.Images.GetCachedImages()
		for _, usable := range selectUsableImages(images) {
			subjects = append(subjects, scrubSubject{"image " + usable.Name, usable.Manifest})
		}
	}
	_ = s.scrubSubjects(ctx, &s.imageScrub, 0, subjects) // It fails only with ctx.
}
