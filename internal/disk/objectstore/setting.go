package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"sync"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
)

// defaultFetchRate is 400 Gbit/s. Refilling 400 hosts three times a day averages 300.
const defaultFetchRate = 50_000_000_000

const secretsPurpose = "object store"

// ErrInvalidChange is the class of the changes that Configure refuses.
var ErrInvalidChange = wire.NewError("objectstore.invalid_change", "invalid object store setting")

// ErrNotConfigured is returned by RequireStore.
var ErrNotConfigured = wire.NewError("objectstore.not_configured", "the cluster has no object store; add one with evac cluster set --object-store URL")

// storeSetting overrides pki.Settings.ObjectStore once an operator has changed it.
var storeSetting = catalog.Setting[Setting]{Name: "object-store"}

// Setting is the committed configuration. A cluster without a store has an empty URL.
type Setting struct {
	URL string `cbor:"1,keyasint,omitempty"`
	// SealedSecrets is Secrets, sealed by pki.Authority.SealSecret.
	SealedSecrets []byte `cbor:"2,keyasint,omitempty"`
	// FetchRate limits the background downloads of all hosts together, in bytes per second.
	FetchRate int64 `cbor:"3,keyasint,omitempty"`
}

// Secrets are never stored in plain text by a host.
type Secrets struct {
	Key         Key         `cbor:"1,keyasint"`
	Credentials Credentials `cbor:"2,keyasint"`
}

func newSetting(authority *pki.Authority, url string, secrets Secrets) Setting {
	return Setting{URL: url, SealedSecrets: authority.SealSecret(secretsPurpose, wire.Encode(secrets)), FetchRate: defaultFetchRate}
}

// EncodeInitialSetting returns the value of pki.Settings.ObjectStore.
func EncodeInitialSetting(authority *pki.Authority, url string, secrets Secrets) string {
	return base64.StdEncoding.EncodeToString(wire.Encode(newSetting(authority, url, secrets)))
}

// OpenBucketFunc is the type of OpenS3Bucket.
type OpenBucketFunc func(Location, Credentials, *linksched.Scheduler) (Bucket, error)

