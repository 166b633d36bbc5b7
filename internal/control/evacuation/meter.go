package evacuation

import "time"

// transferMeasure is what a transfer has achieved while it had the first claim on the link. Others cannot
// be judged, because they get only what it leaves.
type transferMeasure struct {
	// latestRate is zero unless the transfer left a part of the link unused in the last sample, and limitedRate
	// unless it did so in the last two. One sample may be a stall of the local processors.
	latestRate, limitedRate float64
	starvedCount            int
}

// meterReading holds counters in wire bytes.
type meterReading struct {
	time     time.Time
	capacity float64
	// competingBytes counts the classes that outrank migrations.
	competingBytes, migrationBytes int64
	// lead belongs to the transfer of the lowest rank, and is nil unless that has pages queued.
	lead      *transferMeasure
	leadBytes int64
	// hasSeveralTargets is set if transfers to different hosts have pages queued.
	hasSeveralTargets bool
}

// linkMeter turns readings into samples. Its zero value starts with the next reading.
type linkMeter struct {
	// start has the lowest capacity of the sample, and a lead only if that has not changed.
	start meterReading
	// idleFraction is the lower of the last two samples.
	idleFraction, latestIdleFraction float64
	// localRate, unless it is zero, is what migrations achieved in total although several targets were asked
	// for more. Such a limit is local, and another target would not help.
	localRate float64
	// underusedRate is what migrations achieved in the last sample if that left a part of the link idle, and otherwise zero.
	underusedRate float64
}

// restartSample forgets the use of the link before a new transfer.
func (m *linkMeter) restartSample() {
	*m = linkMeter{localRate: m.localRate, underusedRate: m.underusedRate}
}

// addReading ends a sample after minDuration, or later if the link could not carry minSampleBytes. Progress
// is counted in frames, so a shorter sample would attribute a busy uplink to the target.
func (m *linkMeter) addReading(current meterReading, minDuration time.Duration) {
	start := &m.start
	if start.time.IsZero() {
		*start = current
	}
	if start.capacity = min(start.capacity, current.capacity); start.lead != current.lead {
		start.lead = nil
	}
	elapsed := current.time.Sub(start.time)
	capacityBytes := start.capacity * elapsed.Seconds()
	availableBytes := capacityBytes - float64(current.competingBytes-start.competingBytes)
	if elapsed < minDuration || capacityBytes < minSampleBytes || availableBytes > 0 && availableBytes < minSampleBytes {
		return
	}
	migrationBytes := float64(current.migrationBytes - start.migrationBytes)
	idleFraction := (availableBytes - migrationBytes) / capacityBytes
	m.idleFraction, m.latestIdleFraction = min(idleFraction, m.latestIdleFraction), idleFraction
	if m.underusedRate = max(migrationBytes/elapsed.Seconds(), 1); idleFraction < 1-sufficientFraction {
		m.localRate, m.underusedRate = 0, 0
	} else if start.hasSeveralTargets && current.hasSeveralTargets || m.localRate > 0 && m.underusedRate > m.localRate {
		m.localRate = m.underusedRate
	}
	if lead, leadBytes := start.lead, float64(current.leadBytes-start.leadBytes); lead != nil {
		previous, rate := *lead, max(leadBytes/elapsed.Seconds(), 1)
		if *lead = (transferMeasure{}); availableBytes-leadBytes >= (1-sufficientFraction)*capacityBytes {
			if lead.latestRate = rate; previous.latestRate > 0 {
				lead.limitedRate = max(rate, previous.latestRate)
			}
			if safetyFactor*leadBytes < availableBytes && (m.localRate == 0 || safetyFactor*rate < m.localRate) {
				lead.starvedCount = previous.starvedCount + 1
			}
		}
	}
	*start = current
}

// loadMeter measures what a target receives of one VM, from the source and the standby holder together.
type loadMeter struct {
	startTime                      time.Time
	startSentBytes, startLoadBytes int64
	// rate is that of the last complete sample, or zero.
	rate float64
}

// addReading takes the wire bytes that the source has sent, and those that are still delegated to the holder. A page
// that the source reclaims changes both.
func (m *loadMeter) addReading(now time.Time, sentBytes, loadBytes int64, minDuration time.Duration) {
	if elapsed := now.Sub(m.startTime); !m.startTime.IsZero() {
		if elapsed < minDuration {
			return
		}
		m.rate = float64(max(sentBytes-m.startSentBytes, m.startLoadBytes-loadBytes, 1)) / elapsed.Seconds()
	}
	m.startTime, m.startSentBytes, m.startLoadBytes = now, sentBytes, loadBytes
}
