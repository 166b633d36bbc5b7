package transport

import (
	"fmt"
	"strings"

	"evac/internal/format/version"
	"evac/internal/network/pki"
)

// peerProtocolPrefix and a cluster version form an ALPN protocol.
const peerProtocolPrefix = "evac-peer/"

// GetVersions returns the local node's view of the cluster version. It is never nil.
func (t *Transport) GetVersions() *version.Tracker { return t.config.Versions }

// ListProtocols returns the ALPN protocols of versions.
func ListProtocols(versions version.Range) (protocols []string) {
	for number := versions.Min; number <= versions.Max; number++ {
		protocols = append(protocols, fmt.Sprint(peerProtocolPrefix, number))
	}
	return protocols
}

// listAcceptedProtocols admits only dialers that support the cluster version, or any version of the
// local node while that is unknown.
func (t *Transport) listAcceptedProtocols() []string {
	accepted := t.config.Versions.GetSupportedRange()
	if current := t.config.Versions.GetClusterVersion(); current != 0 {
		accepted = version.Range{Min: current, Max: current}
	}
	return append(ListProtocols(accepted), pki.JoinProtocol)
}

// explainHandshakeError names the cause of the TLS alert no_application_protocol, for which crypto/tls
// exports no error value.
func (t *Transport) explainHandshakeError(err error) error {
	if !strings.Contains(err.Error(), "no application protocol") {
		return err
	}
	return fmt.Errorf("its cluster version is not among the versions that this release supports (%s): %w", t.config.Versions.GetSupportedRange(), err)
}
