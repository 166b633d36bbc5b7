package client

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/iotest"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
)

// brokenBodyClient answers each request with headers, and then loses its connection.
type brokenBodyClient struct{}

func (brokenBodyClient) Do(request *http.Request) (*http.Response, error) {
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Type": request.Header["Content-Type"]},
		Body: io.NopCloser(iotest.ErrReader(errors.New("http2: client connection lost"))),
	}, nil
}

func TestStreamThatBreaksBetweenMessagesIsUnavailable(t *testing.T) {
	stream, err := evacv1connect.NewEvacServiceClient(brokenBodyClient{}, "https://agent.invalid").ExportDisk(t.Context(), &evacv1.ExportDiskRequest{Name: "db"})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	stream.Receive()
	if err := classifyError(t.Context(), stream.Err()); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the error is %v, expected the code %v", err, connect.CodeUnavailable)
	}
}
