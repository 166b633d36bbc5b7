package apiserver

import (
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
)

var preconditionRequirement = catalog.Setting[bool]{Name: "require-preconditions"}

// preconditionFields has the names that every request uses for its preconditions.
var preconditionFields = []protoreflect.Name{"vm_id", "host_id", "image_id", "revision", "epoch", "version"}

// listMissingPreconditions returns the precondition fields that request has and leaves empty.
func listMissingPreconditions(request proto.Message) (names []string) {
	if recovery, isRecovery := request.(*evacv1.RecoverGroupsRequest); isRecovery && recovery.Vm == "" {
		return nil // It names no VM.
	}
	message := request.ProtoReflect()
	for _, name := range preconditionFields {
		if field := message.Descriptor().Fields().ByName(name); field != nil && !message.Has(field) {
			names = append(names, string(name))
		}
	}
	return names
}

// validateRequiredPreconditions reads the cached setting, so that a notice does not wait for the catalog.
func (s *Server) validateRequiredPreconditions(spec connect.Spec, request any) error {
	names := listMissingPreconditions(request.(proto.Message))
	if len(names) == 0 || spec.IdempotencyLevel == connect.IdempotencyNoSideEffects {
		return nil
	}
	if isRequired, _ := preconditionRequirement.GetCached(s.Catalog); isRequired {
		return newError(connect.CodeInvalidArgument, "the cluster has the setting require_preconditions, and the request lacks %s; it was not executed", strings.Join(names, " and "))
	}
	return nil
}
