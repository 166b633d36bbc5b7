package apiserver

import (
	"context"
	"encoding/base64"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/format/wire"
)

// ListEvents implements the API call of the same name.
func (s *Server) ListEvents(ctx context.Context, request *evacv1.ListEventsRequest) (*evacv1.ListEventsResponse, error) {
	cursor, err := parseCursor(request.Cursor)
	if err != nil {
		return nil, newError(connect.CodeInvalidArgument, "cursor %.40q is not the next_cursor of a response", request.Cursor)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	history, errs := s.Catalog.ListEvents(ctx, request.Vm, cursor)
	response := &evacv1.ListEventsResponse{NextCursor: base64.RawURLEncoding.EncodeToString(wire.Encode(history.Next))}
	if response.UnavailableCatalogShards, err = convertShardErrors(errs, request.AllowPartial); err != nil {
		return nil, err
	}
	if request.Cursor != "" {
		response.ExpiredEventCount = history.ExpiredCount
	}
	for _, event := range history.Events {
		response.Events = append(response.Events, convertEvent(event))
	}
	return response, nil
}

func parseCursor(text string) (catalog.Cursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || text == "" {
		return catalog.Cursor{}, err
	}
	return wire.Decode[catalog.Cursor](data)
}

// convertShardErrors returns the failed shards if the caller accepts a partial result, and otherwise an error.
func convertShardErrors(errs catalog.ShardErrors, allowsPartial bool) (shards []int32, err error) {
	if !allowsPartial {
		return nil, errs.ToError()
	}
	for _, shard := range errs.ListFailedShards() {
		shards = append(shards, int32(shard))
	}
	return shards, nil
}

func convertEvent(event catalog.Event) *evacv1.Event {
	return &evacv1.Event{
		Id: string(event.ID), Time: timestamppb.New(event.Time), Type: string(event.Type), Vm: event.VM, VmId: ids.FormatOptional(event.VMID),
		Host: event.Host, PreviousHost: event.PreviousHost, Cause: string(event.Cause), Message: event.Message,
		Epoch: uint64(event.Epoch), BootId: ids.FormatOptional(event.BootID), Address: event.FormatAddress(), Labels: event.Labels,
		RestartTime: convertOptionalTime(event.RestartTime),
	}
}
