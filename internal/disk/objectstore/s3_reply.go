package objectstore

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// maxXMLReplyBytes exceeds a listing of 1,000 objects with the longest names.
const maxXMLReplyBytes = 16 << 20

// replyValidator turns replies that the S3 client would misread into errors. The client takes any XML for a listing, and
// any 404, such as that of a proxy without a route, for a missing object.
type replyValidator struct{ next http.RoundTripper }

func (v replyValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	isGet := request.Method == http.MethodGet
	switch status := response.StatusCode; {
	case status == http.StatusOK && isGet && request.URL.Query().Has("list-type"):
		err = requireXMLRoot(response, "List") // S3 has ListBucketResult, and some other stores ListBucketV2Result.
	case status == http.StatusNotFound && request.Method != http.MethodHead:
		err = requireXMLRoot(response, "Error")
	case (status == http.StatusOK || status == http.StatusPartialContent) && isGet && request.Header.Get("Range") != "":
		err = validateRange(request, response)
	}
	if err != nil {
		_ = response.Body.Close()
		return nil, fmt.Errorf("the reply with status %d: %w", response.StatusCode, err)
	}
	return response, nil
}

// requireXMLRoot leaves the body readable.
func requireXMLRoot(response *http.Response, expectedPrefix string) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxXMLReplyBytes))
	if err != nil {
		return err
	}
	var root struct{ XMLName xml.Name }
	if xml.Unmarshal(body, &root) != nil || !strings.HasPrefix(root.XMLName.Local, expectedPrefix) {
		return fmt.Errorf("expected an XML element whose name starts with %s, but it has %.200q", expectedPrefix, body)
	}
	_ = response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(body))
	return nil
}

// validateRange requires that the body begins at the requested offset. It derives a missing Content-Length from Content-Range.
func validateRange(request *http.Request, response *http.Response) error {
	var requestedFirst, first, last int64
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &requestedFirst)
	if _, err := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/", &first, &last); err == nil && response.ContentLength < 0 {
		response.ContentLength = last - first + 1
		response.Header.Set("Content-Length", strconv.FormatInt(response.ContentLength, 10))
	}
	if first != requestedFirst {
		return fmt.Errorf("its body begins at offset %d, expected %d", first, requestedFirst)
	}
	return nil
}
