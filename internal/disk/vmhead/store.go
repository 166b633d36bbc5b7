package vmhead

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
)

const (
	// Prefix begins the names of all heads.
	Prefix = "vms/"
	// idDigitCount is the length of an ID in the name of an object.
	idDigitCount       = 16
	maxConcurrentLoads = 64
	// maxUpdateAttemptCount bounds the conflicts of one update. Each means that another update has succeeded.
	maxUpdateAttemptCount = 8
)

var priority = objectstore.FixedPriority(linksched.ClassControl)

func formatName(prefix string, vm ids.VMID) string { return fmt.Sprintf("%s%016x", prefix, uint64(vm)) }

func listNames(vm ids.VMID) []string {
	return []string{formatName(Prefix, vm) + ".head", formatName(Prefix, vm) + ".copy.head"}
}

// storedCopy is the result of reading one of the two objects. Its condition is valid even if err is set.
type storedCopy struct {
	data      []byte
	condition objectstore.Condition
	err       error
}

// storedHead is the state on which an update is based.
type storedHead struct {
	Head
	copies []storedCopy
	// exists is false if the bucket has no object of the head, in any format.
	exists bool
	// version3Names has the objects from which Head was converted.
	version3Names []string
}

// selectLatest returns the head with the highest sequence, and whether the store has an object at all. It fails if a
// copy is unavailable, which may be the later one, or has a format that this release does not know.
func selectLatest(copies []storedCopy) (latest Head, exists bool, err error) {
	var damage error
	for _, stored := range copies {
		switch exists = exists || !errors.Is(stored.err, objectstore.ErrNotFound); {
		case stored.err == nil:
			head, err := wire.Decode[Head](stored.data)
			if err != nil {
				return Head{}, exists, err
			} else if head.Sequence >= latest.Sequence { // Of two writers of one sequence, only the successful one writes the second copy.
				latest = head
			}
		case !objectstore.MayObjectBeLost(stored.err):
			return Head{}, exists, stored.err
		case damage == nil || objectstore.IsObjectLost(damage): // The head counts as lost only if both objects are.
			damage = stored.err
		}
	}
	if exists && latest.Sequence == 0 {
		latest.Damage = damage
	}
	return latest, exists, nil
}

func readHead(ctx context.Context, store *objectstore.Store, vm ids.VMID) (stored storedHead, err error) {
	var version3 storedHead
	// The objects of version 3 are deleted only after a head exists, so a head that is absent after their read shows
	// that they were complete.
	for hasReadVersion3 := false; ; hasReadVersion3 = true {
		stored.copies = make([]storedCopy, 2)
		var reads sync.WaitGroup
		for index, name := range listNames(vm) {
			reads.Go(func() {
				read := &stored.copies[index]
				read.data, read.condition, read.err = store.GetForUpdate(ctx, name, priority)
			})
		}
		reads.Wait()
		if stored.Head, stored.exists, err = selectLatest(stored.copies); err != nil || stored.exists {
			return stored, err
		} else if hasReadVersion3 {
			version3.copies = stored.copies
			return version3, nil
		} else if version3, err = readVersion3(ctx, store, vm); err != nil {
			return stored, err
		}
	}
}

// Load returns the head of vm, which is zero if the bucket has none. An error means that the store has not answered.
func Load(ctx context.Context, store *objectstore.Store, vm ids.VMID) (Head, error) {
	stored, err := readHead(ctx, store, vm)
	return stored.Head, err
}

// LoadHeads returns the heads that the bucket has of vms, or of all VMs if none is given. An error means that the
// store has not answered for some of them, and the result has the others.
func LoadHeads(ctx context.Context, store *objectstore.Store, vms ...ids.VMID) (map[ids.VMID]Head, error) {
	if len(vms) == 0 {
		listing, err := ListHeads(ctx, store)
		if err != nil {
			return nil, err
		}
		vms = slices.Sorted(maps.Keys(listing))
	}
	results := make([]storedHead, len(vms))
	errs := make([]error, len(vms))
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentLoads)
	for index, vm := range vms {
		loads.Go(func() error {
			results[index], errs[index] = readHead(ctx, store, vm)
			return errs[index]
		})
	}
	err, heads := loads.Wait(), map[ids.VMID]Head{}
	for index, stored := range results {
		if errs[index] == nil && stored.exists {
			heads[vms[index]] = stored.Head
		}
	}
	return heads, err
}

// Fingerprint is derived from a listing. It changes when the head does, unless the store's clock and the size do not.
type Fingerprint string

