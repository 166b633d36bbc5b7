package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"evac/internal/network/linksched"
)

// MaxObjectBytes limits the plaintext of an object, which one request uploads.
const MaxObjectBytes = 256 << 20

const maxStoredBytes = MaxObjectBytes / segmentBytes * storedSegmentBytes

// Priority returns the class and the rank of a transfer on the host's link. It is called for each
// quantum, so a transfer can become urgent while it runs.
type Priority func() (class linksched.Class, rank int)

// FixedPriority returns a Priority of rank zero.
func FixedPriority(class linksched.Class) Priority {
	return func() (linksched.Class, int) { return class, 0 }
}

// Connection is what a Store needs for one request.
type Connection struct {
	Bucket Bucket
	Key    Key
	// BackgroundFetchRate is this host's limit for background downloads in bytes per second, or zero for none.
	BackgroundFetchRate int64
}

// Store reads and writes the objects of one data key. It is safe for concurrent use.
type Store struct {
	connect      func() (Connection, error)
	scheduler    *linksched.Scheduler
	fetchLimiter *rate.Limiter
	tracker      requestTracker
	// onUnavailable, if set, is called after an attempt has failed with ErrUnavailable. It must not block.
	onUnavailable func()
}

// New returns a Store that calls connect before each request.
func New(scheduler *linksched.Scheduler, connect func() (Connection, error)) *Store {
	return &Store{connect: connect, scheduler: scheduler, fetchLimiter: rate.NewLimiter(rate.Inf, fetchBurstBytes)}
}

// NewFixed returns a Store whose connection never changes.
func NewFixed(scheduler *linksched.Scheduler, bucket Bucket, key Key) *Store {
	return New(scheduler, func() (Connection, error) { return Connection{Bucket: bucket, Key: key}, nil })
}

// Put stores data atomically. It does not retain data.
func (s *Store) Put(ctx context.Context, name string, data []byte, priority Priority) error {
	return s.putIf(ctx, name, data, Condition{}, priority)
}

func (s *Store) putIf(ctx context.Context, name string, data []byte, condition Condition, priority Priority) error {
	if len(data) > MaxObjectBytes {
		return fmt.Errorf("put object %s: %d bytes exceed the limit of %d", name, len(data), MaxObjectBytes)
	}
	var stored []byte
	var digest [md5.Size]byte
	return s.runRequest(ctx, OperationPut, name, priority, func(r *request) error {
		if stored == nil {
			stored = r.Key.encryptObject(name, data)
			digest = md5.Sum(stored) // The store then refuses a damaged upload instead of acknowledging it.
		}
		return r.Bucket.Put(r.ctx, r.path, r.paceReader(linksched.Egress, bytes.NewReader(stored), len(stored)), int64(len(stored)), digest[:], condition)
	})
}

// PutVerified is Put for data that may become the only copy. It reads the object back, and returns ErrDamaged or
// ErrNotFound if the store has acknowledged something else.
func (s *Store) PutVerified(ctx context.Context, name string, data []byte, priority Priority) error {
	if err := s.Put(ctx, name, data, priority); err != nil {
		return err
	}
	stored, err := s.Get(ctx, name, priority)
	if err == nil && !bytes.Equal(stored, data) {
		err = fmt.Errorf("object %s differs from its upload: %w", name, ErrDamaged)
	}
	return err
}

// PutVerifiedIf is PutVerified for an object that is overwritten, with a condition of GetForUpdate. It returns
// ErrConflict if another put has preceded or followed this one. The put is unconditional on a store that
// fails VerifyConditions, so that the backups of a cluster which already uses one continue.
func (s *Store) PutVerifiedIf(ctx context.Context, name string, data []byte, condition Condition, priority Priority) error {
	err := s.putIf(ctx, name, data, condition, priority)
	if errors.Is(err, ErrNoConditions) {
		err = s.Put(ctx, name, data, priority)
	}
	if err != nil {
		return err
	}
	stored, err := s.Get(ctx, name, priority)
	if err == nil && !bytes.Equal(stored, data) {
		err = fmt.Errorf("object %s differs from its upload: %w", name, ErrConflict)
	}
	return err
}

// Get returns a whole object.
func (s *Store) Get(ctx context.Context, name string, priority Priority) ([]byte, error) {
	data, _, err := s.GetForUpdate(ctx, name, priority)
	return data, err
}

// GetForUpdate is Get with the condition that holds until the object changes. That is also valid with an error that
// satisfies MayObjectBeLost, so that the object can be created or repaired.
func (s *Store) GetForUpdate(ctx context.Context, name string, priority Priority) (data []byte, condition Condition, err error) {
	err = s.runRequest(ctx, OperationGet, name, priority, func(r *request) error {
		stored, err := r.download(0, maxStoredBytes)
		if condition = (Condition{EntityTag: r.entityTag, IsAbsent: errors.Is(err, ErrNotFound)}); err == nil {
			data, err = r.Key.decryptObject(name, stored)
		}
		return err
	})
	return data, condition, err
}

