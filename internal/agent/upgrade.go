package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"evac/internal/cluster/clusterversion"
	"evac/internal/cluster/membership"
	"evac/internal/format/version"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

// releaseProbeTimeout is what a silent address adds to the first start of a node, and to the stall of an upgrade.
const releaseProbeTimeout = 2 * time.Second

// validateClusterRelease returns version.ErrUnsupported if the data directory belongs to a later release, or if the node
// would convert it while a seed or a former member still runs an earlier one. It writes nothing.
func (c JoinConfig) validateClusterRelease(ctx context.Context, authority *pki.Authority) error {
	state, err := clusterversion.LoadDirectoryState(vfs.Default, c.DataDirectory, version.Supported)
	if errors.Is(err, version.ErrUnsupported) {
		return err
	} else if state.Committed != 0 {
		return nil
	}
	cached := membership.ListCachedAddresses(vfs.Default, c.DataDirectory)
	earlierProtocols := transport.ListProtocols(version.Range{Min: version.V1, Max: version.Supported.Min - 1})
	ctx, cancel := context.WithTimeout(ctx, releaseProbeTimeout)
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	for _, address := range slices.Concat(c.Seeds, cached[:min(len(cached), maxCachedAddressCount)]) {
		probes.Go(func() error {
			if _, _, err := authority.IdentifyNode(ctx, c.Source, address, earlierProtocols...); err == nil {
				return version.Supported.DescribeEarlierNode(address)
			}
			return nil
		})
	}
	return probes.Wait()
}
