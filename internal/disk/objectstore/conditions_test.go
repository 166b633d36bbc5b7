package objectstore_test

import (
	"errors"
	"net/http"
	"testing"

	"evac/internal/disk/objectstore"
)

func TestStoreWithoutConditionalPutsFailsTheVerification(t *testing.T) {
	for name, test := range map[string]struct {
		ignoredHeader, refusedHeader, failedHeader string
		expected                                   error
	}{
		"enforces both":         {},
		"ignores If-Match":      {ignoredHeader: "If-Match", expected: objectstore.ErrNoConditions},
		"ignores If-None-Match": {ignoredHeader: "If-None-Match", expected: objectstore.ErrNoConditions},
		"fails every If-Match":  {failedHeader: "If-Match", expected: objectstore.ErrNoConditions},
		"refuses If-Match":      {refusedHeader: "If-Match", expected: objectstore.ErrNoConditions},
		"refuses If-None-Match": {refusedHeader: "If-None-Match", expected: objectstore.ErrNoConditions},
	} {
		t.Run(name, func(t *testing.T) {
			store, server := openEmbeddedStore(t, 0)
			handler := server.Config.Handler
			server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Header.Del(test.ignoredHeader); request.Header.Get(test.refusedHeader) != "" {
					http.Error(writer, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
					return
				} else if request.Header.Get(test.failedHeader) != "" {
					http.Error(writer, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
					return
				}
				handler.ServeHTTP(writer, request)
			})
			if err := store.VerifyAccess(t.Context(), "a"); !errors.Is(err, test.expected) {
				t.Errorf("VerifyAccess returned %v, expected %v", err, test.expected)
			}
			if err := errors.Join(store.ClaimDirectory(t.Context(), "a"), store.VerifyConditions(t.Context())); !errors.Is(err, test.expected) {
				t.Errorf("VerifyConditions returned %v, expected %v", err, test.expected)
			}
			objects, listErr := store.List(t.Context(), "")
			if owner, err := store.GetOwner(t.Context()); errors.Join(err, listErr) != nil || owner != "a" || len(objects) != 1 {
				t.Errorf("the owner is %q and the objects are %v, with errors %v and %v; expected only the claim", owner, objects, err, listErr)
			}
		})
	}
}

func TestStoreThatFailsEveryConditionalCreationIsRefused(t *testing.T) {
	store, server := openEmbeddedStore(t, 0)
	handler := server.Config.Handler
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("If-None-Match") != "" {
			http.Error(writer, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
			return
		}
		handler.ServeHTTP(writer, request)
	})
	if err := store.VerifyAccess(t.Context(), "a"); !errors.Is(err, objectstore.ErrNoConditions) {
		t.Errorf("VerifyAccess returned %v, expected %v", err, objectstore.ErrNoConditions)
	}
}
