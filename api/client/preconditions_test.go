package client

import (
	"context"
	"errors"
	"io"
	"reflect"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
)

func TestEveryUnaryCallSendsItsPreconditions(t *testing.T) {
	vm := &evacv1.VM{Id: "1", Revision: 2, Epoch: 3, Spec: &evacv1.VMSpec{Name: "subject"}}
	var sent protoreflect.Message
	answerLookups := connect.UnaryInterceptorFunc(func(connect.UnaryFunc) connect.UnaryFunc {
		return func(_ context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			sent = request.Any().(proto.Message).ProtoReflect()
			switch request.Any().(type) {
			case *evacv1.ListVMsRequest:
				return connect.NewResponse(&evacv1.ListVMsResponse{Vms: []*evacv1.VM{vm}}), nil
			case *evacv1.ListSnapshotsRequest:
				return connect.NewResponse(&evacv1.ListSnapshotsResponse{VmId: vm.Id, Snapshots: []*evacv1.Snapshot{{Version: 5}}}), nil
			case *evacv1.ListImagesRequest:
				return connect.NewResponse(&evacv1.ListImagesResponse{Images: []*evacv1.Image{{Id: "6", Name: vm.Spec.Name}}}), nil
			case *evacv1.GetHostRequest:
				return connect.NewResponse(&evacv1.GetHostResponse{Host: &evacv1.Host{Id: "4", Revision: 7}}), nil
			case *evacv1.GetSettingsRequest:
				return connect.NewResponse(&evacv1.GetSettingsResponse{Settings: &evacv1.Settings{Revision: 8}}), nil
			}
			return nil, errors.ErrUnsupported
		}
	})
	c := &Client{EvacServiceClient: evacv1connect.NewEvacServiceClient(nil, "https://"+ServerName, connect.WithInterceptors(answerLookups))}
	methods := evacv1.File_evac_v1_evac_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		if method.IsStreamingClient() || method.IsStreamingServer() {
			continue
		}
		call, fields := reflect.ValueOf(c).MethodByName(string(method.Name())), method.Input().Fields()
		request := reflect.New(call.Type().In(1).Elem())
		name := protoreflect.ValueOfString(vm.Spec.Name)
		for fieldName, value := range map[protoreflect.Name]protoreflect.Value{"name": name, "vm": name, "spec": protoreflect.ValueOfMessage(vm.Spec.ProtoReflect())} {
			if field := fields.ByName(fieldName); field != nil {
				request.Interface().(proto.Message).ProtoReflect().Set(field, value)
			}
		}
		if retained, ok := request.Interface().(*evacv1.DeleteRetainedObjectsRequest); ok {
			retained.VmId = vm.Id // The VM no longer has a name, so its ID is the subject of the call.
		}
		call.Call([]reflect.Value{reflect.ValueOf(t.Context()), request})
		for _, fieldName := range []protoreflect.Name{"vm_id", "host_id", "revision", "epoch", "version", "image_id"} {
			if field := fields.ByName(fieldName); field != nil && !sent.Has(field) {
				t.Errorf("%s was sent without %s", method.Name(), fieldName)
			}
		}
	}
}

func TestBrokenConnectionIsUnavailable(t *testing.T) {
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, test := range []struct {
		ctx      context.Context
		err      error
		expected connect.Code
	}{
		{t.Context(), connect.NewError(connect.CodeCanceled, syscall.ECONNRESET), connect.CodeUnavailable},
		{t.Context(), connect.NewError(connect.CodeInternal, io.ErrUnexpectedEOF), connect.CodeUnavailable},
		{t.Context(), connect.NewWireError(connect.CodeInvalidArgument, errors.ErrUnsupported), connect.CodeInvalidArgument},
		{canceledCtx, connect.NewError(connect.CodeCanceled, context.Canceled), connect.CodeCanceled},
	} {
		if code := connect.CodeOf(classifyError(test.ctx, test.err)); code != test.expected {
			t.Errorf("%v has the code %s, expected %s", test.err, code, test.expected)
		}
	}
}
