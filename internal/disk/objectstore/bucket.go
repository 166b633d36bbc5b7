package objectstore

import (
	"context"
	"errors"
	"io"
	"time"

	"evac/internal/format/wire"
)

// The error classes of a Store. Other errors are invalid arguments or those of a context.
var (
	ErrNotFound = wire.NewError("objectstore.not_found", "the object does not exist")
	// ErrDamaged includes an object that ends before the requested range, or has another key.
	ErrDamaged   = wire.NewError("objectstore.damaged", "the object is damaged")
	ErrThrottled = wire.NewError("objectstore.throttled", "the object store is throttling requests")
	// ErrUnavailable includes refused credentials and a missing bucket. A put or a deletion may have taken effect.
	ErrUnavailable = wire.NewError("objectstore.unavailable", "the object store is unavailable")
	// ErrInterrupted accompanies ErrUnavailable if the store has ended a response early. SeaweedFS does that for an
	// object with a wrong checksum, but also while a volume server is down.
	ErrInterrupted = wire.NewError("objectstore.interrupted", "the response has ended inside the object")
	// ErrConflict rejects a conditional put. An earlier attempt of the same call may have caused it.
	ErrConflict = wire.NewError("objectstore.conflict", "the object has changed since it was read")
	// ErrNoConditions is returned for a store that ignores the condition of a put, or does not implement it.
	ErrNoConditions = wire.NewError("objectstore.no_conditions", "the object store does not enforce conditional puts (If-Match and If-None-Match)")
)

// MayObjectBeLost includes IsObjectLost. It justifies another source or a repair, but no step that cannot be undone.
func MayObjectBeLost(err error) bool { return IsObjectLost(err) || errors.Is(err, ErrInterrupted) }

// IsObjectLost reports whether the store has answered that an object is missing, or has returned it damaged.
func IsObjectLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) }

// ObjectInfo describes a listed object. Nothing in it is authenticated.
type ObjectInfo struct {
	Name string
	// SizeBytes is the stored size, which includes the overhead of the encryption.
	SizeBytes    int64
	ModifiedTime time.Time
}

// Condition is the state of an object in which a put may replace it. The zero value accepts every state.
type Condition struct {
	// EntityTag requires the object that had this tag, and IsAbsent that no object has the name.
	EntityTag string
	IsAbsent  bool
}

// Body is the content of a reply to a read.
type Body struct {
	io.ReadCloser
	SizeBytes int64
	// EntityTag identifies the content of the whole object. It is empty if the store has sent none.
	EntityTag string
}

// Bucket makes one request per call, without retries. Its errors wrap an error class of this package.
type Bucket interface {
	// Put stores sizeBytes of body, whose MD5 digest is digest, atomically. It returns ErrConflict if the store
	// enforces conditions, and the object does not satisfy condition, and ErrNoConditions if it refuses every condition.
	Put(ctx context.Context, name string, body io.Reader, sizeBytes int64, digest []byte, condition Condition) error
	// GetRange returns the bytes from offset on, at most length. It returns ErrDamaged if there are none.
	GetRange(ctx context.Context, name string, offset, length int64) (Body, error)
	GetSize(ctx context.Context, name string) (int64, error)
	// Delete succeeds if the object does not exist.
	Delete(ctx context.Context, name string) error
	// List returns a page of the objects whose names start with prefix and follow startAfter, ordered by name.
	List(ctx context.Context, prefix, startAfter string) (page []ObjectInfo, isTruncated bool, err error)
}
