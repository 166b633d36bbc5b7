package apiserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/network/pki"
)

type userDataService struct {
	evacv1connect.UnimplementedEvacServiceHandler
}

func newVMWithUserData() *evacv1.VM {
	return &evacv1.VM{Spec: &evacv1.VMSpec{Name: "db", UserData: "secret-next"}, ActiveSpec: &evacv1.VMSpec{UserData: "secret-active"}}
}

func (userDataService) GetVM(context.Context, *evacv1.GetVMRequest) (*evacv1.GetVMResponse, error) {
	return &evacv1.GetVMResponse{Vm: newVMWithUserData()}, nil
}

func (userDataService) ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error) {
	return &evacv1.ListVMsResponse{Vms: []*evacv1.VM{{}, newVMWithUserData()}}, nil
}

func containsSpec(message protoreflect.MessageDescriptor, visited map[protoreflect.FullName]bool) bool {
	if visited[message.FullName()] {
		return false
	}
	visited[message.FullName()] = true
	for index := range message.Fields().Len() {
		if field := message.Fields().Get(index).Message(); field != nil && containsSpec(field, visited) {
			return true
		}
	}
	return message.Name() == "VMSpec"
}

// The test fails for a new read-only call that returns a spec, until userDataService implements it.
func TestOnlyAdminReadsUserData(t *testing.T) {
	authority := createAuthority(t)
	server := New(Config{Authority: authority})
	prefix, handler := evacv1connect.NewEvacServiceHandler(userDataService{}, connect.WithInterceptors(interceptor{server.interceptCall, server}))
	for _, method := range listMethods() {
		if !slices.Contains(readOnlyCalls, method.Name()) || !containsSpec(method.Output(), map[protoreflect.FullName]bool{}) {
			continue
		}
		for role, expectedCount := range map[pki.Role]int{pki.RoleAdmin: 2, pki.RoleReadOnly: 0} {
			request, response := httptest.NewRequest(http.MethodPost, prefix+string(method.Name()), strings.NewReader("{}")), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/json")
			request.Header.Set("Authorization", "Bearer "+createToken(t, authority, role))
			handler.ServeHTTP(response, request)
			if body := response.Body.String(); !strings.Contains(body, `"db"`) || strings.Count(body, "secret") != expectedCount {
				t.Errorf("%s returned %s for role %v, expected the VM and %d values of user data", method.Name(), body, role, expectedCount)
			}
		}
	}
}
