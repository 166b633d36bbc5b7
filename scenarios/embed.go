// Package scenarios embeds the drill scenarios, so that an installed evac can run them by name.
package scenarios

import "embed"

// Files holds NAME.yaml for each scenario.
//
//go:embed *.yaml
var Files embed.FS
