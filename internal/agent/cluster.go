package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/workqueue"
	"evac/internal/network/pki"
)

// The files that InitCluster leaves in the data directory for the operator.
const (
	JoinTokenFile   = "join-token"
	CredentialsFile = "admin-credentials.json"
)

const (
	// DefaultJoinTokenTTL and DefaultCredentialsTTL are the lifetimes of those files.
	DefaultJoinTokenTTL   = 30 * 24 * time.Hour
	DefaultCredentialsTTL = 365 * 24 * time.Hour

	joinRetryDelay = 250 * time.Millisecond
	joinTimeout    = 5 * time.Second
)

// InitCluster creates a cluster whose first agent will use dataDirectory, and returns its ID.
func InitCluster(dataDirectory string, settings pki.Settings) (string, error) {
	if entries, _ := os.ReadDir(dataDirectory); len(entries) > 1 || (len(entries) == 1 && entries[0].Name() != "lost+found") {
		return "", fmt.Errorf("data directory %s is not empty; a cluster is created once, and other hosts join it with evac agent --join", dataDirectory)
	}
	authority, err := pki.CreateAuthority(settings)
	if err != nil {
		return "", err
	}
	token, err := authority.CreateJoinToken(DefaultJoinTokenTTL)
	if err != nil {
		return "", err
	}
	credentials, err := authority.CreateCredentials(pki.RoleAdmin, DefaultCredentialsTTL)
	if err != nil {
		return "", err
	}
	if err := createPrivateDirectory(dataDirectory); err != nil {
		return "", err
	}
	if err := errors.Join(
		BootstrapCatalog(vfs.Default, dataDirectory),
		durable.ReplaceFile(vfs.Default, filepath.Join(dataDirectory, JoinTokenFile), []byte(token+"\n")),
		credentials.Save(filepath.Join(dataDirectory, CredentialsFile)),
	); err != nil {
		return "", err
	}
	return authority.GetClusterID(), authority.Save(dataDirectory)
}

func createPrivateDirectory(path string) error {
	if err := durable.CreateDirectory(vfs.Default, path); err != nil {
		return err
	}
	return os.Chmod(path, 0o700)
}

// JoinCluster returns the authority in dataDirectory. A node that has none obtains it from one of
// seeds with the token in tokenFile, and keeps trying while none answers.
func JoinCluster(ctx context.Context, dataDirectory, tokenFile string, seeds []string, logger *slog.Logger) (*pki.Authority, error) {
	if err := createPrivateDirectory(dataDirectory); err != nil {
		return nil, err
	}
	authority, err := pki.LoadAuthority(dataDirectory)
	if !errors.Is(err, fs.ErrNotExist) {
		return authority, err
	}
	if tokenFile == "" || len(seeds) == 0 {
		return nil, fmt.Errorf("data directory %s belongs to no cluster; pass --join and --token-file, or run evac init to create a cluster", dataDirectory)
	}
	token, err := os.ReadFile(tokenFile)
	if err != nil {
		return nil, fmt.Errorf("read the join token: %w", err)
	}
	for attempt := 0; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, joinTimeout)
		authority, err = pki.Join(attemptCtx, strings.TrimSpace(string(token)), seeds)
		cancel()
		if err == nil {
			return authority, authority.Save(dataDirectory)
		}
		if errors.Is(err, pki.ErrInvalidToken) {
			return nil, fmt.Errorf("join with the token in %s: %w", tokenFile, err)
		}
		if attempt%40 == 4 {
			logger.Warn("cannot join the cluster yet", "seeds", seeds, "error", err)
		}
		if err := workqueue.Sleep(ctx, joinRetryDelay); err != nil {
			return nil, err
		}
	}
}