// OpenStore returns a Store that follows no setting. It makes no request.
func OpenStore(openBucket OpenBucketFunc, scheduler *linksched.Scheduler, url string, secrets Secrets) (*Store, error) {
	location, err := ParseURL(url)
	var bucket Bucket
	if err == nil {
		bucket, err = openBucket(location, secrets.Credentials, scheduler)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	return NewFixed(scheduler, bucket, secrets.Key), nil
}

// FollowerConfig holds the dependencies of a Follower.
type FollowerConfig struct {
	Catalog   *catalog.Client
	Scheduler *linksched.Scheduler
	Authority *pki.Authority
	// OpenBucket replaces OpenS3Bucket unless it is nil.
	OpenBucket OpenBucketFunc
}

// Follower connects a Store as the cluster's setting says.
type Follower struct {
	config  FollowerConfig
	initial Setting
	store   *Store

	// mu guards connection and the secrets from which it was made.
	mu            sync.Mutex
	sealedSecrets []byte
	connection    Connection
}

// NewFollower needs catalog.Client.FollowSettings to be running.
func NewFollower(config FollowerConfig) *Follower {
	if config.OpenBucket == nil {
		config.OpenBucket = OpenS3Bucket
	}
	f := &Follower{config: config}
	data, _ := base64.StdEncoding.DecodeString(config.Authority.GetSettings().ObjectStore)
	f.initial, _ = wire.Decode[Setting](data) // It is empty without a store.
	f.store = New(config.Scheduler, f.connect)
	f.store.onUnavailable = config.Catalog.RequestSettingsRefresh // The host may have missed a change of the credentials.
	return f
}

func (f *Follower) applyDefault(setting Setting) Setting {
	if setting.URL == "" {
		return f.initial
	}
	return setting
}

// GetSetting returns the latest setting that this host knows.
func (f *Follower) GetSetting() Setting {
	setting, _ := storeSetting.GetCached(f.config.Catalog)
	return f.applyDefault(setting)
}

// GetStore returns nil until this host knows that the cluster has a store, and then always the same Store.
func (f *Follower) GetStore() *Store {
	if f.GetSetting().URL == "" {
		return nil
	}
	return f.store
}

// RequireStore is GetStore, but reads the committed setting before it returns ErrNotConfigured.
func (f *Follower) RequireStore(ctx context.Context) (*Store, error) {
	if f.GetStore() == nil {
		if setting, err := f.ReadSetting(ctx); err != nil || setting.URL == "" {
			return nil, cmp.Or(err, ErrNotConfigured)
		}
	}
	return f.store, nil
}

// ReadSetting returns the committed setting. GetStore is at least as recent afterwards.
func (f *Follower) ReadSetting(ctx context.Context) (Setting, error) {
	setting, err := storeSetting.Read(ctx, f.config.Catalog)
	return f.applyDefault(setting), err
}

// OpenStore returns the store of any URL and key, on this host's link.
func (f *Follower) OpenStore(url string, secrets Secrets) (*Store, error) {
	return OpenStore(f.config.OpenBucket, f.config.Scheduler, url, secrets)
}

func (f *Follower) connect() (Connection, error) {
	setting := f.GetSetting()
	f.mu.Lock()
	defer f.mu.Unlock()
	if !bytes.Equal(setting.SealedSecrets, f.sealedSecrets) {
		secrets, err := f.openSecrets(setting)
		if err != nil {
			return Connection{}, err
		}
		fixed, err := f.OpenStore(setting.URL, secrets)
		if err != nil {
			return Connection{}, err
		}
		f.connection, _ = fixed.connect()
		f.sealedSecrets = setting.SealedSecrets
	}
	f.connection.BackgroundFetchRate = max(setting.FetchRate/int64(max(len(membership.ListAgents(f.config.Catalog.Members)), 1)), 1)
	return f.connection, nil
}

func (f *Follower) openSecrets(setting Setting) (Secrets, error) {
	data, err := f.config.Authority.OpenSecret(secretsPurpose, setting.SealedSecrets)
	if err != nil {
		return Secrets{}, err
	}
	return wire.Decode[Secrets](data)
}

// Configure adds a store to the cluster, or changes its credentials, if Store.VerifyAccess succeeds.
// The location and the key never change, so a store without conditions that is already in use still gets new credentials.
func (f *Follower) Configure(ctx context.Context, url string, secrets Secrets) error {
	candidate, err := f.OpenStore(url, secrets)
	if err != nil {
		return err
	}
	clusterID, updated := f.config.Authority.GetClusterID(), newSetting(f.config.Authority, url, secrets)
	return storeSetting.UpdateOnce(ctx, f.config.Catalog, func(current Setting) (Setting, error) {
		current = f.applyDefault(current)
		updated.FetchRate = cmp.Or(current.FetchRate, updated.FetchRate)
		if err := f.validateChange(ctx, current, candidate, url, secrets.Key); err != nil {
			return current, err
		} else if err := candidate.VerifyAccess(ctx, clusterID); err != nil && (current.URL == "" || !errors.Is(err, ErrNoConditions)) {
			return current, err
		}
		return updated, candidate.ClaimDirectory(ctx, clusterID)
	})
}

func (f *Follower) validateChange(ctx context.Context, current Setting, candidate *Store, url string, key Key) error {
	if current.URL == "" {
		return nil
	}
	currentLocation, _ := ParseURL(current.URL)
	if location, _ := ParseURL(url); location != currentLocation {
		return fmt.Errorf("%w: the cluster's objects are at %s, which cannot change", ErrInvalidChange, current.URL)
	}
	secrets, err := f.openSecrets(current)
	isSameKey := secrets.Key == key
	if err != nil {
		// After a reset of the cluster's keys, only the bucket can confirm the data key.
		var owner string
		if owner, err = candidate.GetOwner(ctx); errors.Is(err, ErrNotFound) {
			err = nil
		}
		isSameKey = owner == f.config.Authority.GetClusterID()
	}
	if err == nil && !isSameKey {
		return fmt.Errorf("%w: the cluster's objects are encrypted with another data key", ErrInvalidChange)
	}
	return err
}

// SetFetchRate changes Setting.FetchRate.
func (f *Follower) SetFetchRate(ctx context.Context, bytesPerSecond int64) error {
	return storeSetting.UpdateOnce(ctx, f.config.Catalog, func(current Setting) (Setting, error) {
		current = f.applyDefault(current)
		if current.FetchRate = bytesPerSecond; current.URL == "" || bytesPerSecond <= 0 {
			return current, fmt.Errorf("%w: a fetch rate needs an object store, and must be positive", ErrInvalidChange)
		}
		return current, nil
	})
}
