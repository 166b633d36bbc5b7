package pki

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/format/wire"
)

func createTestAuthority(t testing.TB) *Authority {
	authority, err := CreateAuthority(Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/16"), GroupSize: 5})
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func TestSavedAuthorityLoadsUnchanged(t *testing.T) {
	directory, saved := filepath.Join(t.TempDir(), "data"), createTestAuthority(t)
	if _, err := LoadAuthority(vfs.Default, directory); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("error is %v, expected fs.ErrNotExist", err)
	}
	if err := saved.Save(vfs.Default, directory); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadAuthority(vfs.Default, directory)
	if err != nil {
		t.Fatal(err)
	}
	if loaded.GetClusterID() != saved.GetClusterID() || loaded.GetSettings() != saved.GetSettings() || loaded.GetKeyring("a").GetKeys()[0] != saved.GetKeyring("a").GetKeys()[0] {
		t.Error("the loaded authority differs from the saved one")
	}
	if info, err := os.Stat(filepath.Join(directory, AgentFile)); err != nil || info.Mode() != 0o600 {
		t.Errorf("file info is %v with error %v, expected mode 0600", info, err)
	}
}

func TestBearerTokenIsBoundToClusterTypeAndLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createTestAuthority(t)
		credentials, _ := authority.CreateCredentials(RoleReadOnly, time.Hour)
		if token, err := authority.VerifyBearerToken(credentials.Token); err != nil || token.Role != RoleReadOnly {
			t.Fatalf("role is %s with error %v, expected %s", token.Role, err, RoleReadOnly)
		}
		time.Sleep(time.Hour + time.Second)
		foreign, _ := createTestAuthority(t).CreateCredentials(RoleAdmin, time.Hour)
		joinToken, _ := authority.CreateJoinToken(time.Hour)
		for name, token := range map[string]string{"expired": credentials.Token, "foreign": foreign.Token, "join": joinToken, "empty": ""} {
			if _, err := authority.VerifyBearerToken(token); !errors.Is(err, ErrInvalidToken) {
				t.Errorf("%s token: error is %v, expected ErrInvalidToken", name, err)
			}
		}
	})
}

func FuzzParseUntrustedInput(f *testing.F) {
	authority, foreign := createTestAuthority(f), createTestAuthority(f)
	credentials, _ := foreign.CreateCredentials(RoleAdmin, time.Hour)
	f.Add([]byte(credentials.Token))
	f.Add(wire.Encode(foreign.buildRecord()))
	f.Add(wire.Encode(foreign.BuildRequest(Node{Host: 1}, Cursor{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := authority.VerifyBearerToken(string(data)); err == nil {
			t.Errorf("token %q was accepted", data)
		}
		if decoded, err := decodeAuthority(data); err == nil && len(decoded.ListKeys()) == 0 {
			t.Error("an authority without a key was accepted")
		}
		if request, err := wire.Decode[Message](data); err == nil {
			if _, _ = authority.ServeRequest(Node{}, 1, request); len(authority.ListKeys()) != 1 {
				t.Error("an unsigned key was accepted")
			}
		}
	})
}
