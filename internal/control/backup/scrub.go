package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
)

// This file reads back the snapshots and images. No replica has their blocks, so it can repair only a manifest, and
// reports the rest. Package blockstore scrubs the latest checkpoint of each disk.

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
	// isIntact has the objects that were read in this step, and the damaged ones of any step.
	isIntact map[string]bool
}

// scrubSubjects derives the step from the clock and phase, so that the next leader continues the pass. The first step
// is the one after the first call.
func (s *Service) scrubSubjects(ctx context.Context, state *scrubState, phase uint64, subjects []scrubSubject) error {
	step := time.Now().Add(time.Duration(phase%uint64(scrubStepPeriod))).UnixNano() / int64(scrubStepPeriod)
	if state.step == 0 {
		state.step, state.isIntact = step, map[string]bool{}
	}
	if step != state.step {
		state.step, state.retryTime, state.pendingNames = step, time.Time{}, map[string]bool{}
		maps.DeleteFunc(state.isIntact, func(_ string, isIntact bool) bool { return isIntact })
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
		select {
		case s.scrubSlot <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := s.scrubCheckpoint(ctx, state, subject.manifestName)
		if <-s.scrubSlot; ctx.Err() != nil {
			return ctx.Err() // The next call continues.
		} else if err != nil {
			errs = append(errs, fmt.Errorf("%s cannot be read: %w", subject.description, err))
		} else {
			delete(state.pendingNames, subject.manifestName)
		}
	}
	if state.retryTime = time.Now().Add(scrubRetryDelay); len(errs) > 1 {
		errs[0] = fmt.Errorf("%w; nor can %d others", errs[0], len(errs)-1)
	}
	_ = state.result.recordResult(cmp.Or(errs...))
	return nil
}

func (s *Service) scrubCheckpoint(ctx context.Context, state *scrubState, manifestName string) error {
	reader, err := checkpoint.Open(ctx, s.Objects.GetStore(), manifestName, copyPriority)
	if err == nil {
		err = errors.Join(reader.RepairManifest(ctx), reader.Verify(ctx))
	}
	if err != nil {
		return err
	}
	for _, name := range reader.Manifest.ListObjectNames() {
		if isIntact, wasRead := state.isIntact[name]; !isIntact && (wasRead || (int64(crc32.ChecksumIEEE([]byte(name)))-state.step)%scrubStepCount == 0) {
			err := reader.VerifyObject(ctx, name)
			if err == nil || objectstore.MayObjectBeLost(err) {
				state.isIntact[name] = err == nil
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// maintainSnapshots removes expired holds, and scrubs.
func (s *Service) maintainSnapshots(ctx context.Context, record vmrecord.Record, state *leaderState) error {
	disk, _, _ := diskrecord.Type.GetLocal(s.Provisioner.Groups, record.ID)
	var subjects []scrubSubject
	for _, pin := range disk.Checkpoints.Pins {
		if name, isSnapshot := strings.CutPrefix(pin.ID, pinPrefix); isSnapshot {
			subjects = append(subjects, scrubSubject{"snapshot " + name + " of VM " + record.Spec.Name, pin.Checkpoint.Manifest})
		}
	}
	return errors.Join(s.releaseExpiredHolds(ctx, record.ID, disk), s.scrubSubjects(ctx, &state.scrub, uint64(record.ID), subjects))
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
