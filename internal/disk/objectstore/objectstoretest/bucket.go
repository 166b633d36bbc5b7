// Package objectstoretest provides an in-memory bucket with fault injection. It works in a synctest bubble.
package objectstoretest

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// Key is the data key of OpenStore.
var Key = objectstore.Key{1}

// Faults apply to the requests that start while they are set. A fraction is a probability per request.
type Faults struct {
	// Latency precedes each request's effect.
	Latency          time.Duration
	IsDown           bool
	ThrottleFraction float64
	// MissingFraction and DamageFraction apply to reads, and leave the stored object intact.
	MissingFraction, DamageFraction float64
	// DamagesPuts flips a bit of each object that a put stores, and acknowledges it.
	DamagesPuts bool
	// LostReplyFraction makes puts and deletions fail after they have taken effect.
	LostReplyFraction float64
	// LateEffectDelay makes puts and deletions fail at once, and take effect that much later.
	LateEffectDelay time.Duration
	// IgnoresConditions makes every put unconditional.
	IgnoresConditions bool
	// PutBytesPerSecond, unless it is zero, limits the rate of all puts together.
	PutBytesPerSecond int64
}

type object struct {
	data          []byte
	entityTag     string
	modifiedTime  time.Time
	isInterrupted bool
}

// Bucket implements objectstore.Bucket.
type Bucket struct {
	mu      sync.Mutex
	objects map[string]object
	faults  Faults
	random  *rand.Rand
	// putEndTime is when the last put has passed Faults.PutBytesPerSecond.
	putEndTime time.Time
}

// NewBucket returns an empty bucket without faults.
func NewBucket() *Bucket {
	return &Bucket{objects: map[string]object{}, random: rand.New(rand.NewPCG(1, 1))}
}

// OpenStore returns a Store with Key. A nil scheduler does not pace.
func (b *Bucket) OpenStore(scheduler *linksched.Scheduler) *objectstore.Store {
	if scheduler == nil {
		scheduler = linksched.New(0)
	}
	return objectstore.NewFixed(scheduler, b, Key)
}

// Open is an objectstore.OpenBucketFunc.
func (b *Bucket) Open(objectstore.Location, objectstore.Credentials, *linksched.Scheduler) (objectstore.Bucket, error) {
	return b, nil
}

// SetFaults replaces the faults.
func (b *Bucket) SetFaults(faults Faults) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.faults = faults
}

// ListObjects returns all objects regardless of faults. Their names start with the directory of their key.
func (b *Bucket) ListObjects() (objects []objectstore.ObjectInfo) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, stored := range b.objects {
		objects = append(objects, objectstore.ObjectInfo{Name: name, SizeBytes: int64(len(stored.data)), ModifiedTime: stored.modifiedTime})
	}
	slices.SortFunc(objects, func(a, b objectstore.ObjectInfo) int { return strings.Compare(a.Name, b.Name) })
	return objects
}

// EditObject replaces the stored bytes of an object of ListObjects by the result of edit. Nil removes the object.
func (b *Bucket) EditObject(name string, edit func(data []byte) []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.storeObjectLocked(name, edit(bytes.Clone(b.objects[name].data)))
}

// storeObjectIf removes the object if data is nil.
func (b *Bucket) storeObjectIf(name string, data []byte, condition objectstore.Condition) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	stored, isPresent := b.objects[name]
	if condition.IsAbsent && isPresent || condition.EntityTag != "" && condition.EntityTag != stored.entityTag {
		return objectstore.ErrConflict
	}
	b.storeObjectLocked(name, data)
	return nil
}

func (b *Bucket) storeObjectLocked(name string, data []byte) {
	if data != nil {
		b.objects[name] = object{data: data, entityTag: fmt.Sprintf("%d-%x", len(data), crc32.ChecksumIEEE(data)), modifiedTime: time.Now()}
	} else {
		delete(b.objects, name)
	}
}

// SetInterrupted makes the reads of an object's first byte end after their header, until the object is stored again.
func (b *Bucket) SetInterrupted(name string, isInterrupted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if stored, isPresent := b.objects[name]; isPresent {
		stored.isInterrupted = isInterrupted
		b.objects[name] = stored
	}
}

func (b *Bucket) drawFraction() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.random.Float64()
}

func (b *Bucket) admitRequest(ctx context.Context) (Faults, error) {
	b.mu.Lock()
	faults := b.faults
	b.mu.Unlock()
	if faults.Latency > 0 && workqueue.Sleep(ctx, faults.Latency) != nil || faults.IsDown || ctx.Err() != nil {
		return faults, objectstore.ErrUnavailable
	} else if b.drawFraction() < faults.ThrottleFraction {
		return faults, objectstore.ErrThrottled
	}
	return faults, nil
}

