package standby

import (
	"math"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/memory/pagedelta"
)

const (
	// maintenanceInterval is the period of the refresh budget and of the holder's expiry.
	maintenanceInterval = 5 * time.Second
	// sweepIntervalCount is the number of intervals whose budgets the pages eligible for refresh must fill if they
	// are sent whole. With fewer, a sweep would take few pages from each block, and the holder would rewrite its
	// files more often.
	sweepIntervalCount = 60
	// coldBudgetFraction bounds what cold replicas, which hold no deadline, take from the others.
	coldBudgetFraction = 0.05
	// wireOverhead covers message, TLS and TCP/IP headers.
	wireOverhead = 1.06
	// maxSettledScore is the write score of a page whose only recent write was two minutes ago.
	maxSettledScore = 68
)

// refreshGrant allows wireBytes for stale pages with scores of at most maxScore, and a sample of probePageCount.
type refreshGrant struct {
	maxScore       uint8
	wireBytes      float64
	probePageCount int
}

// refreshDemand describes the stale pages of one replica.
type refreshDemand struct {
	replica *replica
	// pageCounts is indexed by write score.
	pageCounts [math.MaxUint8 + 1]int
	// wireBytesPerPage is the cost of a refresh, and wholeBytesPerPage is that without patches.
	wireBytesPerPage, wholeBytesPerPage float64
	grant                               refreshGrant
}

func (d *refreshDemand) countPages(maxScore int) (pageCount float64) {
	for _, count := range d.pageCounts[:maxScore+1] {
		pageCount += float64(count)
	}
	return pageCount
}

// guestDemand describes one Copy.
type guestDemand struct {
	exposure
	replicas []*refreshDemand
	// isDecayed is set if refresh has left over maxDecayedFraction of the guest stale although it is rarely written.
	isDecayed bool
}

// computePatchRatio returns what a refresh of all stale pages costs, relative to one without patches.
func computePatchRatio(demands []*refreshDemand) float64 {
	patchedBytes, wholeBytes := 1.0, 1.0
	for _, demand := range demands {
		pageCount := demand.countPages(math.MaxUint8)
		patchedBytes, wholeBytes = patchedBytes+pageCount*demand.wireBytesPerPage, wholeBytes+pageCount*demand.wholeBytesPerPage
	}
	return min(patchedBytes/wholeBytes, 1)
}

// divideBudget grants up to budgetBytes to the pages with the lowest scores in all of demands, whose bytes stay
// current longest, and returns what it has granted. Each replica gets the same fraction of its eligible bytes.
func divideBudget(demands []*refreshDemand, budgetBytes float64) (grantedBytes float64) {
	var eligibleBytes float64
	// The smaller the patches, the more writes a refreshed page outlasts, so the sweep may take more of them.
	sweepBytes := budgetBytes * sweepIntervalCount / computePatchRatio(demands)
	for score := 0; score <= math.MaxUint8 && eligibleBytes < sweepBytes; score++ {
		for _, demand := range demands {
			if demandBytes := float64(demand.pageCounts[score]) * demand.wireBytesPerPage; demandBytes > 0 {
				demand.grant.maxScore = uint8(score)
				demand.grant.wireBytes += demandBytes
				eligibleBytes += demandBytes
			}
		}
	}
	if eligibleBytes == 0 {
		return 0
	}
	for _, demand := range demands {
		demand.grant.wireBytes *= min(budgetBytes/eligibleBytes, 1)
	}
	return min(budgetBytes, eligibleBytes)
}

// grantRefresh divides the budget of one interval. fixedBudget is Options.RefreshBudget, and crossZoneBytes is what
// probes have left of the budget between zones.
func grantRefresh(guests []guestDemand, model *deadlineModel, fixedBudget, crossZoneBytes float64) {
	var soleRemote, inZone, cold []*refreshDemand
	var probeBytes float64
	for _, guest := range guests {
		hasZoneReplica := slices.ContainsFunc(guest.replicas, func(d *refreshDemand) bool { return d.replica.isInZone && d.replica.hasBeenFilled() })
		for _, demand := range guest.replicas {
			probeBytes += float64(demand.grant.probePageCount) * probeBytesPerPage
			switch {
			case demand.replica.isInZone:
				inZone = append(inZone, demand)
			case hasZoneReplica:
				cold = append(cold, demand)
			default:
				soleRemote = append(soleRemote, demand)
			}
		}
	}
	// The fixed budget counts a patch as a whole page, because it takes as much processor and disk time.
	rate := max(model.computeRefreshRate(), fixedBudget*model.linkRate*computePatchRatio(slices.Concat(soleRemote, inZone)))
	budgetBytes := rate*maintenanceInterval.Seconds() - probeBytes
	remoteBytes := divideBudget(soleRemote, min(budgetBytes, crossZoneBytes))
	remoteBytes += divideBudget(cold, min(coldBudgetFraction*budgetBytes, crossZoneBytes)-remoteBytes)
	divideBudget(inZone, budgetBytes-remoteBytes)
}

