package transport

import "evac/internal/network/pki"

// GetAuthority returns the keys of the local node.
func (t *Transport) GetAuthority() *pki.Authority { return t.config.Authority }

// GetClusterID returns the ID of the cluster whose authority authenticates the local host and its peers.
func (t *Transport) GetClusterID() string { return t.config.Authority.GetClusterID() }
