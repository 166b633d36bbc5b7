package vmrecord

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
)

const (
	// MaxBootTextBytes bounds the user data, and the sum of the SSH keys.
	MaxBootTextBytes  = 16 << 10
	maxDNSServerCount = 3
)

// BootData is what a guest configures itself from.
type BootData struct {
	SSHKeys    []string `cbor:"1,keyasint,omitempty"`
	UserData   string   `cbor:"2,keyasint,omitempty"`
	DNSServers []string `cbor:"3,keyasint,omitempty"`
}

// Equal reports whether all fields are equal.
func (b BootData) Equal(other BootData) bool {
	return slices.Equal(b.SSHKeys, other.SSHKeys) && b.UserData == other.UserData && slices.Equal(b.DNSServers, other.DNSServers)
}

// IsZero reports whether no field is set.
func (b BootData) IsZero() bool { return b.Equal(BootData{}) }

// Validate never quotes a key, which may be a private one by mistake.
func (b BootData) Validate() error {
	if keyBytes := len(strings.Join(b.SSHKeys, "")); max(keyBytes, len(b.UserData)) > MaxBootTextBytes {
		return fmt.Errorf("the SSH keys have %d bytes and the user data %d, expected at most 16 KiB each", keyBytes, len(b.UserData))
	}
	for index, key := range b.SSHKeys {
		if _, _, _, _, err := ssh.ParseAuthorizedKey([]byte(key)); err != nil || strings.ContainsAny(key, "\r\n") {
			return fmt.Errorf("SSH key %d is not one public key in the format of authorized_keys", index+1)
		}
	}
	if len(b.DNSServers) > maxDNSServerCount {
		return fmt.Errorf("%d DNS servers exceed the limit of %d", len(b.DNSServers), maxDNSServerCount)
	}
	for _, server := range b.DNSServers {
		if address, _ := netip.ParseAddr(server); !address.Is4() {
			return fmt.Errorf("DNS server %.40q is not an IPv4 address", server)
		}
	}
	return nil
}
