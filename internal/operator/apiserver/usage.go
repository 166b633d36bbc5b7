package apiserver

import (
	"context"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/operator/cost"
)

// GetUsage implements the API call of the same name.
func (s *Server) GetUsage(ctx context.Context, _ *evacv1.GetUsageRequest) (*evacv1.GetUsageResponse, error) {
	usage, err := s.Meter.CollectUsage(ctx)
	store := s.Objects.GetStore()
	if err != nil || store == nil {
		return usage, err
	}
	entries, _, err := s.listEntries(ctx, &evacv1.ListVMsRequest{})
	if err != nil {
		return nil, err
	}
	var prefixes []string
	for _, entry := range entries {
		prefixes = append(prefixes, checkpoint.GetDiskPrefix(entry.Record.ID))
	}
	diskBytes, err := cost.EstimateStoredBytes(ctx, store, prefixes)
	if err != nil {
		return nil, err
	}
	imageBytes, err := cost.EstimateStoredBytes(ctx, store, []string{image.Prefix})
	usage.ObjectStoreBytes = diskBytes + imageBytes
	return usage, err
}