// GetRange returns exactly length bytes from offset on, with one request.
func (s *Store) GetRange(ctx context.Context, name string, offset, length int64, priority Priority) (data []byte, err error) {
	if offset < 0 || length <= 0 || length > MaxObjectBytes-offset {
		return nil, fmt.Errorf("get object %s: the range of %d bytes at offset %d is empty or outside 0 to %d", name, length, offset, MaxObjectBytes)
	}
	firstIndex, endIndex, start := offset/segmentBytes, (offset+length-1)/segmentBytes+1, offset%segmentBytes
	err = s.runRequest(ctx, OperationGet, name, priority, func(r *request) error {
		stored, err := r.download(firstIndex*storedSegmentBytes, (endIndex-firstIndex)*storedSegmentBytes)
		if err != nil {
			return err
		}
		plaintext, _, err := r.Key.decryptSegments(name, firstIndex, stored)
		if err != nil {
			return err
		} else if int64(len(plaintext)) < start+length {
			return fmt.Errorf("the object ends before offset %d: %w", offset+length, ErrDamaged)
		}
		data = plaintext[start : start+length : start+length]
		return nil
	})
	return data, err
}

// GetSize returns the length of an object, after reading and authenticating its last segment.
func (s *Store) GetSize(ctx context.Context, name string) (sizeBytes int64, err error) {
	var lastIndex int64
	err = s.runRequest(ctx, OperationGet, name, controlPriority, func(r *request) error {
		storedBytes, err := r.Bucket.GetSize(r.ctx, r.path)
		lastIndex = max(storedBytes-1, 0) / storedSegmentBytes
		return err
	})
	if err != nil {
		return 0, err
	}
	err = s.runRequest(ctx, OperationGet, name, FixedPriority(linksched.ClassUrgentRepair), func(r *request) error {
		stored, err := r.download(lastIndex*storedSegmentBytes, storedSegmentBytes)
		if err != nil {
			return err
		}
		plaintext, isLast, err := r.Key.decryptSegments(name, lastIndex, stored)
		if sizeBytes = lastIndex*segmentBytes + int64(len(plaintext)); err == nil && !isLast {
			return fmt.Errorf("the object is truncated after %d bytes: %w", sizeBytes, ErrDamaged)
		}
		return err
	})
	return sizeBytes, err
}

// Delete succeeds if the object does not exist.
func (s *Store) Delete(ctx context.Context, name string) error {
	return s.runRequest(ctx, OperationDelete, name, controlPriority, func(r *request) error { return r.Bucket.Delete(r.ctx, r.path) })
}

// List returns the objects whose names start with prefix, ordered by name.
func (s *Store) List(ctx context.Context, prefix string) (objects []ObjectInfo, err error) {
	for startAfter, isTruncated := "", true; isTruncated && err == nil; {
		err = s.runRequest(ctx, OperationList, prefix, controlPriority, func(r *request) (err error) {
			var page []ObjectInfo
			page, isTruncated, err = r.Bucket.List(r.ctx, r.path, startAfter)
			for _, object := range page {
				startAfter, object.Name = object.Name, strings.TrimPrefix(object.Name, r.Key.GetDirectory())
				objects = append(objects, object)
			}
			return err
		})
	}
	return objects, err
}

// ListDirectories returns the distinct first elements of the names that start with prefix and contain a slash. It needs at
// most one request for each, however many objects they have.
func (s *Store) ListDirectories(ctx context.Context, prefix string) (directories []string, err error) {
	for startAfter, isTruncated := "", true; isTruncated && err == nil; {
		err = s.runRequest(ctx, OperationList, prefix, controlPriority, func(r *request) (err error) {
			// SeaweedFS takes a prefix for a whole directory name if startAfter continues it with a slash.
			pagePrefix := r.path
			if startAfter != "" {
				pagePrefix = r.Key.GetDirectory()
			}
			var page []ObjectInfo
			page, isTruncated, err = r.Bucket.List(r.ctx, pagePrefix, startAfter)
			for _, object := range page {
				if !strings.HasPrefix(object.Name, r.path) {
					isTruncated = false
					break
				}
				directory, _, isNested := strings.Cut(strings.TrimPrefix(object.Name, r.Key.GetDirectory()), "/")
				if startAfter = object.Name; isNested {
					// Every name has only characters that precede the tilde.
					directories, startAfter = append(directories, directory), r.Key.GetDirectory()+directory+"/~"
				}
			}
			directories = slices.Compact(directories)
			return err
		})
	}
	return directories, err
}

func (r *request) download(offset, maxLength int64) ([]byte, error) {
	body, err := r.Bucket.GetRange(r.ctx, r.path, offset, maxLength)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	length := body.SizeBytes
	if r.entityTag = body.EntityTag; length < 0 || length > maxLength {
		return nil, fmt.Errorf("%w: the response declares %d bytes, expected 0 to %d", ErrUnavailable, length, maxLength)
	}
	stored := make([]byte, length)
	if _, err := io.ReadFull(r.paceReader(linksched.Ingress, body, len(stored)), stored); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ErrInterrupted)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return stored, nil
}
