package objectstore

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sys/unix"

	"evac/internal/network/linksched"
)

// Credentials authenticate requests to the bucket.
type Credentials struct {
	AccessKeyID     string `cbor:"1,keyasint,omitempty"`
	SecretAccessKey string `cbor:"2,keyasint,omitempty"`
	// UsesInstanceRole makes each host ask its cloud's metadata service. Nothing else contacts that service.
	UsesInstanceRole bool `cbor:"3,keyasint,omitempty"`
}

// Validate requires exactly one source of credentials.
func (c Credentials) Validate() error {
	if (c.AccessKeyID == "") != c.UsesInstanceRole || (c.SecretAccessKey == "") != c.UsesInstanceRole {
		return errors.New("the object store needs either an access key ID with its secret access key, or the instance role")
	}
	return nil
}

type s3Bucket struct {
	client *minio.Core
	Location
}

// OpenS3Bucket makes no request. scheduler sizes the socket buffers.
func OpenS3Bucket(location Location, source Credentials, scheduler *linksched.Scheduler) (Bucket, error) {
	if err := source.Validate(); err != nil {
		return nil, err
	}
	provider := credentials.NewStaticV4(source.AccessKeyID, source.SecretAccessKey, "")
	if source.UsesInstanceRole {
		provider = credentials.NewIAM("")
	}
	// What fits in a socket's buffers crosses the link without a grant.
	limitBuffers := func(_, _ string, socket syscall.RawConn) error {
		limits := scheduler.NewFlow(linksched.Ingress, 0, linksched.ClassRepair).GetLimits()
		return socket.Control(func(descriptor uintptr) {
			if limits.IsPaced {
				_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, limits.WindowBytes/2) // The kernel doubles it.
			}
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limits.QuantumBytes)
		})
	}
	// HTTP/1.1 gives each transfer a TCP connection, so that a slow class cannot block another.
	transport := &http.Transport{
		DialContext: (&net.Dialer{Timeout: stallTimeout, Control: limitBuffers}).DialContext, TLSHandshakeTimeout: stallTimeout,
		MaxIdleConnsPerHost: 64, IdleConnTimeout: 15 * time.Second, DisableCompression: true,
	}
	return openBucketOver(transport, location, source, provider)
}

func openBucketOver(transport http.RoundTripper, location Location, source Credentials, provider *credentials.Credentials) (Bucket, error) {
	var next http.RoundTripper = replyValidator{transport}
	if isGoogleEndpoint(location.Endpoint) {
		next = generationTranslator{next, source}
	}
	client, err := minio.NewCore(location.Endpoint, &minio.Options{Creds: provider, Secure: location.UsesTLS, Region: location.Region, Transport: next, MaxRetries: 1})
	if err != nil {
		return nil, fmt.Errorf("open the object store at %s: %w", location.Endpoint, err)
	}
	client.SetS3EnableDualstack(false) // Traffic is free through a gateway endpoint, which is IPv4 by default.
	return s3Bucket{client, location}, nil
}

func classifyError(err error) error {
	if err == nil {
		return nil
	}
	class := ErrUnavailable
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return ErrNotFound
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		class = ErrDamaged
	case response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests:
		class = ErrThrottled
	}
	return fmt.Errorf("%w: %w", class, err)
}

func (b s3Bucket) Put(ctx context.Context, name string, body io.Reader, sizeBytes int64, digest []byte, condition Condition) error {
	options, isConditional := minio.PutObjectOptions{DisableContentSha256: true}, condition != Condition{}
	if isConditional && condition.IsAbsent {
		options.SetMatchETagExcept("*")
	} else if isConditional {
		options.SetMatchETag(condition.EntityTag)
	}
	_, err := b.client.PutObject(ctx, b.Bucket, b.Prefix+name, body, sizeBytes, base64.StdEncoding.EncodeToString(digest), "", options)
	switch response := minio.ToErrorResponse(err); {
	case !isConditional:
	case response.StatusCode == http.StatusNotImplemented:
		return fmt.Errorf("%w: %w", ErrNoConditions, err)
	case response.StatusCode == http.StatusPreconditionFailed, response.StatusCode == http.StatusConflict, response.Code == minio.NoSuchKey:
		// S3 answers 409 to one of two concurrent writes, and 404 to If-Match after a deletion.
		return fmt.Errorf("%w: %w", ErrConflict, err)
	}
	return classifyOutage(err)
}

// classifyOutage is classifyError for a request whose failure says nothing about an object.
func classifyOutage(err error) error {
	if classified := classifyError(err); !IsObjectLost(classified) {
		return classified
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

func (b s3Bucket) GetRange(ctx context.Context, name string, offset, length int64) (Body, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return Body{}, err
	}
	body, info, _, err := b.client.GetObject(ctx, b.Bucket, b.Prefix+name, options)
	return Body{body, info.Size, info.ETag}, classifyError(err)
}

func (b s3Bucket) GetSize(ctx context.Context, name string) (int64, error) {
	info, err := b.client.StatObject(ctx, b.Bucket, b.Prefix+name, minio.StatObjectOptions{})
	if errors.Is(classifyError(err), ErrNotFound) { // Only the reply to a GET has a body that tells who sent it.
		body, getErr := b.GetRange(ctx, name, 0, 1)
		if getErr != nil {
			return 0, getErr
		}
		_ = body.Close()
	}
	return info.Size, classifyOutage(err)
}

func (b s3Bucket) Delete(ctx context.Context, name string) error {
	err := classifyError(b.client.RemoveObject(ctx, b.Bucket, b.Prefix+name, minio.RemoveObjectOptions{}))
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (b s3Bucket) List(ctx context.Context, prefix, startAfter string) (page []ObjectInfo, isTruncated bool, err error) {
	const pageSize = 1000
	options := minio.ListObjectsOptions{Prefix: b.Prefix + prefix, Recursive: true, MaxKeys: pageSize}
	if startAfter != "" {
		options.StartAfter = b.Prefix + startAfter
	}
	for object := range b.client.ListObjectsIter(ctx, b.Bucket, options) {
		if object.Err != nil {
			return nil, false, classifyOutage(object.Err)
		}
		if page = append(page, ObjectInfo{strings.TrimPrefix(object.Key, b.Prefix), object.Size, object.LastModified}); len(page) == pageSize {
			return page, true, nil
		}
	}
	return page, false, classifyError(ctx.Err()) // The iterator ends silently with its context.
}