// ListHeads returns the VMs that have a head, without reading any.
func ListHeads(ctx context.Context, store *objectstore.Store) (map[ids.VMID]Fingerprint, error) {
	objects, err := store.List(ctx, Prefix)
	if err != nil {
		return nil, err
	}
	deletions, err := store.List(ctx, version3DeletionPrefix)
	listing := map[ids.VMID]Fingerprint{}
	for _, object := range append(objects, deletions...) {
		_, name, _ := strings.Cut(object.Name, "/")
		if vm, err := ids.Parse[ids.VMID](name[:min(len(name), idDigitCount)]); err == nil {
			listing[vm] += Fingerprint(fmt.Sprint(object.SizeBytes, "@", object.ModifiedTime.UnixNano(), " "))
		}
	}
	return listing, err
}

// Update applies change to the head of vm, and returns the result once both objects have it. It calls change again if
// another update has intervened, or if a put has taken effect without a reply, so change must be idempotent.
// Whatever change reads is therefore at least as recent as the head that it replaces. If change leaves the head as it
// is, only lost objects are written. A head that cannot be read is replaced as resolveDamage permits.
func Update(ctx context.Context, store *objectstore.Store, vm ids.VMID, change func(*Head) error) (head Head, err error) {
	for range maxUpdateAttemptCount {
		if head, err = attemptUpdate(ctx, store, vm, change); !errors.Is(err, objectstore.ErrConflict) {
			break
		}
	}
	return head, err
}

func attemptUpdate(ctx context.Context, store *objectstore.Store, vm ids.VMID, change func(*Head) error) (Head, error) {
	stored, err := readHead(ctx, store, vm)
	if err != nil {
		return Head{}, err
	}
	head, before := stored.Head, wire.Encode(stored.Head)
	if err = change(&head); err == nil && stored.Damage != nil {
		head.Damage = stored.Damage
		head, err = resolveDamage(head, time.Now())
	}
	if err != nil {
		return head, err
	}
	if !bytes.Equal(wire.Encode(head), before) || len(stored.version3Names) > 0 {
		head.Sequence++
	}
	if head.Sequence == 0 {
		return head, nil
	}
	if err := writeCopies(ctx, store, vm, stored.copies, wire.Encode(head)); err != nil {
		return head, err
	}
	for _, name := range stored.version3Names {
		_ = store.Delete(ctx, name) // The head hides what remains, and Remove deletes it.
	}
	return head, nil
}

// writeCopies stores data in each object of copies that lacks it. Another update can complete while one put is delayed, so
// the condition of the next put is tested here too. A store that ignores conditions then keeps that update in one object.
func writeCopies(ctx context.Context, store *objectstore.Store, vm ids.VMID, copies []storedCopy, data []byte) error {
	hasWritten := false
	for index, name := range listNames(vm) {
		if bytes.Equal(copies[index].data, data) {
			continue
		}
		if hasWritten {
			if _, current, err := store.GetForUpdate(ctx, name, priority); err != nil && !objectstore.MayObjectBeLost(err) {
				return err
			} else if !current.IsAbsent && current != copies[index].condition {
				return fmt.Errorf("put object %s: %w", name, objectstore.ErrConflict)
			}
		}
		if err := store.PutVerifiedIf(ctx, name, data, copies[index].condition, priority); err != nil {
			return err
		}
		hasWritten = true
	}
	return nil
}

// RecordDeletion stores the committed deletion of vm, together with the idempotent change amend. It precedes the removal
// of any object of the disk.
func RecordDeletion(ctx context.Context, store *objectstore.Store, vm ids.VMID, amend func(*Head)) (Head, error) {
	return Update(ctx, store, vm, func(head *Head) error {
		if amend(head); !head.IsDeleted() {
			head.DeletionTime = time.Now()
		}
		head.IsVMDeleted = true
		return nil
	})
}

// DiscardObjects is RecordDeletion for only the objects of vm. It leaves a committed deletion in place.
func DiscardObjects(ctx context.Context, store *objectstore.Store, vm ids.VMID, amend func(*Head)) (Head, error) {
	return Update(ctx, store, vm, func(head *Head) error {
		if amend(head); !head.IsDeleted() {
			head.DeletionTime = time.Now()
		}
		return nil
	})
}

// Remove deletes every object of the head of a deleted VM.
func Remove(ctx context.Context, store *objectstore.Store, vm ids.VMID) error {
	names, err := listVersion3Names(ctx, store, vm)
	for _, name := range append(names, listNames(vm)...) {
		if err == nil {
			err = store.Delete(ctx, name)
		}
	}
	return err
}
