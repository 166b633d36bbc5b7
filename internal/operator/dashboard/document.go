package dashboard

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	fetchTimeout = 8 * time.Second
	// A document is cached for cacheTimeFactor times the duration of its fetch, within these
	// bounds, so that the listings of a large catalog keep an agent busy for a tenth of the time.
	// maxCacheTime includes the next fetch, so that slow answers do not count as outdated on the page.
	cacheTimeFactor = 10
	minCacheTime    = 500 * time.Millisecond
	maxCacheTime    = 5 * time.Second
	// ageHeader lets the page correct its countdowns for the time spent in the cache.
	ageHeader = "Evac-Age-Milliseconds"
	// partialHeader is set if the document lacks the part of an unavailable catalog shard.
	partialHeader = "Evac-Partial"
)

// errPartial accompanies a valid body that lacks the part of an unavailable catalog shard.
var errPartial = errors.New("the listing is incomplete")

func checkShards(unavailableShards []int32) error {
	if len(unavailableShards) > 0 {
		return errPartial
	}
	return nil
}

type snapshot struct {
	body, compressedBody []byte
	err                  error
	isPartial            bool
	fetchTime, expiry    time.Time
}

// document serves the cached result of fetch, which never runs concurrently with itself.
type document struct {
	fetch func(context.Context) ([]byte, error)
	// slot holds the latest snapshot, except while a request reads or replaces it.
	slot chan snapshot
}

func newDocument(fetch func(context.Context) ([]byte, error)) *document {
	d := &document{fetch: fetch, slot: make(chan snapshot, 1)}
	d.slot <- snapshot{}
	return d
}

func (d *document) getSnapshot(ctx context.Context) (current snapshot) {
	select {
	case current = <-d.slot:
		defer func() { d.slot <- current }()
	case <-ctx.Done():
		return snapshot{err: ctx.Err()}
	}
	start := time.Now()
	if start.Before(current.expiry) {
		return current
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout) // Other viewers share the result.
	defer cancel()
	body, err := d.fetch(ctx)
	now := time.Now()
	if err != nil && !errors.Is(err, errPartial) {
		return snapshot{err: err, expiry: now.Add(minCacheTime)}
	}
	cacheTime := max(min(cacheTimeFactor*now.Sub(start), maxCacheTime-now.Sub(start)), minCacheTime)
	return snapshot{body: body, compressedBody: compressBody(body), isPartial: err != nil, fetchTime: now, expiry: now.Add(cacheTime)}
}

func compressBody(body []byte) []byte {
	var buffer bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&buffer, gzip.BestSpeed) // The level is valid, and a bytes.Buffer returns no errors.
	_, _ = writer.Write(body)
	_ = writer.Close()
	return buffer.Bytes()
}

func (d *document) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	d.getSnapshot(request.Context()).writeResponse(w, request)
}

// serveSelection refreshes d, and answers with what selectBody derives from the state that fetch has stored.
func (d *document) serveSelection(w http.ResponseWriter, request *http.Request, selectBody func() ([]byte, error)) {
	current := d.getSnapshot(request.Context())
	if current.err == nil {
		current.body, current.err = selectBody()
		current.compressedBody = compressBody(current.body)
	}
	current.writeResponse(w, request)
}

func (s snapshot) writeResponse(w http.ResponseWriter, request *http.Request) {
	if s.err != nil {
		http.Error(w, s.err.Error(), http.StatusBadGateway)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set(ageHeader, strconv.FormatInt(time.Since(s.fetchTime).Milliseconds(), 10))
	if s.isPartial {
		w.Header().Set(partialHeader, "true")
	}
	body := s.body
	if strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = s.compressedBody
	}
	_, _ = w.Write(body) // The viewer may have left.
}
