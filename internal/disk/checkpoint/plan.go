package checkpoint

import (
	"maps"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
)

const (
	// maxSectionCount bounds the ranges of a disk for which a compaction decides separately.
	maxSectionCount = 256
	// A layer is merged with those above it once they have mergeRatio times its size.
	mergeRatio = 7
	// Beyond maxLayerCount, the upper half of a section's layers is merged whatever their sizes.
	maxLayerCount = 24
	// Sections are rewritten in turn while the objects hold more than maxSpaceRatio times the live data.
	maxSpaceRatio = 1.4
)

// Plan selects the blocks of one upload.
type Plan struct {
	// Spans cover the disk in ascending order.
	Spans       []Span
	nextSection int64
}

// GetAfter returns the stamp after which the blocks of extent are uploaded.
func (p Plan) GetAfter(extent int64) diskrecord.Stamp { return p.Spans[p.findSpan(extent)].After }

func (p Plan) findSpan(extent int64) int {
	index, _ := slices.BinarySearchFunc(p.Spans, extent+1, func(span Span, end int64) int { return int(span.End - end) })
	return min(index, len(p.Spans)-1) // The disk may have grown since the plan.
}

// Compaction describes what an upload may add to the changed blocks. Without a budget, it adds only the corrupt extents.
type Compaction struct {
	// BudgetBytes is exceeded by at most one section. It applies to merges and to rewrites separately.
	BudgetBytes int64
	// Backing is that of a backed uploader, which has only the later blocks. LiveBytes is the data of a full one.
	Backing   diskrecord.Stamp
	LiveBytes int64
}

// HasExcessGarbage reports whether PlanUpload would rewrite sections to free space.
func (m Manifest) HasExcessGarbage(liveBytes int64) bool {
	dataBytes := int64(0)
	for _, object := range m.Objects {
		dataBytes += object.DataBytes
	}
	return float64(dataBytes) > maxSpaceRatio*float64(liveBytes)
}

// PlanUpload selects the blocks that changed since m, and older ones where that bounds the layers or the garbage.
func (m Manifest) PlanUpload(compaction Compaction) Plan {
	extentCount := m.getExtentCount()
	sectionExtentCount := (extentCount + maxSectionCount - 1) / maxSectionCount
	sections := make([]sectionLayers, (extentCount+sectionExtentCount-1)/sectionExtentCount)
	for _, object := range m.Objects {
		for _, span := range object.Spans {
			for section := span.First / sectionExtentCount; section*sectionExtentCount < span.End; section++ {
				if sections[section] == nil {
					sections[section] = sectionLayers{}
				}
				sections[section][span.After] += 1 + span.clipSpan(section*sectionExtentCount, (section+1)*sectionExtentCount).DataBytes
			}
		}
	}
	plan, afters := Plan{nextSection: m.NextSection}, make([]diskrecord.Stamp, len(sections))
	mergeBudget, rewriteBudget := compaction.BudgetBytes, int64(0)
	if compaction.Backing.IsZero() && m.HasExcessGarbage(compaction.LiveBytes) {
		rewriteBudget = compaction.BudgetBytes
	}
	for offset := range int64(len(sections)) {
		section := (max(m.NextSection, 0) + offset) % int64(len(sections))
		if rewriteBudget > 0 {
			rewriteBudget, plan.nextSection = rewriteBudget-sections[section].sumBytesFrom(diskrecord.Stamp{}), section+1
		} else if after, ok := sections[section].selectMerge(compaction.Backing); ok && mergeBudget > 0 {
			afters[section], mergeBudget = after, mergeBudget-sections[section].sumBytesFrom(after)
		} else {
			afters[section] = m.Stamp
		}
	}
	for section, after := range afters {
		if section == 0 || after != afters[section-1] {
			plan.Spans = append(plan.Spans, Span{First: int64(section) * sectionExtentCount, After: after})
		}
		plan.Spans[len(plan.Spans)-1].End = min(int64(section+1)*sectionExtentCount, extentCount)
	}
	if compaction.Backing.IsZero() {
		for _, extent := range m.listCorruptExtents() {
			plan.rewriteExtent(extent) // Its blocks may have been overwritten, or repaired under their old stamps.
		}
	}
	return plan
}

func (p *Plan) rewriteExtent(extent int64) {
	index := p.findSpan(extent)
	span := p.Spans[index]
	parts := []Span{{First: span.First, End: extent, After: span.After}, {First: extent, End: extent + 1}, {First: extent + 1, End: span.End, After: span.After}}
	p.Spans = slices.Replace(p.Spans, index, index+1, slices.DeleteFunc(parts, func(part Span) bool { return part.First == part.End })...)
}

// sectionLayers has the bytes of a section's spans by their After.
type sectionLayers map[diskrecord.Stamp]int64

func (z sectionLayers) sumBytesFrom(first diskrecord.Stamp) (byteCount int64) {
	for after, layerBytes := range z {
		if !after.IsBefore(first) {
			byteCount += layerBytes
		}
	}
	return byteCount
}

// selectMerge returns the lowest layer, not below floor, that should be merged with those above it.
func (z sectionLayers) selectMerge(floor diskrecord.Stamp) (diskrecord.Stamp, bool) {
	afters := slices.DeleteFunc(slices.SortedFunc(maps.Keys(z), diskrecord.Stamp.Compare), func(after diskrecord.Stamp) bool { return after.IsBefore(floor) })
	upperBytes := z.sumBytesFrom(floor)
	for index, after := range afters {
		if upperBytes -= z[after]; upperBytes >= mergeRatio*z[after] || len(afters) > maxLayerCount && index == maxLayerCount/2 {
			return after, true
		}
	}
	return diskrecord.Stamp{}, false
}
