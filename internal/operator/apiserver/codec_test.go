package apiserver

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"evac/internal/network/pki"
)

// The server has no dependencies, so a request that reaches its handler panics.
func TestUnknownFieldsAndEnumValuesAreInvalid(t *testing.T) {
	authority := createAuthority(t)
	prefix, handler := New(Config{Authority: authority}).NewHandler()
	for _, test := range []struct{ method, contentType, body, expected string }{
		{"CordonHost", "json", `{"name":"c-1","cordon":true}`, "cordon"},
		{"RecoverGroups", "json; charset=utf-8", `{"name":"lobby"}`, "name"},
		{"MigrateVM", "json;charset=UTF-8", `{"name":"db","target":"b-0"}`, "target"},
		{"CreateVM", "json", `{"spec":{"name":"db","label":{}}}`, "label"},
		{"ListVMs", "json", `{"state":"RUNNING"}`, "RUNNING"},
		{"ListVMs", "json", `{"state":99}`, "unknown value 99"},
		{"ListVMs", "proto", "\x18\x63", "unknown value 99"},
		{"DrainHost", "proto", "\x98\x06\x01", "unknown field number 99"},
		{"UpdateVM", "proto", "\x0a\x03\x98\x06\x01", "unknown field number 99"},
		{"ExportDisk", "connect+json", "\x00\x00\x00\x00\x0a" + `{"vm":"a"}`, "vm"},
		{"ImportDisk", "connect+proto", "\x00\x00\x00\x00\x03\x98\x06\x01", "unknown field number 99"},
	} {
		request := httptest.NewRequest(http.MethodPost, prefix+test.method, strings.NewReader(test.body))
		request.Header.Set("Content-Type", "application/"+test.contentType)
		request.Header.Set("Authorization", "Bearer "+createToken(t, authority, pki.RoleAdmin))
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		requireCode(t, test.method, response, "invalid_argument")
		if !strings.Contains(response.Body.String(), test.expected) {
			t.Errorf("%s: the error %s does not name %q", test.method, response.Body, test.expected)
		}
	}
}
