package notice

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"
)

const gcpPreemptedPath = "/computeMetadata/v1/instance/preempted"

// gcpSource reads the preemption flag of a Compute Engine instance.
type gcpSource struct {
	client *metadataClient
	notice time.Duration
}

func (s *gcpSource) pollSource(ctx context.Context) (observation, error) {
	body, err := s.client.fetchMetadata(ctx, metadataRequest{method: http.MethodGet, path: gcpPreemptedPath, headerName: "Metadata-Flavor", headerValue: "Google"})
	if err != nil {
		return observation{}, err
	}
	switch strings.TrimSpace(string(body)) {
	case "TRUE":
		return observation{estimatedNotice: s.notice}, nil
	case "FALSE":
		return observation{}, nil
	}
	return observation{}, fmt.Errorf("%s is %.40q, expected TRUE or FALSE", gcpPreemptedPath, body)
}
