package pki

import (
	"crypto/x509"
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
	if loaded.GetClusterID() != saved.GetClusterID() || loaded.GetSettings() != saved.GetSettings() || loaded.DeriveKey("a") != saved.DeriveKey("a") {
		t.Error("the loaded authority differs from the saved one")
	}
	if info, err := os.Stat(filepath.Join(directory, authorityFileName)); err != nil || info.Mode() != 0o600 {
		t.Errorf("file info is %v with error %v, expected mode 0600", info, err)
	}
}

func TestBearerTokenIsBoundToClusterTypeAndLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createTestAuthority(t)
		credentials, _ := authority.CreateCredentials(RoleReadOnly, time.Hour)
		if role, err := authority.VerifyBearerToken(credentials.Token); err != nil || role != RoleReadOnly {
			t.Fatalf("role is %s with error %v, expected %s", role, err, RoleReadOnly)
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

func TestCertificateStaysValidForSkewedClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createTestAuthority(t)
		config := authority.GetNodeTLSConfig(7)
		for range 20 {
			certificate, err := config.GetCertificate(nil)
			if err != nil {
				t.Fatal(err)
			}
			leaf, _ := x509.ParseCertificate(certificate.Certificate[0])
			for _, skew := range []time.Duration{-maxClockSkew, maxClockSkew} {
				if _, err := leaf.Verify(x509.VerifyOptions{Roots: authority.pool, DNSName: GetNodeName(7), CurrentTime: time.Now().Add(skew)}); err != nil {
					t.Fatalf("skew %s: %v", skew, err)
				}
			}
			time.Sleep(5 * time.Hour)
		}
	})
}

func FuzzParseUntrustedInput(f *testing.F) {
	authority, foreign := createTestAuthority(f), createTestAuthority(f)
	credentials, _ := foreign.CreateCredentials(RoleAdmin, time.Hour)
	f.Add([]byte(credentials.Token))
	f.Add(wire.Encode(foreign.record))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := authority.VerifyBearerToken(string(data)); err == nil {
			t.Errorf("token %q was accepted", data)
		}
		if decoded, err := decodeAuthority(data); err == nil && decoded.record.Version != authorityVersion {
			t.Errorf("authority version %d was accepted", decoded.record.Version)
		}
	})
}
