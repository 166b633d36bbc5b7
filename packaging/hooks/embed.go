// Package hooks embeds the pool hooks, so that an installed evac can use them in its testbeds.
package hooks

import _ "embed"

// LinuxClaimPool is the shell script for Linux routers.
//
//go:embed linux-claim-pool
var LinuxClaimPool string
