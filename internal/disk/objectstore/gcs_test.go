package objectstore

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// The expected signature is from the tests of another implementation, the Lua module resty.gcs-signature.
func TestGoogleSignatureEqualsThatOfAnotherImplementation(t *testing.T) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://example.com/foo/bar", nil)
	signGoogleRequest(request, Credentials{AccessKeyID: "XXXXX", SecretAccessKey: "YYYYY"}, time.Unix(1732156539, 0))
	if actual, expected := request.Header.Get("Authorization"), "528346f587a0b46433f92d583f3148b88a5117bf26131f328553789feb433028"; !strings.HasSuffix(actual, expected) {
		t.Errorf("the header is %q, expected the signature %s", actual, expected)
	}
}

// googleObjectServer answers in the process, as Google Cloud Storage does for one object.
type googleObjectServer struct {
	generation int
	content    []byte
}

func (s *googleObjectServer) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, expected := httptest.NewRecorder(), request.Header.Get(generationMatchHeader)
	switch {
	case expected != "" && (request.Header.Get("X-Amz-Date") != "" || !strings.Contains(request.Header.Get("Authorization"), "x-goog-if-generation-match")):
		recorder.WriteHeader(http.StatusBadRequest)
	case request.Method == http.MethodGet:
		recorder.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(s.content)))
		recorder.Header().Set(generationHeader, fmt.Sprint(s.generation))
		http.ServeContent(recorder, request, "", time.Now(), strings.NewReader(string(s.content)))
	case expected != "" && expected != fmt.Sprint(s.generation):
		recorder.WriteHeader(http.StatusPreconditionFailed)
	default:
		s.generation++
		s.content, _ = io.ReadAll(request.Body)
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestConditionalPutOnGoogleCloudStorageNamesTheGeneration(t *testing.T) {
	location, err := ParseURL("https://storage.googleapis.com/bucket")
	if err != nil {
		t.Fatal(err)
	}
	server := &googleObjectServer{}
	bucket, err := openBucketOver(server, location, Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}, credentials.NewStaticV4("id", "secret", ""))
	if err != nil {
		t.Fatal(err)
	}
	requirePut := func(content string, condition Condition, expected error) {
		t.Helper()
		digest := md5.Sum([]byte(content))
		if err := bucket.Put(t.Context(), "a", strings.NewReader(content), int64(len(content)), digest[:], condition); !errors.Is(err, expected) {
			t.Fatalf("the put of %q under %+v returned %v, expected %v", content, condition, err, expected)
		}
	}
	requirePut("first", Condition{IsAbsent: true}, nil)
	requirePut("late", Condition{IsAbsent: true}, ErrConflict)
	body, err := bucket.GetRange(t.Context(), "a", 0, 100)
	if err != nil {
		t.Fatal(err)
	}
	_ = body.Close()
	requirePut("second", Condition{EntityTag: body.EntityTag}, nil)
	requirePut("late", Condition{EntityTag: body.EntityTag}, ErrConflict)
	if string(server.content) != "second" {
		t.Errorf("the object is %q, expected %q", server.content, "second")
	}
}
