package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
)

// DefaultFetchRate is 400 Gbit/s. Refilling 400 hosts three times a day averages 300.
const DefaultFetchRate = 50_000_000_000

const (
	secretsName = "object store secrets"
	// ownerName is the object that holds the ID of the cluster which writes in a directory.
	ownerName = "cluster"
)

// ErrInvalidChange is the class of the changes that Configure refuses.
var ErrInvalidChange = wire.NewError("objectstore.invalid_change", "invalid object store setting")

var storeSetting = catalog.Setting[Setting]{Name: "object-store"}

// Setting is the committed configuration. A cluster without a store has an empty URL.
type Setting struct {
	URL string `cbor:"1,keyasint,omitempty"`
	// SealedSecrets is Secrets, encrypted as an object under the wrapping key.
	SealedSecrets []byte `cbor:"2,keyasint,omitempty"`
	// FetchRate limits the background downloads of all hosts together, in bytes per second.
	FetchRate int64 `cbor:"3,keyasint,omitempty"`
}

// Secrets are never stored in plain text by a host.
type Secrets struct {
	Key         Key         `cbor:"1,keyasint"`
	Credentials Credentials `cbor:"2,keyasint"`
}

// OpenBucketFunc is the type of OpenS3Bucket.
type OpenBucketFunc func(Location, Credentials, *linksched.Scheduler) (Bucket, error)

// FollowerConfig holds the dependencies of a Follower.
type FollowerConfig struct {
	Catalog   *catalog.Client
	Scheduler *linksched.Scheduler
	ClusterID string
	// GetWrappingKey returns a cluster-wide secret that never changes. It must not block.
	GetWrappingKey func() (Key, error)
	// OpenBucket replaces OpenS3Bucket unless it is nil.
	OpenBucket OpenBucketFunc
}

// Follower connects a Store as the cluster's setting says.
type Follower struct {
	config FollowerConfig
	store  *Store

	// mu guards the setting from which connection was made.
	mu         sync.Mutex
	setting    Setting
	connection Connection
}

// NewFollower needs catalog.Client.FollowSettings to be running.
func NewFollower(config FollowerConfig) *Follower {
	if config.OpenBucket == nil {
		config.OpenBucket = OpenS3Bucket
	}
	f := &Follower{config: config}
	f.store = New(config.Scheduler, f.connect)
	return f
}

// GetSetting returns the latest setting that this host knows.
func (f *Follower) GetSetting() Setting {
	setting, _ := storeSetting.GetCached(f.config.Catalog)
	return setting
}

// GetStore returns nil until this host knows that the cluster has a store, and then always the same Store.
func (f *Follower) GetStore() *Store {
	if f.GetSetting().URL == "" {
		return nil
	}
	return f.store
}

// ReadSetting returns the committed setting. GetStore is at least as recent afterwards.
func (f *Follower) ReadSetting(ctx context.Context) (Setting, error) {
	return storeSetting.Read(ctx, f.config.Catalog)
}

func (f *Follower) connect() (Connection, error) {
	setting := f.GetSetting()
	f.mu.Lock()
	defer f.mu.Unlock()
	if setting.URL != f.setting.URL || !bytes.Equal(setting.SealedSecrets, f.setting.SealedSecrets) {
		secrets, err := f.unsealSecrets(setting)
		if err != nil {
			return Connection{}, err
		}
		bucket, err := f.openBucket(setting.URL, secrets.Credentials)
		if err != nil {
			return Connection{}, err
		}
		f.setting, f.connection = setting, Connection{Bucket: bucket, Key: secrets.Key}
	}
	f.connection.BackgroundFetchRate = max(setting.FetchRate/int64(max(len(membership.ListAgents(f.config.Catalog.Members)), 1)), 1)
	return f.connection, nil
}

func (f *Follower) openBucket(url string, credentials Credentials) (Bucket, error) {
	location, err := ParseURL(url)
	if err != nil {
		return nil, err
	}
	return f.config.OpenBucket(location, credentials, f.config.Scheduler)
}

func (f *Follower) unsealSecrets(setting Setting) (Secrets, error) {
	wrappingKey, err := f.config.GetWrappingKey()
	if err != nil {
		return Secrets{}, err
	}
	data, err := wrappingKey.decryptObject(secretsName, bytes.Clone(setting.SealedSecrets))
	if err != nil {
		return Secrets{}, fmt.Errorf("decrypt the %s: %w", secretsName, err)
	}
	return wire.Decode[Secrets](data)
}

// Configure adds a store to the cluster, or changes its credentials. It first proves that the bucket
// accepts them, and that no other cluster writes there with this key. The location and the key never change.
func (f *Follower) Configure(ctx context.Context, url string, secrets Secrets) error {
	bucket, err := f.openBucket(url, secrets.Credentials)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	wrappingKey, err := f.config.GetWrappingKey()
	if err != nil {
		return err
	}
	candidate := NewFixed(f.config.Scheduler, bucket, secrets.Key)
	_, err = storeSetting.Update(ctx, f.config.Catalog, func(current Setting) (Setting, error) {
		if current.URL == "" {
			current.FetchRate = DefaultFetchRate
		} else if err := f.validateChange(current, url, secrets.Key); err != nil {
			return current, err
		}
		current.URL, current.SealedSecrets = url, wrappingKey.encryptObject(secretsName, wire.Encode(secrets))
		return current, f.claimDirectory(ctx, candidate)
	})
	return err
}

func (f *Follower) claimDirectory(ctx context.Context, candidate *Store) error {
	owner, err := candidate.Get(ctx, ownerName, controlPriority)
	if errors.Is(err, ErrNotFound) {
		err = candidate.Put(ctx, ownerName, []byte(f.config.ClusterID), controlPriority)
	} else if err == nil && string(owner) != f.config.ClusterID {
		return fmt.Errorf("%w: cluster %s writes to this bucket with this data key; a new cluster needs a new key", ErrInvalidChange, owner)
	}
	if err != nil {
		return err
	}
	return probeStore(ctx, candidate)
}

func (f *Follower) validateChange(current Setting, url string, key Key) error {
	currentLocation, _ := ParseURL(current.URL)
	if location, _ := ParseURL(url); location != currentLocation {
		return fmt.Errorf("%w: the cluster's objects are at %s, which cannot change", ErrInvalidChange, current.URL)
	}
	secrets, err := f.unsealSecrets(current)
	if err == nil && secrets.Key != key {
		return fmt.Errorf("%w: the cluster's objects are encrypted with another data key", ErrInvalidChange)
	}
	return err
}

// SetFetchRate changes Setting.FetchRate.
func (f *Follower) SetFetchRate(ctx context.Context, bytesPerSecond int64) error {
	_, err := storeSetting.Update(ctx, f.config.Catalog, func(current Setting) (Setting, error) {
		if current.FetchRate = bytesPerSecond; current.URL == "" || bytesPerSecond <= 0 {
			return current, fmt.Errorf("%w: a fetch rate needs an object store, and must be positive", ErrInvalidChange)
		}
		return current, nil
	})
	return err
}

// probeStore uses every permission that the cluster needs.
func probeStore(ctx context.Context, store *Store) error {
	name := "probes/" + rand.Text()
	if err := store.Put(ctx, name, []byte(name), controlPriority); err != nil {
		return err
	}
	_, getErr := store.GetSize(ctx, name)
	_, listErr := store.List(ctx, name)
	return errors.Join(getErr, listErr, store.Delete(ctx, name))
}
