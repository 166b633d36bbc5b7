/*
 * The permits of one migrating VM at one gateway: internal/route/overlay and internal/route/gateway.
 *
 * The gateway's lease for the source's epoch stays valid, and it never hears of the target, so permits alone must fence the
 * source. Leases therefore need not end when a gateway has been frozen. A frozen party is a process that is not scheduled.
 *
 * Permits, acknowledgements and the source's packets may arrive at any later time, and any number of times. The source's
 * estimate of the gateway's clock lags by any amount, and each permit has any lifetime, whatever round trip the source has
 * measured. Both clocks have one rate; TestChangeOfPermitsOutlastsThemOnASlowClock covers the margin for that.
 */
#define END_TIME 6
#define MAX_LIFETIME 3
/* The sequences of the modes. */
#define NORMAL 0
#define SHORT 1
#define REVOKED 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte now = 1;
bool isTargetRunning;

/* overlay.permitIssuer */
byte sequence = NORMAL, currentExpiry, formerExpiry;
/* The latest expiry of the permits that were sent with each sequence, and the sequences that were acknowledged. */
byte sentExpiry[REVOKED + 1];
bool isAcknowledged[REVOKED + 1];

/* gateway.permitState. A packet has passed the check of its shard, with checkedExpiry, if that is not 0. */
byte acceptedSequence, acceptedExpiry, acceptTime, checkedExpiry;

proctype Clock() {
	do
	:: d_step { now < END_TIME -> now++ }
	od
}

inline issuePermit(lag, roundTrip) {
	sentExpiry[sequence] = MAX(sentExpiry[sequence], now - lag + 1 + roundTrip);
#ifdef NO_ROUND_TRIP_IN_WAIT
	currentExpiry = MAX(currentExpiry, now + 1)
#else
	currentExpiry = MAX(currentExpiry, now + 1 + roundTrip)
#endif
}

proctype Source() {
	do
	:: d_step { sequence < REVOKED -> issuePermit(0, 0) }
	:: d_step { sequence < REVOKED -> issuePermit(0, 1) }
	:: d_step { sequence < REVOKED -> issuePermit(1, 1) }
	:: d_step { sequence < REVOKED -> issuePermit(0, MAX_LIFETIME - 1) }
	:: d_step { sequence < REVOKED -> issuePermit(1, MAX_LIFETIME - 1) }
	/* setModeLocked */
	:: d_step { sequence < REVOKED -> sequence++; formerExpiry = MAX(formerExpiry, currentExpiry); currentExpiry = 0 }
	/* handlePermitMessage */
	:: d_step { isAcknowledged[sequence] -> formerExpiry = 0 }
#ifdef NO_ACK_SEQUENCE_CHECK
	:: d_step { isAcknowledged[SHORT] -> formerExpiry = 0 }
#endif
	/* RevokePermits returns. */
	:: d_step { sequence == REVOKED &&
#ifndef NO_EXPIRY_WAIT
		now >= formerExpiry &&
#endif
		true -> isTargetRunning = true }
	od
}

#ifdef NO_SEQUENCE_CHECK
#define IS_ACCEPTABLE(s) true
#else
#define IS_ACCEPTABLE(s) ((s) >= acceptedSequence || now > acceptTime + MAX_LIFETIME)
#endif

inline acceptPermit(s) {
	acceptedExpiry = (s == acceptedSequence -> MAX(acceptedExpiry, sentExpiry[s]) : sentExpiry[s]);
	acceptedSequence = s;
	acceptTime = now;
	isAcknowledged[s] = true
}

proctype Gateway() {
	do
	/* A shard handles no permit between the check of a packet and its write. */
	:: d_step { checkedExpiry == 0 && IS_ACCEPTABLE(NORMAL) -> acceptPermit(NORMAL) }
	:: d_step { checkedExpiry == 0 && sequence >= SHORT && IS_ACCEPTABLE(SHORT) -> acceptPermit(SHORT) }
	:: d_step { checkedExpiry == 0 && sequence == REVOKED -> acceptPermit(REVOKED) }
	/* tryOutboundLocked */
#ifdef NO_PERMIT_CHECK
	:: d_step { checkedExpiry == 0 -> checkedExpiry = END_TIME + 1 }
#else
	:: d_step { checkedExpiry == 0 && now < acceptedExpiry -> checkedExpiry = acceptedExpiry }
#endif
	/* The write, and the expiry filter. */
	:: d_step { checkedExpiry != 0 ->
#ifdef NO_EXPIRY_FILTER
		assert(!isTargetRunning);
#else
		assert(now >= checkedExpiry || !isTargetRunning);
#endif
		checkedExpiry = 0 }
	od
}

init {
	atomic {
		run Clock();
		run Source();
		run Gateway()
	}
}
