package apiserver

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/network/pki"
)

// readOnlyCalls is independent of the proto options, so that a wrong option fails the test.
var readOnlyCalls = []protoreflect.Name{"GetVM", "ListVMs", "ListVMActivity", "ListAddressPools", "ListHostPools", "ListHosts", "ListTokens", "ListKeys", "GetHost", "PlanEvacuation", "GetStatus", "GetSettings", "ListEvents", "ListSnapshots", "ListImages", "ListRetainedObjects", "GetUsage", "ValidateVMSpec"}

func listMethods() (methods []protoreflect.MethodDescriptor) {
	descriptors := evacv1.File_evac_v1_evac_proto.Services().Get(0).Methods()
	for index := range descriptors.Len() {
		methods = append(methods, descriptors.Get(index))
	}
	return methods
}

func createAuthority(t *testing.T) *pki.Authority {
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 3})
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func createToken(t *testing.T, authority *pki.Authority, role pki.Role) string {
	credentials, err := authority.CreateCredentials(role, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return credentials.Token
}

// sendRequest sends an empty message to a server without dependencies, so a call that passes
// authorization and touches the cluster panics.
func sendRequest(authority *pki.Authority, httpMethod string, method protoreflect.Name, token string) *httptest.ResponseRecorder {
	prefix, handler := New(Config{Authority: authority}).NewHandler()
	body, contentType := "{}", "application/json"
	if descriptor := evacv1.File_evac_v1_evac_proto.Services().Get(0).Methods().ByName(method); descriptor.IsStreamingClient() || descriptor.IsStreamingServer() {
		body, contentType = "\x00\x00\x00\x00\x02{}", "application/connect+json"
	}
	request := httptest.NewRequest(httpMethod, prefix+string(method), strings.NewReader(body))
	if httpMethod == http.MethodGet {
		request = httptest.NewRequest(httpMethod, prefix+string(method)+"?connect=v1&encoding=json&message=%7B%7D", nil)
	}
	request.Header.Set("Content-Type", contentType)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response
}

func requireCode(t *testing.T, description string, response *httptest.ResponseRecorder, expected string) {
	t.Helper()
	if !strings.Contains(response.Body.String(), `"code":"`+expected+`"`) {
		t.Fatalf("%s: status %d and body %q, expected the code %s", description, response.Code, response.Body, expected)
	}
}

func TestReadOnlyTokenChangesNothing(t *testing.T) {
	authority := createAuthority(t)
	token := createToken(t, authority, pki.RoleReadOnly)
	for _, method := range listMethods() {
		if slices.Contains(readOnlyCalls, method.Name()) {
			continue
		}
		requireCode(t, string(method.Name()), sendRequest(authority, http.MethodPost, method.Name(), token), "permission_denied")
		if response := sendRequest(authority, http.MethodGet, method.Name(), token); response.Code != http.StatusMethodNotAllowed {
			t.Errorf("GET %s: status %d, expected 405", method.Name(), response.Code)
		}
	}
	// These two calls fail after authorization and before they touch the cluster.
	requireCode(t, "read-only plan", sendRequest(authority, http.MethodPost, "PlanEvacuation", token), "invalid_argument")
	requireCode(t, "admin create", sendRequest(authority, http.MethodPost, "CreateVM", createToken(t, authority, pki.RoleAdmin)), "invalid_argument")
}

func TestInvalidTokensAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createAuthority(t)
		expiredToken := createToken(t, authority, pki.RoleAdmin)
		time.Sleep(time.Hour + 2*time.Second)
		joinToken, err := authority.CreateJoinToken(time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		for kind, token := range map[string]string{
			"missing": "", "expired": expiredToken, "truncated": createToken(t, authority, pki.RoleAdmin)[:30],
			"join": joinToken, "foreign": createToken(t, createAuthority(t), pki.RoleAdmin),
		} {
			for _, method := range listMethods() {
				requireCode(t, kind+" token for "+string(method.Name()), sendRequest(authority, http.MethodPost, method.Name(), token), "unauthenticated")
			}
			for _, name := range readOnlyCalls {
				requireCode(t, kind+" token for GET "+string(name), sendRequest(authority, http.MethodGet, name, token), "unauthenticated")
			}
		}
	})
}

func TestEveryCallIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, method := range listMethods() {
		if !bytes.Contains(page, []byte("`"+method.Name()+"`")) {
			t.Errorf("docs/api.md does not list %s", method.Name())
		}
	}
}
