package objectstore

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	generationHeader      = "X-Goog-Generation"
	generationMatchHeader = "X-Goog-If-Generation-Match"
	// absentGeneration matches if no object has the name.
	absentGeneration = "0"
	unsignedPayload  = "UNSIGNED-PAYLOAD"
)

func isGoogleEndpoint(endpoint string) bool {
	return (&url.URL{Host: endpoint}).Hostname() == "storage.googleapis.com"
}

// generationTranslator gives Google Cloud Storage the conditional puts of S3. That store applies If-Match and
// If-None-Match only to reads, so the generation of an object stands in for its entity tag. It refuses a request that has
// both x-amz- and x-goog- headers, so a conditional put is signed again, with Google's variant of the signature.
type generationTranslator struct {
	next        http.RoundTripper
	credentials Credentials
}

func (t generationTranslator) RoundTrip(request *http.Request) (*http.Response, error) {
	generation := strings.Trim(request.Header.Get("If-Match"), `"`)
	if request.Header.Get("If-None-Match") == "*" {
		generation = absentGeneration
	}
	if request.Method == http.MethodPut && generation != "" {
		request = request.Clone(request.Context())
		maps.DeleteFunc(request.Header, func(name string, _ []string) bool {
			return strings.HasPrefix(name, "X-Amz-") || strings.HasPrefix(name, "If-")
		})
		request.Header.Set(generationMatchHeader, generation)
		signGoogleRequest(request, t.credentials, time.Now())
	}
	response, err := t.next.RoundTrip(request)
	// Without a generation the tag stays, and the store rejects the put that names it.
	if err == nil && response.Header.Get(generationHeader) != "" {
		response.Header.Set("ETag", `"`+response.Header.Get(generationHeader)+`"`)
	}
	return response, err
}

// signGoogleRequest signs the host and the x-goog- headers of a request without a query, by GOOG4-HMAC-SHA256.
func signGoogleRequest(request *http.Request, credentials Credentials, now time.Time) {
	const algorithm = "GOOG4-HMAC-SHA256"
	timestamp, scope := now.UTC().Format("20060102T150405Z"), now.UTC().Format("20060102")+"/auto/storage/goog4_request"
	request.Header.Set("X-Goog-Date", timestamp)
	request.Header.Set("X-Goog-Content-Sha256", unsignedPayload)
	values := map[string]string{"host": request.Host}
	for name := range request.Header {
		if strings.HasPrefix(name, "X-Goog-") {
			values[strings.ToLower(name)] = request.Header.Get(name)
		}
	}
	names := slices.Sorted(maps.Keys(values))
	canonical := fmt.Appendf(nil, "%s\n%s\n\n", request.Method, s3utils.EncodePath(request.URL.Path))
	for _, name := range names {
		canonical = fmt.Appendf(canonical, "%s:%s\n", name, values[name])
	}
	canonical = fmt.Appendf(canonical, "\n%s\n%s", strings.Join(names, ";"), unsignedPayload)
	// Each part of the scope derives the key for the next, and the last key signs the request.
	digest := []byte("GOOG4" + credentials.SecretAccessKey)
	for _, message := range append(strings.Split(scope, "/"), fmt.Sprintf("%s\n%s\n%s\n%x", algorithm, timestamp, scope, sha256.Sum256(canonical))) {
		mac := hmac.New(sha256.New, digest)
		mac.Write([]byte(message))
		digest = mac.Sum(nil)
	}
	request.Header.Set("Authorization", fmt.Sprintf("%s Credential=%s/%s, SignedHeaders=%s, Signature=%x", algorithm, credentials.AccessKeyID, scope, strings.Join(names, ";"), digest))
}
