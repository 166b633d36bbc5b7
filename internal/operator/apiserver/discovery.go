package apiserver

import (
	"context"
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
)

const metaPrefix = "__meta_evac_"

var invalidLabelCharacter = regexp.MustCompile(`[^a-zA-Z0-9_]`)

// targetGroup is an element of a response of Prometheus' HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// AddDiscoveryHandlers adds gRPC reflection and the targets for Prometheus. Any valid credentials may read them.
func (s *Server) AddDiscoveryHandlers(mux *http.ServeMux) {
	handle := func(pattern string, handler http.Handler) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if _, err := s.authorizeCall(request.Context(), request.Header, connect.Spec{IdempotencyLevel: connect.IdempotencyNoSideEffects}); err != nil {
				_ = connect.NewErrorWriter().Write(writer, request, err) // The client has gone.
				return
			}
			handler.ServeHTTP(writer, request)
		})
	}
	reflector := grpcreflect.NewStaticReflector(evacv1connect.EvacServiceName)
	handle(grpcreflect.NewHandlerV1(reflector, connect.WithReadMaxBytes(maxRequestBytes)))
	handle(grpcreflect.NewHandlerV1Alpha(reflector, connect.WithReadMaxBytes(maxRequestBytes)))
	handle("GET /prometheus/vms", newTargetHandler(s.listVMTargets))
	handle("GET /prometheus/hosts", newTargetHandler(s.listHostTargets))
}

// newTargetHandler adds the request's port to each target. After an error, Prometheus keeps its targets.
func newTargetHandler(listTargets func(context.Context) ([]targetGroup, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		port, err := strconv.ParseUint(request.URL.Query().Get("port"), 10, 16)
		if err != nil || port == 0 || len(request.URL.Query()) != 1 {
			http.Error(writer, "the only parameter must be a port from 1 to 65535, as in ?port=9100", http.StatusBadRequest)
			return
		}
		groups, err := listTargets(request.Context())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		for _, group := range groups {
			group.Targets[0] = net.JoinHostPort(group.Targets[0], strconv.FormatUint(port, 10))
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(append([]targetGroup{}, groups...)) // The client has gone.
	}
}

// listVMTargets returns the VMs that should run, so that one that is down fails its scrapes.
func (s *Server) listVMTargets(ctx context.Context) (groups []targetGroup, err error) {
	entries, _, err := s.listEntries(ctx, &evacv1.ListVMsRequest{})
	for _, entry := range entries {
		if record := entry.Record; (record.Intent == vmrecord.IntentRunning || record.IsRestarting) && !entry.IsPendingReplacement() {
			labels := map[string]string{metaPrefix + "vm": record.Spec.Name, metaPrefix + "vm_id": record.ID.String(), metaPrefix + "host": record.Owner.Name}
			for _, key := range slices.Sorted(maps.Keys(record.Spec.Labels)) {
				labels[metaPrefix+"label_"+invalidLabelCharacter.ReplaceAllString(key, "_")] = record.Spec.Labels[key]
			}
			groups = append(groups, targetGroup{[]string{record.Address.String()}, labels})
		}
	}
	return groups, err
}

func (s *Server) listHostTargets(context.Context) (groups []targetGroup, _ error) {
	for _, member := range s.Members.ListMembers() {
		role := "agent"
		if member.Role == membership.RoleGateway {
			role = "gateway"
		}
		labels := map[string]string{metaPrefix + "host": member.Name, metaPrefix + "zone": member.Zone, metaPrefix + "role": role}
		groups = append(groups, targetGroup{[]string{member.Address.Addr().String()}, labels})
	}
	return groups, nil
}
