package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
)

// ownerName is the object that holds the ID of the cluster which writes with the key.
const ownerName = "cluster"

// GetOwner returns the ID that ClaimDirectory has stored, or ErrNotFound.
func (s *Store) GetOwner(ctx context.Context) (clusterID string, err error) {
	owner, err := s.Get(ctx, ownerName, controlPriority)
	return string(owner), err
}

// HasKey reports whether key is the data key of s.
func (s *Store) HasKey(key Key) bool {
	connection, err := s.connect()
	return err == nil && connection.Key == key
}

// ClaimDirectory makes VerifyAccess fail for other clusters.
func (s *Store) ClaimDirectory(ctx context.Context, clusterID string) error {
	return s.Put(ctx, ownerName, []byte(clusterID), controlPriority)
}

// VerifyAccess uses every permission that a cluster needs. It fails if another cluster has claimed the
// key's directory, because each would collect the other's objects. It returns ErrNoConditions only if all else succeeds.
func (s *Store) VerifyAccess(ctx context.Context, clusterID string) error {
	if owner, err := s.GetOwner(ctx); err == nil && owner != clusterID {
		return fmt.Errorf("%w: cluster %s has written to this bucket with this data key; a new cluster needs a new key file", ErrInvalidChange, owner)
	} else if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	name := "probes/" + rand.Text()
	creationErr := s.putOnTrueCondition(ctx, name, []byte(name), Condition{IsAbsent: true})
	err := creationErr
	if errors.Is(creationErr, ErrNoConditions) {
		err = s.Put(ctx, name, []byte(name), controlPriority)
	}
	if err != nil {
		return err
	}
	_, getErr := s.GetSize(ctx, name)
	_, listErr := s.List(ctx, name)
	conditionErr := cmp.Or(creationErr, s.verifyConditionsOn(ctx, name))
	if errors.Is(conditionErr, ErrNoConditions) {
		conditionErr = fmt.Errorf("%w: %w", ErrInvalidChange, conditionErr)
	}
	return cmp.Or(errors.Join(getErr, listErr, s.Delete(ctx, name)), conditionErr)
}

// RepairClaim repeats ClaimDirectory if the store has lost or damaged its object.
func (f *Follower) RepairClaim(ctx context.Context) error {
	_, err := f.store.GetOwner(ctx)
	if MayObjectBeLost(err) {
		return f.store.PutVerified(ctx, ownerName, []byte(f.config.Authority.GetClusterID()), controlPriority)
	}
	return err
}
