package standby

import "evac/internal/memory"

// RegisterMemory is ProvideMemory for the region of a guest that has outlived its agent.
func (m *Manager) RegisterMemory(region *memory.Region) *GuestMemory {
	m.regions.addRegion(region)
	return &GuestMemory{Region: region, regions: &m.regions}
}
