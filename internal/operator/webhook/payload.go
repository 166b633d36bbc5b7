package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
)

const (
	// PayloadVersion is the version field of every request.
	PayloadVersion = 1
	// SignatureHeader has the form t=<Unix seconds>,v1=<hexadecimal HMAC-SHA256 of "<t>.<body>">.
	SignatureHeader = "Evac-Signature"
)

// Payload is the body of a request.
type Payload struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	// DroppedEventCount is the number of earlier events that expired before they were delivered.
	DroppedEventCount uint64  `json:"dropped_event_count,omitempty"`
	Events            []Event `json:"events"`
}

// Event has the fields of the API's Event. Its ID is equal in every delivery.
type Event struct {
	ID             string            `json:"id"`
	Time           time.Time         `json:"time"`
	Type           string            `json:"type"`
	VM             string            `json:"vm,omitempty"`
	VMID           string            `json:"vm_id,omitempty"`
	Host           string            `json:"host,omitempty"`
	PreviousHost   string            `json:"previous_host,omitempty"`
	Cause          string            `json:"cause,omitempty"`
	Message        string            `json:"message,omitempty"`
	Epoch          uint64            `json:"epoch,omitempty"`
	BootID         string            `json:"boot_id,omitempty"`
	Address        string            `json:"address,omitempty"`
	Labels         map[string]string `json:"labels,omitempty"`
	RestartTime    time.Time         `json:"restart_time,omitzero"`
	CapacityNeeded *CapacityNeeded   `json:"capacity_needed,omitempty"`
}

// CapacityNeeded is the part of an event that an autoscaler acts on.
type CapacityNeeded struct {
	// Reason is host_revoked, create_refused or vm_unplaced.
	Reason      string `json:"reason"`
	MemoryBytes int64  `json:"memory_bytes"`
	DiskBytes   int64  `json:"disk_bytes"`
	Zone        string `json:"zone,omitempty"`
}

func buildPayload(clusterID string, batch catalog.Batch) Payload {
	payload := Payload{Version: PayloadVersion, ClusterID: clusterID, DroppedEventCount: batch.DroppedCount}
	for _, event := range batch.Events {
		payload.Events = append(payload.Events, Event{
			ID: string(event.ID), VMID: ids.FormatOptional(event.VMID), BootID: ids.FormatOptional(event.BootID),
			Time: event.Time.UTC(), Type: string(event.Type), VM: event.VM, Host: event.Host, PreviousHost: event.PreviousHost,
			Cause: string(event.Cause), Message: event.Message, Epoch: uint64(event.Epoch), CapacityNeeded: convertDemand(event),
			Address: event.FormatAddress(), Labels: event.Labels, RestartTime: event.RestartTime.UTC(),
		})
	}
	return payload
}

func convertDemand(event catalog.Event) *CapacityNeeded {
	if event.Demand == nil {
		return nil
	}
	reason := "vm_unplaced"
	if event.Type == vmrecord.EventHostRevoked {
		reason = "host_revoked"
	} else if event.Cause == vmrecord.CauseCreateRefused {
		reason = "create_refused"
	}
	return &CapacityNeeded{Reason: reason, MemoryBytes: event.Demand.MemoryBytes, DiskBytes: event.Demand.DiskBytes, Zone: event.Demand.Zone}
}

func signBody(secret, body []byte, now time.Time) string {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "%d.%s", now.Unix(), body)
	return fmt.Sprintf("t=%d,v1=%x", now.Unix(), mac.Sum(nil))
}
