package membership

import (
	"context"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
)

const generationRelayInterval = time.Second

// FindCatalogGeneration returns the highest Member.CatalogGeneration of the living nodes.
func FindCatalogGeneration(directory Directory) (newest uint32) {
	members := directory.ListMembers()
	for index := range members {
		newest = max(newest, members[index].CatalogGeneration)
	}
	return newest
}

// RaiseCatalogGeneration makes Member.CatalogGeneration of the local node at least generation.
func RaiseCatalogGeneration(directory Directory, local ids.HostID, generation uint32) {
	if member, _ := directory.GetMember(local); member.CatalogGeneration < generation {
		directory.UpdateLocal(func(member *Member) { member.CatalogGeneration = generation })
	}
}

// RelayCatalogGeneration gossips the result of FindCatalogGeneration until ctx ends. A gateway thus keeps it
// through the loss of every agent.
func RelayCatalogGeneration(ctx context.Context, directory Directory, local ids.HostID) {
	for workqueue.Sleep(ctx, workqueue.AlignDelay(generationRelayInterval)) == nil {
		RaiseCatalogGeneration(directory, local, FindCatalogGeneration(directory))
	}
}
