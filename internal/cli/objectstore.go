package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent/datadir"
	"evac/internal/base/durable"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
)

// objectStoreFlags select a bucket, its credentials and a data key.
type objectStoreFlags struct{ url, keyPath, credentialSource string }

func (f *objectStoreFlags) registerFlags(command *cobra.Command, keyUsage string) {
	command.Flags().StringVar(&f.url, "object-store", "", "`URL` of a bucket: s3://BUCKET[/PREFIX]?region=REGION or https://HOST/BUCKET[/PREFIX]")
	command.Flags().StringVar(&f.keyPath, "object-store-key", "evac-object-store.key", keyUsage)
	addChoiceFlag(command, &f.credentialSource, "object-store-credentials", "",
		"AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY of this command, or the role of each host's instance", "environment", "instance-role")
}

const newKeyUsage = "`file` with the key that encrypts the objects; it is created if it does not exist"

// loadSecrets validates the flags. If keyOutput is not nil, it creates a missing key file and says so there.
func (f *objectStoreFlags) loadSecrets(keyOutput io.Writer) (secrets objectstore.Secrets, err error) {
	if _, err := objectstore.ParseURL(f.url); err != nil {
		return secrets, newExitError(exitUsage, "--object-store: %w", err)
	}
	if secrets.Credentials.UsesInstanceRole = f.credentialSource == "instance-role"; !secrets.Credentials.UsesInstanceRole {
		secrets.Credentials = objectstore.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
		if secrets.Credentials.Validate() != nil || os.Getenv("AWS_SESSION_TOKEN") != "" {
			return secrets, newExitError(exitUsage, "the cluster needs credentials that do not expire: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY "+
				"without AWS_SESSION_TOKEN, or pass --object-store-credentials instance-role")
		}
	}
	text, err := os.ReadFile(f.keyPath)
	if errors.Is(err, fs.ErrNotExist) && keyOutput != nil {
		text = []byte(objectstore.FormatKey(objectstore.GenerateKey()))
		if err = durable.ReplaceFile(vfs.Default, f.keyPath, text); err == nil {
			fmt.Fprintf(keyOutput, "Wrote a new data key to %s. Keep it outside the cluster: restoring a lost cluster needs it.\n", f.keyPath)
		}
	}
	if err == nil {
		secrets.Key, err = objectstore.ParseKey(string(text))
	}
	if err != nil {
		return secrets, newExitError(exitUsage, "--object-store-key %s: %w", f.keyPath, err)
	}
	return secrets, nil
}

func (f *objectStoreFlags) buildAccess(keyOutput io.Writer) (*evacv1.ObjectStoreAccess, error) {
	secrets, err := f.loadSecrets(keyOutput)
	return &evacv1.ObjectStoreAccess{
		Url: f.url, DataKey: secrets.Key[:], UseInstanceRole: secrets.Credentials.UsesInstanceRole,
		AccessKeyId: secrets.Credentials.AccessKeyID, SecretAccessKey: secrets.Credentials.SecretAccessKey,
	}, err
}

// createCluster is datadir.CreateCluster with the store of the flags, which it tests first.
func (f *objectStoreFlags) createCluster(ctx context.Context, messages io.Writer, dataDirectory string, authority *pki.Authority) (string, error) {
	if f.url == "" {
		return datadir.CreateCluster(vfs.Default, dataDirectory, authority)
	}
	secrets, err := f.loadSecrets(messages)
	if err != nil {
		return "", err
	}
	settings := authority.GetSettings()
	if resumed, err := pki.LoadAuthority(vfs.Default, dataDirectory); err == nil {
		authority = resumed // CreateCluster keeps the keys of an interrupted call.
	}
	store, err := objectstore.OpenStore(objectstore.OpenS3Bucket, linksched.New(0), f.url, secrets)
	if err == nil {
		err = store.VerifyAccess(ctx, authority.GetClusterID())
	}
	if err != nil {
		return "", fmt.Errorf("--object-store: %w", err)
	}
	settings.ObjectStore = objectstore.EncodeInitialSetting(authority, f.url, secrets)
	clusterID, err := datadir.CreateCluster(vfs.Default, dataDirectory, authority.CopyWithSettings(settings))
	if err == nil {
		if err = store.ClaimDirectory(ctx, clusterID); err != nil {
			err = fmt.Errorf("the cluster was created, but the bucket does not record that yet; start it and run evac cluster set --object-store: %w", err)
		}
	}
	return clusterID, err
}
