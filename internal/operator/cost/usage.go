package cost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

const (
	readingTimeout = 2 * time.Second
	// maxListedPrefixCount bounds the listings of EstimateStoredBytes. A fleet has millions of objects.
	maxListedPrefixCount = 128
)

// CollectUsage sums the readings of the agents that answer.
func (m *Meter) CollectUsage(ctx context.Context) (*evacv1.GetUsageResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	var mu sync.Mutex
	var readings []Reading
	err := workqueue.RunForEach(membership.ListAgents(m.members), func(host ids.HostID) error {
		reading, err := readingMethod.Call(ctx, m.transport, host, struct{}{})
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			readings = append(readings, reading)
		}
		return err
	})
	if len(readings) == 0 {
		return nil, cmp.Or(err, errors.New("no agent is known"))
	}
	return sumReadings(readings), nil
}

func sumReadings(readings []Reading) *evacv1.GetUsageResponse {
	usage := &evacv1.GetUsageResponse{HostCount: int32(len(readings)), ObjectStoreRequestCounts: map[string]int64{}}
	type totals struct{ sentBytes, receivedBytes int64 }
	sameZone, crossZone, zones := map[Purpose]totals{}, map[Purpose]totals{}, map[string]bool{}
	var uptime time.Duration
	var receivedGuestBytes, zonelessBytes int64
	for _, reading := range readings {
		uptime, receivedGuestBytes, zones[reading.Zone] = uptime+reading.Uptime, receivedGuestBytes+reading.ReceivedGuestBytes, true
		usage.ObjectStoreSentBytes += reading.StoreBytes[linksched.Egress]
		usage.ObjectStoreReceivedBytes += reading.StoreBytes[linksched.Ingress]
		for operation, count := range reading.RequestCounts {
			usage.ObjectStoreRequestCounts[objectstore.Operation(operation).String()] += count
		}
		for _, traffic := range reading.Traffic {
			scope, purpose := crossZone, traffic.Route.Purpose
			if traffic.Route.PeerZone == reading.Zone {
				scope = sameZone
			} else if traffic.Route == (Route{Purpose: PurposeGateway}) {
				zonelessBytes += traffic.SentBytes
			}
			scope[purpose] = totals{scope[purpose].sentBytes + traffic.SentBytes, scope[purpose].receivedBytes + traffic.ReceivedBytes}
		}
	}
	usage.MeanUptime = durationpb.New(uptime / time.Duration(len(readings)))
	// A revoked sender takes its counters with it, but its receivers remain.
	getBytes := func(t totals) int64 { return max(t.sentBytes, t.receivedBytes) }
	for _, purpose := range []Purpose{PurposeRepair, PurposeStandby, PurposeMigration, PurposeControl, PurposeDiskIO} {
		usage.Traffic = append(usage.Traffic, &evacv1.Traffic{Purpose: string(purpose), SameZoneBytes: getBytes(sameZone[purpose]), CrossZoneBytes: getBytes(crossZone[purpose])})
	}
	// Packets from gateways are taken to cross zones as often as those to them, and gateways without a zone to be spread evenly.
	sentBytes := sameZone[PurposeGateway].sentBytes + crossZone[PurposeGateway].sentBytes
	gatewayBytes := sentBytes + max(receivedGuestBytes-getBytes(sameZone[PurposeDiskIO])-getBytes(crossZone[PurposeDiskIO]), 0)
	sameZoneBytes := int64(float64(gatewayBytes) * float64(sameZone[PurposeGateway].sentBytes+zonelessBytes/int64(len(zones))) / float64(max(sentBytes, 1)))
	usage.Traffic = append(usage.Traffic, &evacv1.Traffic{Purpose: string(PurposeGateway), SameZoneBytes: sameZoneBytes, CrossZoneBytes: gatewayBytes - sameZoneBytes})
	return usage
}

// EstimateStoredBytes returns the size of the objects under prefixes, from a random sample if there are many.
func EstimateStoredBytes(ctx context.Context, store *objectstore.Store, prefixes []string) (int64, error) {
	sample := rand.Perm(len(prefixes))[:min(len(prefixes), maxListedPrefixCount)]
	var byteCount atomic.Int64
	err := workqueue.RunForEach(sample, func(index int) error {
		objects, err := store.List(ctx, prefixes[index])
		for _, object := range objects {
			byteCount.Add(object.SizeBytes)
		}
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("measure the object store: %w", err)
	}
	return int64(float64(byteCount.Load()) * float64(len(prefixes)) / float64(max(len(sample), 1))), nil
}
