package objectstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/linksched"
	"evac/internal/testing/s3server"
)

func openEmbeddedStore(t *testing.T, maxBytesPerSecond int64) (*objectstore.Store, *httptest.Server) {
	handler, err := s3server.NewHandler(t.TempDir(), maxBytesPerSecond)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	secrets := objectstore.Secrets{Credentials: objectstore.Credentials{AccessKeyID: "test", SecretAccessKey: "test"}}
	store, openErr := objectstore.OpenStore(objectstore.OpenS3Bucket, linksched.New(0), fmt.Sprintf("%s/%s/prefix", server.URL, s3server.BucketName), secrets)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	return store, server
}

func TestEmbeddedServerConforms(t *testing.T) {
	store, _ := openEmbeddedStore(t, 0)
	objectstoretest.CheckConformance(t, store)
}

func TestMemoryBucketConforms(t *testing.T) {
	objectstoretest.CheckConformance(t, objectstoretest.NewBucket().OpenStore(nil))
}

func TestS3FailuresHaveTheirErrorClass(t *testing.T) {
	store, server := openEmbeddedStore(t, 1000)
	putObject(t, store, "a", bytes.Repeat([]byte{1}, 1<<20))
	for _, expected := range []error{nil, objectstore.ErrThrottled} {
		if _, err := store.Get(t.Context(), "a", background); !errors.Is(err, expected) {
			t.Errorf("error of a read is %v, expected %v", err, expected)
		}
	}
	server.Close()
	if _, err := store.Get(t.Context(), "a", urgent); !errors.Is(err, objectstore.ErrUnavailable) {
		t.Errorf("error without a server is %v, expected ErrUnavailable", err)
	}
}

func TestConditionalPutSucceedsOnAStoreThatDoesNotImplementConditions(t *testing.T) {
	store, server := openEmbeddedStore(t, 0)
	handler := server.Config.Handler
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("If-None-Match") != "" {
			http.Error(writer, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
			return
		}
		handler.ServeHTTP(writer, request)
	})
	if err := store.PutVerifiedIf(t.Context(), "a", []byte{1}, objectstore.Condition{IsAbsent: true}, urgent); err != nil {
		t.Error(err)
	}
}