func (m *Manager) runMaintenance() {
	for workqueue.Sleep(m.ctx, maintenanceInterval) == nil {
		m.expireCopies()
		m.updateReadRate()
		m.planRefresh()
	}
}

func (m *Manager) planRefresh() {
	copies, model := m.listCopies(), m.newDeadlineModel()
	guests := make([]guestDemand, len(copies))
	for index, c := range copies {
		guests[index] = c.measureDemand(model.crossZoneRate / float64(len(copies)))
		model.addGuest(guests[index].exposure)
	}
	m.dependsOnCopies.Store(model.dependsOnCopies())
	crossZoneBytes := model.crossZoneRate * maintenanceInterval.Seconds()
	repaidBytes := min(m.probeDebtBytes.Load(), int64(crossZoneBytes))
	m.probeDebtBytes.Add(-repaidBytes)
	grantRefresh(guests, &model, m.config.RefreshBudget, crossZoneBytes-float64(repaidBytes))
	for index, guest := range guests {
		copies[index].applyModel(&model, guest)
		for _, demand := range guest.replicas {
			demand.replica.setGrant(demand.grant)
		}
	}
}

func (c *Copy) measureDemand(crossZoneRate float64) (guest guestDemand) {
	profile, linkRate := c.guest.Region.GetProfile(), c.manager.getLinkRate()
	guest.fullBytes = float64(Status{}.EstimateWireBytes(profile, linkRate))
	for index, r := range c.listReplicas() {
		guest.replicas = append(guest.replicas, r.measureDemand(crossZoneRate))
		if r.hasBeenFilled() && (index == 0 || r.isInZone) {
			guest.projectedBytes = max(guest.projectedBytes, float64(r.getStatus().EstimateWireBytes(profile, linkRate)))
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(guest.replicas) > 0 {
		primary := guest.replicas[0]
		if divergedBytes, isMeasured := primary.replica.getDivergedBytes(); isMeasured {
			c.divergence.addSample(primary.replica.location, divergedBytes)
			guest.isDecayed = primary.countPages(maxSettledScore)*primary.wireBytesPerPage > maxDecayedFraction*guest.fullBytes
		}
	} else if c.firstFillDeadline.IsZero() {
		guest.projectedBytes = guest.fullBytes
	}
	guest.divergenceRate = max(c.divergence.rate, 0)
	return guest
}

// getDivergedBytes returns the wire bytes of the stale pages and of all refreshes so far.
func (r *replica) getDivergedBytes() (wireBytes float64, isMeasured bool) {
	wholeBytesPerPage := r.estimateWireBytesPerPage()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.refreshedBytes + float64(r.stale.GetCount())*wholeBytesPerPage*(1-r.patches.getSavedFraction()), r.isFilled && !r.patches.probeTime.IsZero()
}

// estimateRefreshBytesPerPage includes the signature, although that travels in the other direction.
func (r *replica) estimateRefreshBytesPerPage(patches patchEstimate) float64 {
	wireBytes := r.estimateWireBytesPerPage()
	if savedFraction := patches.getSavedFraction(); savedFraction > 0 {
		return wireBytes*(1-savedFraction) + pagedelta.SignatureBytes*wireOverhead
	}
	return wireBytes
}

func (r *replica) measureDemand(crossZoneRate float64) *refreshDemand {
	r.mu.Lock()
	r.collectWritesLocked()
	patches, staleCount, grant := r.patches, r.stale.GetCount(), refreshGrant{probePageCount: r.countProbePagesLocked(crossZoneRate)}
	r.mu.Unlock()
	demand := &refreshDemand{replica: r, wireBytesPerPage: r.estimateRefreshBytesPerPage(patches), wholeBytesPerPage: r.estimateWireBytesPerPage(), grant: grant}
	for first := uint32(0); first < r.stale.GetWordCount() && staleCount > 0; first += segmentBlocks {
		r.visitPages(r.stale, first, patches.getMaxScore(), func(_ uint32, _ int, score uint8) { demand.pageCounts[score]++ })
	}
	return demand
}

// setGrant replaces the previous grant, so an unused budget does not accumulate.
func (r *replica) setGrant(grant refreshGrant) {
	r.mu.Lock()
	r.grant = grant
	r.mu.Unlock()
	workqueue.Notify(r.granted)
}

func (r *replica) peekGrant() refreshGrant {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.grant
}

func (r *replica) takeGrant() refreshGrant {
	r.mu.Lock()
	defer r.mu.Unlock()
	grant := r.grant
	r.grant = refreshGrant{}
	return grant
}
