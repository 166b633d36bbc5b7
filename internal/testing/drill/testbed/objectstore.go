package testbed

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"evac/internal/testing/s3server"
)

const (
	// ObjectStoreName is the name of the node that runs the S3 server. It has no zone, and its link is not capped.
	ObjectStoreName = "object-store"
	// DataKeyFileName is the name of the data key in ClusterConfig.SecretDirectory.
	DataKeyFileName = "object-store.key"
)

// ObjectStoreEnvironment holds static credentials, which the S3 server does not check.
var ObjectStoreEnvironment = []string{"AWS_ACCESS_KEY_ID=testbed", "AWS_SECRET_ACCESS_KEY=testbed", "AWS_SESSION_TOKEN="}

// GetObjectStoreURL returns the value of --object-store for the node of GetObjectStore.
func GetObjectStoreURL(node Node) string {
	return "http://" + formatAddress(node.Address, nodePort) + "/" + s3server.BucketName
}

// GetObjectStore implements Launcher.
func (l *LocalLauncher) GetObjectStore() (Node, bool) {
	node, err := l.getNode(ObjectStoreName)
	return node.Node, err == nil
}

// getObjectStoreOptions returns the additional arguments and the environment of evac init.
func (l *LocalLauncher) getObjectStoreOptions() (arguments, environment []string) {
	if node, exists := l.GetObjectStore(); exists {
		arguments = []string{"--object-store", GetObjectStoreURL(node), "--object-store-key", filepath.Join(l.config.SecretDirectory, DataKeyFileName)}
	}
	return arguments, append(os.Environ(), ObjectStoreEnvironment...)
}

// launchObjectStore returns when the server accepts connections.
func (l *LocalLauncher) launchObjectStore(ctx context.Context, node Node) error {
	address := formatAddress(node.Address, nodePort)
	err := l.testbed.Start(ctx, node.Name, []string{
		l.config.Executable, "drill", "object-store", "--listen", address, "--data-dir", node.DataDirectory,
		"--max-rate", strconv.FormatInt(l.config.ObjectStoreRate, 10),
	})
	if err != nil {
		return err
	}
	return retryUntilSuccess(ctx, func(ctx context.Context) error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}
