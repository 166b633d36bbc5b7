package catalog

import (
	"context"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
)

var missingVMsSetting = Setting[MissingVMs]{Name: "missing-vms"}

// MissingVM is a VM that should exist, and that a recovered catalog does not list.
type MissingVM struct {
	ID ids.VMID `cbor:"1,keyasint"`
	// Name is empty if the stored spec is damaged.
	Name string `cbor:"2,keyasint,omitempty"`
	// IsReplacement is true for a VM that was to replace a deleted one, and was never created. Any other is in the object store.
	IsReplacement bool `cbor:"3,keyasint,omitempty"`
	// IsDismissed is true once an operator has accepted the loss.
	IsDismissed bool `cbor:"4,keyasint,omitempty"`
}

// DescribeCause says why the VM is expected.
func (m MissingVM) DescribeCause() string {
	if m.IsReplacement {
		return "it was to replace a deleted VM, and the recovery of the catalog has dropped that replacement"
	}
	return fmt.Sprintf("the object store has it under the ID %s, but no running host knows it", m.ID)
}

// DescribeRemedy says how the operator ends the problem.
func (m MissingVM) DescribeRemedy() string {
	if m.IsReplacement {
		return fmt.Sprintf("create it again, or run evac vm dismiss %s", m.ID)
	}
	return fmt.Sprintf("start its hosts, name it to evac cluster restore, or run evac vm dismiss %s", m.ID)
}

// IsRestoredBy reports whether the listed VM of record is the missing one, or takes its role.
func (m MissingVM) IsRestoredBy(record vmrecord.Record) bool {
	isCopy := vmrecord.ParseSourceVM(record.ID, record.ImportSource) == m.ID && !record.HasUnfinishedImport()
	return record.ID == m.ID || isCopy || m.IsReplacement && record.Spec.Name == m.Name
}

// MissingVMs has each ID at most once.
type MissingVMs []MissingVM

// Merge returns m with those of found whose IDs it lacks.
func (m MissingVMs) Merge(found []MissingVM) MissingVMs {
	merged := slices.Clone(m)
	for _, vm := range found {
		if !slices.ContainsFunc(merged, func(known MissingVM) bool { return known.ID == vm.ID }) {
			merged = append(merged, vm)
		}
	}
	return merged
}

// ListUndismissed returns the VMs that are still a problem.
func (m MissingVMs) ListUndismissed() MissingVMs {
	return slices.DeleteFunc(slices.Clone(m), func(vm MissingVM) bool { return vm.IsDismissed })
}

// GetCachedMissingVMs returns the latest list that this host knows. It may have VMs that were restored within the last minute.
func (c *Client) GetCachedMissingVMs() MissingVMs {
	missing, _ := missingVMsSetting.GetCached(c)
	return missing
}

// ReadMissingVMs is GetCachedMissingVMs for the committed list.
func (c *Client) ReadMissingVMs(ctx context.Context) (MissingVMs, error) {
	return missingVMsSetting.Read(ctx, c)
}

// AddMissingVMs commits found, drops the VMs that have been restored, and returns the resulting list.
func (c *Client) AddMissingVMs(ctx context.Context, found []MissingVM) (MissingVMs, error) {
	if current, err := missingVMsSetting.Read(ctx, c); err != nil || len(current)+len(found) == 0 {
		return nil, err
	}
	entries, errs := c.ListEntries(ctx)
	if err := errs.ToError(); err != nil {
		return nil, err
	}
	return missingVMsSetting.Update(ctx, c, func(current MissingVMs) (MissingVMs, error) {
		return slices.DeleteFunc(current.Merge(found), func(vm MissingVM) bool {
			return slices.ContainsFunc(entries, func(entry Entry) bool { return vm.IsRestoredBy(entry.Record) })
		}), nil
	})
}

// DropRestoredVMs keeps a VM that was restored from being reported again after its deletion. Only the leader of the settings acts.
func (c *Client) DropRestoredVMs(ctx context.Context) (err error) {
	if c.IsSettingsLeader() && len(c.GetCachedMissingVMs().ListUndismissed()) > 0 {
		_, err = c.AddMissingVMs(ctx, nil)
	}
	return err
}

// DismissMissingVM accepts the loss of the missing VM with the given name or ID. It is idempotent, and deletes no object.
func (c *Client) DismissMissingVM(ctx context.Context, nameOrID string) (dismissed MissingVM, err error) {
	_, err = missingVMsSetting.Update(ctx, c, func(current MissingVMs) (MissingVMs, error) {
		isOther := func(vm MissingVM) bool { return vm.ID.String() != nameOrID && vm.Name != nameOrID }
		matches := slices.DeleteFunc(current.ListUndismissed(), isOther)
		if len(matches) == 0 {
			matches = slices.DeleteFunc(slices.Clone(current), isOther)
		} else if len(matches) > 1 {
			return nil, fmt.Errorf("%d missing VMs have the name %s; use the ID that evac status shows: %w", len(matches), nameOrID, vmrecord.ErrConflict)
		}
		if len(matches) == 0 || nameOrID == "" {
			return nil, fmt.Errorf("missing VM %.80q: %w", nameOrID, ErrNotFound)
		}
		dismissed = matches[0]
		current[slices.Index(current, dismissed)].IsDismissed = true
		return current, nil
	})
	return dismissed, err
}
