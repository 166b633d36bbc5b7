package objectstore_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// openFixedReplyBucket returns a bucket whose server answers every request alike, without a Content-Length.
func openFixedReplyBucket(t *testing.T, status int, contentRange, body string) objectstore.Bucket {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		writer.Header().Set("Content-Range", contentRange)
		writer.WriteHeader(status)
		writer.(http.Flusher).Flush()
		_, _ = io.WriteString(writer, body)
	}))
	t.Cleanup(server.Close)
	location, err := objectstore.ParseURL(server.URL + "/bucket")
	bucket, openErr := objectstore.OpenS3Bucket(location, objectstore.Credentials{AccessKeyID: "test", SecretAccessKey: "test"}, linksched.New(0))
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	return bucket
}

func TestStatus404OfAProxyIsAnOutage(t *testing.T) {
	bucket := openFixedReplyBucket(t, http.StatusNotFound, "", "404 page not found")
	errs := map[string]error{"put": bucket.Put(t.Context(), "a", http.NoBody, 0, nil, objectstore.Condition{}), "delete": bucket.Delete(t.Context(), "a")}
	_, errs["get"] = bucket.GetRange(t.Context(), "a", 0, 1)
	_, errs["head"] = bucket.GetSize(t.Context(), "a")
	_, _, errs["list"] = bucket.List(t.Context(), "", "")
	for operation, err := range errs {
		if !errors.Is(err, objectstore.ErrUnavailable) || errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("error of %s is %v, expected ErrUnavailable", operation, err)
		}
	}
}

func TestErrorWithStatus200IsNoEmptyListing(t *testing.T) {
	for _, body := range []string{"<Error><Code>InternalError</Code></Error>", "<html></html>", ""} {
		if _, _, err := openFixedReplyBucket(t, http.StatusOK, "", body).List(t.Context(), "", ""); !errors.Is(err, objectstore.ErrUnavailable) {
			t.Errorf("error for the body %q is %v, expected ErrUnavailable", body, err)
		}
	}
}

func TestRangedReplyNeedsItsOffsetButNoContentLength(t *testing.T) {
	body, err := openFixedReplyBucket(t, http.StatusPartialContent, "bytes 2-4/9", "cde").GetRange(t.Context(), "a", 2, 3)
	if err != nil || body.SizeBytes != 3 {
		t.Fatalf("the read returned length %d and error %v, expected 3 bytes", body.SizeBytes, err)
	}
	_ = body.Close()
	if _, err := openFixedReplyBucket(t, http.StatusOK, "", "abc").GetRange(t.Context(), "a", 2, 3); !errors.Is(err, objectstore.ErrUnavailable) {
		t.Errorf("error for an ignored range is %v, expected ErrUnavailable", err)
	}
}
