package evacuation

import "time"

// Every other window and threshold of the scheduler follows from these and from measured rates and round
// trips. journal/migration/deadline-scheduler.md has the reasons.
const (
	planInterval = 20 * time.Millisecond
	// StopMargin is how long before the deadline the remaining guests are stopped, so that their
	// releases commit while the host still exists.
	StopMargin = 600 * time.Millisecond
	// goalFraction is the part of a notice in which the transfers should end. The rest allows for a failed target.
	goalFraction = 0.75
	// The start of a migration takes setupRoundTripCount round trips, and at least minSetupTime.
	minSetupTime        = 200 * time.Millisecond
	setupRoundTripCount = 10
	// safetyFactor is by how much an estimate may be wrong that depends on other hosts' processors and disks.
	safetyFactor = 3
	// sufficientFraction is the part of a rate that counts as all of it.
	sufficientFraction = 0.85
	// maxTransferCount bounds the migrations that send pages, and maxMigrationCount those that exist.
	maxTransferCount  = 4
	maxMigrationCount = 32
	// maxLateTransferCount replaces maxTransferCount while an underused link would make the host miss its goal.
	maxLateTransferCount = 8
	// maxPreemptionTime is how long a cutover with slow round trips can keep the link from other transfers.
	maxPreemptionTime = 2 * time.Second
	// maxPauseLinkTime is the link time of a pause beyond which a congested holder is worth a full copy that meets the goal.
	maxPauseLinkTime = 100 * time.Millisecond
	// maxRetargetCount bounds the loss if a transfer is slow for a local reason.
	maxRetargetCount = 2
	// minSampleBytes is the least link capacity by which a transfer is judged: eight of the smallest frames.
	minSampleBytes = 128 << 10
)
