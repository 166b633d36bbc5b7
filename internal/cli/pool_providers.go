package cli

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/poolcontrol/provider"
)

const poolProviderUsage = "`NAME=exec:PROGRAM` or NAME=unix:SOCKET; makes this on-demand agent a controller of the host pools; repeatable"

// parsePoolProviders takes the values of --pool-provider.
func parsePoolProviders(texts []string, isOnDemand bool) (map[string]provider.Provider, error) {
	if len(texts) > 0 && !isOnDemand {
		return nil, errors.New("--pool-provider needs --lifecycle on-demand, because a controller signs join tokens")
	}
	providers := map[string]provider.Provider{}
	for _, text := range texts {
		name, target, _ := strings.Cut(strings.TrimSpace(text), "=")
		created, err := newPoolProvider(target)
		if providers[name] != nil {
			err = errors.New("its name is repeated")
		} else if err == nil {
			err = vmrecord.ValidateName("its name", name)
		}
		if err != nil {
			return nil, fmt.Errorf("--pool-provider %.80q: %w", text, err)
		}
		providers[name] = created
	}
	return providers, nil
}

func newPoolProvider(target string) (provider.Provider, error) {
	switch kind, path, _ := strings.Cut(target, ":"); {
	case kind == "exec" && filepath.IsAbs(path):
		_, err := exec.LookPath(path)
		return provider.NewExec(path), err
	case kind == "unix" && filepath.IsAbs(path):
		return provider.NewSocket(path), nil
	}
	return nil, errors.New("expected NAME=exec:PROGRAM or NAME=unix:SOCKET, with an absolute path")
}