func (b *Bucket) writeObject(ctx context.Context, name string, data []byte, condition objectstore.Condition) error {
	faults, err := b.admitRequest(ctx)
	if err != nil {
		return err
	}
	if faults.DamagesPuts && data != nil {
		data[len(data)/3] ^= 1
	}
	if faults.IgnoresConditions {
		condition = objectstore.Condition{}
	}
	if faults.LateEffectDelay > 0 {
		time.AfterFunc(faults.LateEffectDelay, func() { _ = b.storeObjectIf(name, data, condition) })
		return objectstore.ErrUnavailable
	}
	if err = b.storeObjectIf(name, data, condition); b.drawFraction() < faults.LostReplyFraction {
		return objectstore.ErrUnavailable
	}
	return err
}

func (b *Bucket) readObject(ctx context.Context, name string) (object, Faults, error) {
	faults, err := b.admitRequest(ctx)
	if err != nil {
		return object{}, faults, err
	}
	b.mu.Lock()
	stored, isPresent := b.objects[name]
	b.mu.Unlock()
	if !isPresent || b.drawFraction() < faults.MissingFraction {
		return object{}, faults, objectstore.ErrNotFound
	}
	return stored, faults, nil
}

// Put implements objectstore.Bucket.
func (b *Bucket) Put(ctx context.Context, name string, body io.Reader, sizeBytes int64, _ []byte, condition objectstore.Condition) error {
	data := make([]byte, sizeBytes)
	for chunk := range slices.Chunk(data, putChunkBytes) {
		if _, err := io.ReadFull(body, chunk); err != nil {
			return objectstore.ErrUnavailable
		}
		if delay := b.schedulePut(len(chunk)); delay > 0 && !workqueue.SleepWhileActive(ctx, delay) {
			return ctx.Err()
		}
	}
	return b.writeObject(ctx, name, data, condition)
}

// Delete implements objectstore.Bucket.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	return b.writeObject(ctx, name, nil, objectstore.Condition{})
}

// GetRange implements objectstore.Bucket.
func (b *Bucket) GetRange(ctx context.Context, name string, offset, length int64) (objectstore.Body, error) {
	stored, faults, err := b.readObject(ctx, name)
	data := stored.data
	if err != nil {
		return objectstore.Body{}, err
	} else if offset >= int64(len(data)) {
		return objectstore.Body{}, objectstore.ErrDamaged
	} else if offset == 0 && stored.isInterrupted {
		return objectstore.Body{ReadCloser: io.NopCloser(bytes.NewReader(nil)), SizeBytes: min(length, int64(len(data))), EntityTag: stored.entityTag}, nil
	}
	if data = data[offset:min(offset+length, int64(len(data)))]; b.drawFraction() < faults.DamageFraction {
		data = bytes.Clone(data)
		data[int(b.drawFraction()*float64(len(data)))] ^= 1
	}
	return objectstore.Body{ReadCloser: io.NopCloser(bytes.NewReader(data)), SizeBytes: int64(len(data)), EntityTag: stored.entityTag}, nil
}

// GetSize implements objectstore.Bucket.
func (b *Bucket) GetSize(ctx context.Context, name string) (int64, error) {
	stored, _, err := b.readObject(ctx, name)
	return int64(len(stored.data)), err
}

// List implements objectstore.Bucket. Its pages are short, so that tests have several.
func (b *Bucket) List(ctx context.Context, prefix, startAfter string) ([]objectstore.ObjectInfo, bool, error) {
	const pageSize = 50
	if _, err := b.admitRequest(ctx); err != nil {
		return nil, false, err
	}
	objects := slices.DeleteFunc(b.ListObjects(), func(object objectstore.ObjectInfo) bool {
		return !strings.HasPrefix(object.Name, prefix) || object.Name <= startAfter
	})
	return objects[:min(len(objects), pageSize)], len(objects) > pageSize, nil
}

// CloneObjects returns a bucket with the same objects and no faults.
func (b *Bucket) CloneObjects() *Bucket {
	b.mu.Lock()
	defer b.mu.Unlock()
	clone := NewBucket()
	maps.Copy(clone.objects, b.objects)
	return clone
}

// putChunkBytes is the unit in which a put reads its body, so that a slow one shows progress.
const putChunkBytes = 64 << 10

// schedulePut returns how long sizeBytes of a put wait for Faults.PutBytesPerSecond.
func (b *Bucket) schedulePut(sizeBytes int) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.faults.PutBytesPerSecond == 0 {
		return 0
	}
	delay := max(time.Until(b.putEndTime), 0) + time.Duration(sizeBytes)*time.Second/time.Duration(b.faults.PutBytesPerSecond)
	b.putEndTime = time.Now().Add(delay)
	return delay
}
