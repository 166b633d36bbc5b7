package transport

// GetClusterID returns the ID of the cluster whose authority authenticates the local host and its peers.
func (t *Transport) GetClusterID() string { return t.config.Authority.GetClusterID() }
