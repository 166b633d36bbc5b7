// Package s3server is the object store of drills and of evac dev: one bucket in a directory, behind the
// S3 API. It checks no signatures, and survives the kill of its process but not a power loss.
//
// The protocol is that of gofakes3. Its own file backend holds one lock while it receives an upload,
// and cannot list in pages.
package s3server

import (
	"crypto/md5"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"golang.org/x/time/rate"
)

// BucketName is the name of the only bucket.
const BucketName = "evac"

// slowDownResponse is how S3 refuses a request that exceeds a quota.
const slowDownResponse = `<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>`

// NewHandler serves the objects in directory. Unless maxBytesPerSecond is zero, it answers
// downloads with status 503 while those of all clients together have exceeded that rate.
func NewHandler(directory string, maxBytesPerSecond int64) (http.Handler, error) {
	b := &backend{Backend: s3mem.New(), directory: filepath.Join(directory, "objects"), quota: rate.NewLimiter(rate.Inf, 0)}
	if maxBytesPerSecond > 0 {
		b.quota = rate.NewLimiter(rate.Limit(maxBytesPerSecond), int(maxBytesPerSecond))
	}
	handler := gofakes3.New(b, gofakes3.WithTimeSkewLimit(0)).Server()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if b.quota.Tokens() >= 0 || request.Method != http.MethodGet {
			handler.ServeHTTP(writer, request)
			return
		}
		http.Error(writer, slowDownResponse, http.StatusServiceUnavailable)
	}), errors.Join(b.CreateBucket(BucketName), os.MkdirAll(b.directory, 0o700))
}

// backend keeps each object in a file whose name is the escaped key. The embedded one knows only the bucket.
type backend struct {
	gofakes3.Backend
	directory string
	quota     *rate.Limiter
	// mu makes the check of a put's conditions and its effect one step.
	mu sync.Mutex
}

// hashedPrefixBytes is the part of an object that its entity tag covers. It has the random salt of an encrypted object.
const hashedPrefixBytes = 4096

func computeEntityTag(file *os.File) ([]byte, error) {
	hash := md5.New()
	_, err := io.Copy(hash, io.NewSectionReader(file, 0, hashedPrefixBytes))
	return hash.Sum(nil), err
}

func (b *backend) checkConditionsLocked(key string, conditions *gofakes3.PutConditions) error {
	if conditions == nil {
		return nil
	}
	var info gofakes3.ConditionalObjectInfo
	if object, _, err := b.openObject(key, nil); err == nil {
		info = gofakes3.ConditionalObjectInfo{Exists: true, Hash: object.Hash}
		_ = object.Contents.Close()
	} else if !gofakes3.HasErrorCode(err, gofakes3.ErrNoSuchKey) {
		return err
	}
	return gofakes3.CheckPutConditions(conditions, &info)
}

func (b *backend) getPath(key string) string { return filepath.Join(b.directory, url.QueryEscape(key)) }

func (b *backend) chargeQuota(byteCount int64) {
	for burst := int64(b.quota.Burst()); burst > 0 && byteCount > 0; byteCount -= burst {
		b.quota.ReserveN(time.Now(), int(min(byteCount, burst)))
	}
}

func (b *backend) PutObject(_, key string, _ map[string]string, input io.Reader, _ int64, conditions *gofakes3.PutConditions) (result gofakes3.PutObjectResult, err error) {
	file, err := os.CreateTemp(filepath.Dir(b.directory), "upload-")
	if err != nil {
		return result, err
	}
	_, err = io.Copy(file, input)
	err = errors.Join(err, file.Close())
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		err = b.checkConditionsLocked(key, conditions)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return result, err
	}
	return result, os.Rename(file.Name(), b.getPath(key))
}

func (b *backend) openObject(key string, rangeRequest *gofakes3.ObjectRangeRequest) (*gofakes3.Object, int64, error) {
	file, err := os.Open(b.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, gofakes3.KeyNotFound(key)
	} else if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	var selected *gofakes3.ObjectRange
	if err == nil {
		selected, err = rangeRequest.Range(info.Size())
	}
	var entityTag []byte
	if err == nil {
		entityTag, err = computeEntityTag(file)
	}
	if err != nil {
		_ = file.Close()
		return nil, 0, err
	}
	section := io.NewSectionReader(file, 0, info.Size())
	if selected != nil {
		section = io.NewSectionReader(file, selected.Start, selected.Length)
	}
	return &gofakes3.Object{
		Name: key, Hash: entityTag, Size: info.Size(), Range: selected, Metadata: map[string]string{"Last-Modified": info.ModTime().UTC().Format(http.TimeFormat)},
		Contents: struct {
			io.Reader
			io.Closer
		}{section, file},
	}, section.Size(), nil
}

func (b *backend) GetObject(_, key string, rangeRequest *gofakes3.ObjectRangeRequest) (*gofakes3.Object, error) {
	object, byteCount, err := b.openObject(key, rangeRequest)
	b.chargeQuota(byteCount)
	return object, err
}

func (b *backend) HeadObject(_, key string) (*gofakes3.Object, error) {
	object, _, err := b.openObject(key, nil)
	return object, err
}

func (b *backend) DeleteObject(_, key string) (gofakes3.ObjectDeleteResult, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return gofakes3.ObjectDeleteResult{}, os.RemoveAll(b.getPath(key))
}

func (b *backend) ListBucket(_ string, prefix *gofakes3.Prefix, page gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	entries, err := os.ReadDir(b.directory)
	list := gofakes3.NewObjectList()
	for _, entry := range entries {
		if key, _ := url.QueryUnescape(entry.Name()); key > page.Marker && strings.HasPrefix(key, prefix.Prefix) {
			if info, err := entry.Info(); err == nil { // It may have been deleted since.
				list.Add(&gofakes3.Content{Key: key, Size: info.Size(), LastModified: gofakes3.NewContentTime(info.ModTime())})
			}
		}
	}
	slices.SortFunc(list.Contents, func(a, b *gofakes3.Content) int { return strings.Compare(a.Key, b.Key) })
	if list.IsTruncated = page.MaxKeys > 0 && int64(len(list.Contents)) > page.MaxKeys; list.IsTruncated {
		list.Contents, list.NextMarker = list.Contents[:page.MaxKeys], list.Contents[page.MaxKeys-1].Key
	}
	return list, err
}
