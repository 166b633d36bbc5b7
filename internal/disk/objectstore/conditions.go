package objectstore

import (
	"context"
	"errors"
	"fmt"
)

// VerifyConditions returns ErrNoConditions unless the store rejects each kind of put whose condition is false. Any other
// error is no verdict. It needs the object of ClaimDirectory, and leaves its content as it is, so calls may overlap.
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
	return nil
}

// deriveOtherEntityTag keeps the syntax of entityTag, which is a hexadecimal digest, or a decimal generation on GCS.
func deriveOtherEntityTag(entityTag string) string {
	if entityTag[0] == '1' {
		return "2" + entityTag[1:]
	}
	return "1" + entityTag[1:]
}
