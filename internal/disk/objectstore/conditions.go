package objectstore

import (
	"context"
	"errors"
	"fmt"
)

// VerifyConditions returns ErrNoConditions unless the store rejects each kind of put whose condition is false, and accepts
// a true one. Any other error is no verdict. It needs the object of ClaimDirectory, and leaves its content as it is, so calls may overlap.
func (s *Store) VerifyConditions(ctx context.Context) error {
	return s.verifyConditionsOn(ctx, ownerName)
}

// verifyConditionsOn takes the name of an object that exists, and whose content never changes.
func (s *Store) verifyConditionsOn(ctx context.Context, name string) error {
	data, current, err := s.GetForUpdate(ctx, name, controlPriority)
	if err != nil {
		return err
	} else if current.EntityTag == "" {
		return fmt.Errorf("%w: object %s has no entity tag", ErrNoConditions, name)
	}
	for _, condition := range []Condition{{IsAbsent: true}, {EntityTag: deriveOtherEntityTag(current.EntityTag)}} {
		if err := s.putIf(ctx, name, data, condition, controlPriority); err == nil {
			return fmt.Errorf("%w: it has accepted a put of object %s with the false condition %+v", ErrNoConditions, name, condition)
		} else if !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return s.putOnTrueCondition(ctx, name, data, current)
}

// putOnTrueCondition returns ErrNoConditions if the store keeps rejecting condition, which still holds afterwards. A
// conflict is otherwise due to an overlapping call or an earlier attempt, which has stored the same data.
func (s *Store) putOnTrueCondition(ctx context.Context, name string, data []byte, condition Condition) error {
	for range attemptCount {
		if err := s.putIf(ctx, name, data, condition, controlPriority); !errors.Is(err, ErrConflict) {
			return err
		} else if _, current, err := s.GetForUpdate(ctx, name, controlPriority); current != condition {
			return err
		}
	}
	return fmt.Errorf("%w: it has rejected a put of object %s with the true condition %+v", ErrNoConditions, name, condition)
}

// deriveOtherEntityTag keeps the syntax of entityTag, which is a hexadecimal digest, or a decimal generation on GCS.
func deriveOtherEntityTag(entityTag string) string {
	if entityTag[0] == '1' {
		return "2" + entityTag[1:]
	}
	return "1" + entityTag[1:]
}
