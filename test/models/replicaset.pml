/*
 * The replica set of one disk: internal/disk/blockstore and internal/cluster/ownership/diskrecord.
 *
 * Writer w has epoch w + 1. Its writes follow ATTACH_STAMP(w): BATCH_COUNT of writer 0, which may all
 * be in flight, and one of each later writer.
 * Each batch writes a block of its own, so the contents of a replica are a set of stamps. Writer 0
 * starts attached. A crashed, frozen or partitioned party is a process that is not scheduled.
 *
 * By default hosts 0 and 1 start with complete replicas, and replicas are added and removed
 * arbitrarily. With ROLLBACK all hosts start with one, only writers remove replicas, and one host
 * restarts with the files that it had in the initial state. DETACH adds the final stamp to that.
 *
 * With MERGE, host 1 is removed and host 2 copies only from it. RESYNC lets host 1 rejoin at any time, and have discarded batches.
 * With COPY_FLOOR, every removal obeys diskrecord.RemoveReplicas, any host may be added, and after the loss of
 * any one host canMergeWith must accept a pair of replicas that has every acknowledged batch.
 *
 * DISCARD adds a controller to a ROLLBACK, in which the host may also restart with intact files. It gets one
 * answer at a time, and may discard only a replica that lacks an acknowledged batch.
 *
 * CONFIRMATION adds a rebuild on host 2 to a ROLLBACK of hosts 0 and 1. A rollback before the first
 * write loses only the fence, as the restart of a read-only replica does. FENCED_VERIFICATION lets the
 * controller verify the restarted replica at any time, after it has sealed the replicas at a new version.
 */
#define HOST_COUNT 3
#ifndef WRITER_COUNT
#define WRITER_COUNT 2
#endif
/* Only the first WRITE_COUNT writers write; the others attach and read. */
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef MAX_SET_VERSION
#define MAX_SET_VERSION 3
#endif
/* At most 3, and 2 with three writers. */
#ifndef BATCH_COUNT
#define BATCH_COUNT 1
#endif
#if defined(ROLLBACK) && !defined(CONFIRMATION)
#define INITIAL_HOSTS 7
#else
#define INITIAL_HOSTS 3
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define IS_SUBSET(a, b) (((a) & ~(b)) == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define EPOCH_OF(version) ((version) >> 4)
#define ATTACH_STAMP(writer) ((writer) == 0 -> 1 : 2 * (writer) + BATCH_COUNT)
#define LAST_STAMP(writer) (2 * (writer) + BATCH_COUNT + 1)
#define WRITER_OF(stamp) ((stamp) <= BATCH_COUNT -> 0 : ((stamp) - BATCH_COUNT) / 2)
#define IS_SAME_WRITER(a, b) (WRITER_OF(a) == WRITER_OF(b))
#define STAMPS_BEFORE(stamp) (BIT(stamp) - 1)
#define INITIAL_VERSION 16
/* Stamp 1 stands for the initial contents. The batches of later attachments are empty. */
#define DATA_STAMPS (BIT(LAST_STAMP(0) + 1) - 2 | BIT(LAST_STAMP(1)))

/* diskrecord.Record. version is 16 * Epoch + SetVersion. */
byte version = INITIAL_VERSION, members = INITIAL_HOSTS, complete = INITIAL_HOSTS, recordedStamp;
/* Replica.HoldsTail, whether Replica.TailBase is set, and Record.Detached. */
byte tailHolders;
bool hasTailBase, isDetached;
#define CAN_CHANGE_SET ((version & 15) < MAX_SET_VERSION)

/* replicastore.Status. Acknowledged is announced, and Base is previousOf[first]. */
byte fence[HOST_COUNT], progress[HOST_COUNT], announced[HOST_COUNT], first[HOST_COUNT], blocks[HOST_COUNT];
byte rebuilding, unverified;
#if defined(MERGE) || defined(COPY_FLOOR)
#define HAS_MERGES
/* Status.GapStart, and replicaWorker.preparedProgress. */
byte gapStart[HOST_COUNT], preparedProgress[HOST_COUNT];
#endif
#if defined(HAS_MERGES) && !defined(NO_WHOLE_PROGRESS)
#define WHOLE_PROGRESS(host) (first[host] == 0 -> progress[host] : gapStart[host])
#else
#define WHOLE_PROGRESS(host) progress[host]
#endif
byte previousOf[2 * WRITER_COUNT + BATCH_COUNT];
/* The version of the last prepare request to each host, which may be delivered again. */
byte prepareVersion[HOST_COUNT];

mtype = { detached, surveying, reconciling, attaching, idle, writing };
typedef Device {
	mtype phase;
	byte version, members, complete; /* the device's copy of the record */
	byte rejoined;                   /* the hosts whose JoinVersion has changed since the copy */
	byte batch, delivered;           /* the oldest round */
	byte laterCount, laterDelivered; /* the rounds after it, with HOST_COUNT bits each */
	byte mergeBase, acknowledged     /* mergeBase is Batch.Previous of a merged batch */
}
Device devices[WRITER_COUNT];

/* The one rebuildAttempt in progress. */
mtype = { none, fetching, appending, copying, reading, refetching, finishing, promoting };
mtype step = none;
byte target, source, attemptVersion, sourceProgress, sourceAnnounced;

/* History: the batches that were acknowledged or read, and those that a read found missing. */
byte durable = BIT(1), discarded;
bool hasRolledBack;
#ifdef FENCED_VERIFICATION
/* The version that fenceConfirmations has committed since the rollback, or 0. */
byte sealedVersion;
#endif

hidden byte i, head, committedStamp, latest, current, witnesses, firstStamp, isAccepted, hasGap, isTrusted;
hidden byte sentStamp, sentPrevious, sentAnnounced, isSentMerged;

inline setSourceStatus(stamp, announcedStamp) {
	sourceProgress = stamp;
	sourceAnnounced = announcedStamp
}

inline endAttempt() {
	step = none;
	target = 0;
	source = 0;
	attemptVersion = 0;
	setSourceStatus(0, 0)
}

/* A new Generation fails the attempt at its next validation; FinishRebuild is the last. */
inline changeGeneration(host) {
	if
	:: step != none && step != promoting && host == source -> endAttempt()
#ifndef NO_GENERATION_CHECK
	:: (step == copying || step == reading || step == refetching || step == finishing) && host == target -> endAttempt()
#endif
	:: else
	fi
}

#define COMPUTE_GAP_START(host, whole, base) (base >= whole -> whole : (IS_SAME_WRITER(whole, base) -> base : \
	(first[host] == 0 && base >= announced[host] -> announced[host] : 0)))

/* prepareAppend. It sets isAccepted. The batch is pipelined if announcedStamp is less than previous. */
inline appendBatch(host, stamp, previous, announcedStamp, isMerged) {
	isAccepted = true;
	hasGap = false;
	firstStamp = (IS_SAME_WRITER(previous, stamp) -> previous + 1 : stamp);
	if
	:: stamp == progress[host] || stamp < progress[host] && (HAS(rebuilding, host) || !isMerged && IS_SAME_WRITER(stamp, progress[host]))
	:: else ->
		if
		:: previous == progress[host] || isMerged && IS_SAME_WRITER(stamp, progress[host]) && previous < progress[host] && progress[host] < stamp
		:: else ->
			if
			:: announcedStamp < previous && progress[host] < previous ->
#ifndef NO_BATCH_ORDER
				isAccepted = false
#endif
			:: else ->
				hasGap = HAS(rebuilding, host);
#ifndef NO_CHAIN_CHECK
				isAccepted = hasGap
#endif
			fi
		fi;
		if
		:: isAccepted ->
#if defined(HAS_MERGES) && !defined(NO_GAP_START)
			gapStart[host] = (hasGap -> COMPUTE_GAP_START(host, WHOLE_PROGRESS(host), previous) : gapStart[host]);
#endif
			progress[host] = stamp;
			announced[host] = (hasGap -> announcedStamp : MAX(announced[host], announcedStamp));
#ifndef NO_MERGED_BATCH
			blocks[host] = blocks[host] | STAMPS_BEFORE(stamp) & ~STAMPS_BEFORE(firstStamp) & DATA_STAMPS;
#endif
			blocks[host] = blocks[host] | BIT(stamp) & DATA_STAMPS
		:: else
		fi;
		/* This is last, because it can reset the variables that the parameters expand to. */
		if
		:: hasGap -> first[host] = firstStamp; changeGeneration(host)
		:: else
		fi
	fi
}

inline beginRebuild(host) {
	fence[host] = MAX(fence[host], prepareVersion[host]);
	rebuilding = rebuilding | BIT(host);
#ifdef HAS_MERGES
	preparedProgress[host] = progress[host];
#endif
	changeGeneration(host)
}

inline removeReplica(host) {
	version++;
	members = members & ~BIT(host);
	complete = complete & ~BIT(host);
	tailHolders = tailHolders & ~BIT(host)
}

#define device devices[w]
#define IN_LATER_ROUNDS(hosts) ((hosts) | (hosts) << HOST_COUNT)

inline adoptRecord() {
#if defined(FENCED_VERIFICATION) && !defined(NO_CONFIRMATION_RESET)
	/* round.sendRequests counts confirmations only under one version. */
	device.rejoined = (device.version == version -> device.rejoined : 7);
#endif
	device.version = version;
	device.members = members;
	device.complete = complete;
	device.delivered = device.delivered & members & ~device.rejoined;
	device.laterDelivered = device.laterDelivered & IN_LATER_ROUNDS(members & ~device.rejoined);
	device.rejoined = 0
}

inline startRound(nextPhase, stamp) {
	device.phase = nextPhase;
	device.batch = stamp;
	device.mergeBase = 0;
	device.delivered = 0
}

#ifdef DISCARD
/* collectSurvey. requestedHosts have yet to answer, and requestStamp was known to be acknowledged before their requests. */
byte surveyVersion, requestedHosts, answeredHosts, requestStamp;
byte answeredProgress[HOST_COUNT], answeredAnnouncement[HOST_COUNT], answeredUnverified;
#define GET_PROGRESS(host) (usesAnswers -> answeredProgress[host] : progress[host])
#define GET_ANNOUNCED(host) (usesAnswers -> answeredAnnouncement[host] : announced[host])
#else
#define GET_PROGRESS(host) progress[host]
#define GET_ANNOUNCED(host) announced[host]
#endif

/* compareReplicas, if exactly the hosts in answering reply. It sets current, head and isTrusted. */
inline compareAnswers(answering, recorded, recordedComplete, restarted, usesAnswers) {
	committedStamp = recordedStamp;
	latest = 0;
	witnesses = answering & recordedComplete;
	for (i : 0 .. HOST_COUNT - 1) {
		if
		:: HAS(answering, i) ->
			committedStamp = MAX(committedStamp, GET_ANNOUNCED(i));
			latest = MAX(latest, GET_PROGRESS(i));
			if
			::
#ifndef NO_NEW_REPLICA_CHECK
			   !HAS(restarted, i) &&
#endif
#ifndef NO_FIRST_BATCH_CHECK
			   GET_PROGRESS(i) != 0 &&
#endif
			   true -> witnesses = witnesses | BIT(i)
			:: else
			fi
		:: else
		fi
	}
	head = 0;
	current = 0;
	for (i : 0 .. HOST_COUNT - 1) {
		if
		:: HAS(answering & recordedComplete & ~rebuilding, i) && GET_PROGRESS(i) >= recordedStamp &&
		   (!HAS(restarted, i) || GET_PROGRESS(i) >= committedStamp) ->
			current = current | BIT(i);
			head = MAX(head, GET_PROGRESS(i))
		:: else
		fi
	}
#if defined(NO_VERIFICATION)
	isTrusted = (current != 0)
#else
	isTrusted = ((current & ~restarted) != 0 || current != 0 &&
#ifndef NO_CONTRADICTION_CHECK
		(COUNT(current) >= 2 || head == latest) &&
#endif
		(COUNT(witnesses) >= 2 || answering == recorded))
#endif
}

/* A survey whose answers are simultaneous. */
#define compareReplicas(answering, recorded, recordedComplete) compareAnswers(answering, recorded, recordedComplete, unverified, false)

/* reconcileReplicas */
inline surveyReplicas(answering) {
#ifndef NO_ATTACH_FENCE
	for (i : 0 .. HOST_COUNT - 1) {
		fence[i] = (HAS(answering, i) -> MAX(fence[i], device.version) : fence[i])
	}
#endif
	compareReplicas(answering, device.members, device.complete);
	if
	:: isTrusted && WRITER_OF(head) < w ->
		startRound(reconciling, head);
		device.mergeBase = announced[(HAS(current, 0) && progress[0] == head -> 0 : (HAS(current, 1) && progress[1] == head -> 1 : 2))]
	:: else
	fi
}

#define IS_IN_ROUND (device.phase == reconciling || device.phase == attaching || device.phase == writing)
#define IS_READY (device.phase == idle || device.phase == writing)
#define IS_CURRENT_WRITER (EPOCH_OF(version) == w + 1)

#ifdef NO_SET_VERSION_FENCE
#define PASSES_FENCE(host) (w + 1 >= EPOCH_OF(fence[host]))
#elif defined(NO_EPOCH_FENCE)
#define PASSES_FENCE(host) (w + 1 < EPOCH_OF(fence[host]) || device.version >= fence[host])
#else
#define PASSES_FENCE(host) (device.version >= fence[host])
#endif

/* Store.validateWriter: an unverified replica compares its writer with the record. */
#ifdef NO_WRITER_VALIDATION
#define CAN_REACH(host) true
#elif defined(NO_SET_VERSION_VALIDATION)
#define CAN_REACH(host) (IS_CURRENT_WRITER || !HAS(unverified & ~rebuilding, host))
#else
#define CAN_REACH(host) (device.version == version || !HAS(unverified & ~rebuilding, host))
#endif

#define ACCEPTS_REQUEST(host) (CAN_REACH(host) && PASSES_FENCE(host) && !HAS(device.complete & rebuilding, host))

#ifdef NO_READ_PROBE
#define PASSES_PROBE(host) true
#elif defined(ROLLBACK)
#define IS_AT_HEAD(host) (progress[host] == device.acknowledged || progress[host] >= device.batch && progress[host] <= device.batch + device.laterCount)
#define PASSES_PROBE(host) (!HAS(device.members, host) || ACCEPTS_REQUEST(host) && IS_AT_HEAD(host))
#else
/* Without a rollback the fence suffices, so the probe's comparison of progress is omitted. */
#define PASSES_PROBE(host) (!HAS(device.members, host) || ACCEPTS_REQUEST(host))
#endif

#ifdef NO_ACKNOWLEDGEMENT_BY_ALL
#define IS_DELIVERED ((device.delivered & device.complete) != 0)
#elif defined(NO_WRITES_TO_REBUILDING)
#define IS_DELIVERED IS_SUBSET(device.complete, device.delivered)
#else
#define IS_DELIVERED IS_SUBSET(device.members, device.delivered)
#endif

#define SURVEY(answering) d_step { device.phase == surveying && IS_SUBSET(answering, device.members) -> surveyReplicas(answering) }

proctype Writer(byte w) {
	do
	:: d_step { device.phase == detached && EPOCH_OF(version) == w ->
		version = version + 16;
#ifndef NO_DETACH_RESET
		isDetached = false;
#endif
		adoptRecord();
		device.phase = surveying }
	:: d_step { device.phase != detached && IS_CURRENT_WRITER -> adoptRecord() }
#ifdef DETACH
	/* recordFinalStamp. The device never runs again, because its epoch has passed. */
	:: d_step { IS_READY && IS_CURRENT_WRITER ->
		isDetached = true;
#ifndef NO_FINAL_STAMP
		recordedStamp = MAX(recordedStamp, device.acknowledged);
#endif
		startRound(detached, 0) }
#endif
	:: SURVEY(1) :: SURVEY(2) :: SURVEY(3) :: SURVEY(4) :: SURVEY(5) :: SURVEY(6) :: SURVEY(7)
	:: d_step { device.phase == reconciling && IS_DELIVERED ->
		previousOf[ATTACH_STAMP(w)] = device.batch;
#ifdef NO_EMPTY_BATCH
		device.acknowledged = device.batch;
		startRound(idle, 0)
#else
		head = ATTACH_STAMP(w);
		startRound(attaching, head)
#endif
		}
	:: d_step { device.phase == idle && device.acknowledged < LAST_STAMP(w) && w < WRITE_COUNT ->
		head = MAX(device.acknowledged, ATTACH_STAMP(w)) + 1;
		startRound(writing, head);
		previousOf[device.batch] = device.acknowledged }
	:: d_step { device.phase == writing && device.batch + device.laterCount < LAST_STAMP(w) ->
		previousOf[device.batch + device.laterCount + 1] = device.batch + device.laterCount;
		device.laterCount++ }
	:: d_step { (device.phase == attaching || device.phase == writing) && IS_DELIVERED ->
		device.acknowledged = device.batch;
		durable = durable | BIT(device.batch) & DATA_STAMPS;
		if
		:: device.laterCount == 0 -> startRound(idle, 0)
		:: else ->
			device.batch++;
			device.laterCount--;
			device.delivered = device.laterDelivered & (BIT(HOST_COUNT) - 1);
			device.laterDelivered = device.laterDelivered >> HOST_COUNT
		fi }
	od
}

/* WriteBatch for the round at index. */
inline deliverBatch(index) {
	head = progress[host];
	sentStamp = device.batch + index;
	isSentMerged = (device.phase == reconciling);
	sentPrevious = (isSentMerged -> device.mergeBase : previousOf[sentStamp]);
	sentAnnounced = (device.phase == writing -> device.acknowledged : sentPrevious);
	appendBatch(host, sentStamp, sentPrevious, sentAnnounced, isSentMerged);
	if
	:: isAccepted ->
		/* The merged batch repeats the seal of an attachment. */
#if defined(NO_REPEATED_BATCH_FENCE) || defined(NO_ATTACH_FENCE)
		fence[host] = (progress[host] != head -> MAX(fence[host], device.version) : fence[host]);
#else
		fence[host] = MAX(fence[host], device.version);
#endif
		unverified = unverified & ~(BIT(host) & ~rebuilding);
#ifndef NO_LATER_DELIVERY_RESET
		device.laterDelivered = device.laterDelivered & ~(IN_LATER_ROUNDS(BIT(host)) << HOST_COUNT * index);
#endif
		device.delivered = device.delivered | (index == 0 -> BIT(host) : 0);
		device.laterDelivered = device.laterDelivered | BIT(host + HOST_COUNT * index) >> HOST_COUNT
	:: else
	fi
}

#define DELIVER_LATER_BATCH(index) d_step { device.laterCount >= index && ACCEPTS_REQUEST(host) && \
	HAS(device.members & ~(device.laterDelivered >> HOST_COUNT * (index - 1)), host) -> deliverBatch(index) }

/* Connection holds the requests of writer w that concern host. */
proctype Connection(byte w; byte host) {
	do
	:: d_step { IS_IN_ROUND && HAS(device.members & ~device.delivered, host) && ACCEPTS_REQUEST(host) -> deliverBatch(0) }
#if BATCH_COUNT > 1
	:: DELIVER_LATER_BATCH(1) :: DELIVER_LATER_BATCH(2)
#endif
#if BATCH_COUNT > 1 && defined(CONFIRMATION)
	/* A response is lost in the restart. */
	:: d_step { device.laterCount > 0 && HAS(unverified & complete, host) -> device.delivered = device.delivered & ~BIT(host) }
#endif
	/* ReadAt of all blocks, at an instant at which every replica would accept the probe. */
	:: d_step { IS_READY && HAS(device.complete & ~rebuilding, host) && progress[host] >= device.acknowledged &&
#ifndef NO_READ_WAIT
		IS_SUBSET(blocks[host], STAMPS_BEFORE(device.acknowledged + 1)) &&
#endif
		PASSES_PROBE(0) && PASSES_PROBE(1) && PASSES_PROBE(2) ->
		assert(IS_SUBSET(durable, blocks[host]));
		assert((discarded & blocks[host]) == 0);
		durable = durable | blocks[host];
		discarded = discarded | (STAMPS_BEFORE(ATTACH_STAMP(w)) & ~blocks[host]) }
#ifdef HAS_MERGES
	/* removeFailedReplicas of the second-last complete replica. */
	:: d_step { IS_IN_ROUND && device.version == version && CAN_CHANGE_SET && host == 1 && COUNT(complete) == 2 &&
#ifndef NO_COPY_FLOOR
		members != complete &&
#endif
		HAS(complete & ~device.delivered, host) && (device.delivered & complete) != 0 ->
		removeReplica(host);
		tailHolders = members & ~complete;
		hasTailBase = (device.acknowledged != 0);
		recordedStamp = MAX(recordedStamp, device.acknowledged) }
#endif
#ifdef ROLLBACK
	/* A probe verifies a replica. */
	:: d_step { device.phase == idle && HAS(device.members, host) && ACCEPTS_REQUEST(host) && progress[host] == device.acknowledged ->
		unverified = unverified & ~BIT(host) }
	/* round.updateRecord. A rollback of the only remaining replica is assumed not to happen. */
	:: d_step { IS_IN_ROUND && device.version == version && (device.delivered & complete & ~unverified) != 0 &&
#ifdef CONFIRMATION
		COUNT(members) == HOST_COUNT &&
#endif
		HAS(members & ~device.delivered, host) ->
		removeReplica(host);
		recordedStamp = MAX(recordedStamp, device.acknowledged) }
#endif
	od
}

#ifdef NO_PREPARE_FENCE
#define PASSES_PREPARE_FENCE(host) true
#else
#define PASSES_PREPARE_FENCE(host) (prepareVersion[host] >= fence[host])
#endif

/* The source is sealed at the oldest version that names the target, which is the weakest seal. */
inline startAttempt(from) {
#ifndef NO_REBUILD_SEAL
	fence[from] = MAX(fence[from], prepareVersion[host] + 1);
#endif
	step = fetching;
	target = host;
	source = from
}

#define START_ATTEMPT(from) d_step { step == none && HAS(members & ~complete, host) && HAS(complete & ~unverified, from) -> startAttempt(from) }

/* Hosts 0 and 1 are interchangeable, so host 1 is the first of them to be removed. */
#define IS_SYMMETRIC_REMOVAL(host) (host == 0 && HAS(members, 1) && prepareVersion[1] == 0)

/* replicaTail.canMergeWith. stamp is the whole progress of the replica on from. */
#ifdef RESYNC
#define SURVIVES(stamp, survivor) (survivor != 0 && IS_SAME_WRITER(stamp, survivor))
#else
/* Only the sources that mayHaveDiscardedBatches rules out, from which a merge gives up no block. */
#define SURVIVES(stamp, survivor) (survivor != 0 && IS_SAME_WRITER(stamp, survivor) && stamp <= survivor)
#endif
#ifdef NO_MERGE_CHAIN_CHECK
#define IS_MERGEABLE_HEAD(host, stamp) true
#else
#define IS_MERGEABLE_HEAD(host, stamp) (WRITER_OF(stamp) == WRITER_OF(progress[host]) || \
	SURVIVES(stamp, previousOf[first[host]]) || SURVIVES(stamp, recordedStamp))
#endif
#ifdef NO_MERGE_TAIL_BASE
#define HAS_TAIL_BASE(host) true
#else
#define HAS_TAIL_BASE(host) (HAS(tailHolders, host) && hasTailBase)
#endif
#ifdef NO_MERGE_GAP_CHECK
#define COVERS_GAP(host, stamp) true
#else
#define COVERS_GAP(host, stamp) (stamp >= previousOf[first[host]])
#endif
#ifdef NO_REBUILDING_SOURCE
#define IS_SOURCE(from, stamp) (stamp != 0 && !HAS(rebuilding, from))
#else
#define IS_SOURCE(from, stamp) (stamp != 0)
#endif
#ifdef NO_MERGE_OF_EARLIER_BATCH
#define IS_AHEAD_OF_SOURCE(host, stamp) false
#else
#define IS_AHEAD_OF_SOURCE(host, stamp) (HAS_TAIL_BASE(host) && stamp < progress[host])
#endif
#define CAN_MERGE(host, from, stamp) (IS_SOURCE(from, stamp) && (progress[host] == preparedProgress[host] && !IS_AHEAD_OF_SOURCE(host, stamp) -> \
	HAS_TAIL_BASE(host) && first[from] == 0 && stamp >= recordedStamp && stamp >= progress[host] : \
	progress[host] >= recordedStamp && COVERS_GAP(host, stamp) && IS_MERGEABLE_HEAD(host, stamp)))

#if defined(MERGE)
#ifdef RESYNC
#define MAY_ADD(host) (host == 2 || HAS(members, 2))
#else
#define MAY_ADD(host) (host == 2)
#endif
#define MAY_REMOVE(host) (host == 1)
#elif defined(COPY_FLOOR)
#define MAY_ADD(host) true
#ifdef NO_TAIL_RETENTION
#define MAY_REMOVE(host) (COUNT(complete & ~BIT(host)) >= 2 || !HAS(complete, host))
#else
#define MAY_REMOVE(host) (COUNT(complete & ~BIT(host)) >= 2)
#endif
#else
#define MAY_ADD(host) true
#define MAY_REMOVE(host) true
#endif

/* Without fenceConfirmations, as in format version 2, no round that the replica confirmed before its rollback may still be open. */
#if defined(VERIFY_DURING_ROUND) || defined(FENCED_VERIFICATION)
#define HAS_OPEN_ROUND(writer) false
#else
#define HAS_OPEN_ROUND(writer) (((devices[writer].delivered | devices[writer].laterDelivered) & IN_LATER_ROUNDS(BIT(host))) != 0)
#endif

/* inspectReplicas and handleVerify */
inline verifyReplica(answering) {
#ifdef FENCED_VERIFICATION
	for (i : 0 .. HOST_COUNT - 1) {
		fence[i] = (HAS(answering, i) -> MAX(fence[i], sealedVersion) : fence[i])
	}
#endif
	compareReplicas(answering, members, complete);
	if
	:: isTrusted && HAS(current, host) && progress[host] == head ->
#ifndef NO_VERIFICATION_FENCE
		fence[host] = version;
#endif
		unverified = unverified & ~BIT(host)
	:: else
	fi
}

#if defined(FENCED_VERIFICATION) && !defined(NO_CONFIRMATION_FENCE)
#define IS_FENCED (sealedVersion != 0)
#else
#define IS_FENCED true
#endif
#define VERIFY(answering) d_step { IS_FENCED && HAS(unverified & complete, host) && IS_SUBSET(answering, members) && \
	!HAS_OPEN_ROUND(0) && !HAS_OPEN_ROUND(WRITER_COUNT - 1) -> verifyReplica(answering) }

/* addHosts. A former host keeps its files. */
inline addReplica() {
	prepareVersion[host] = version;
	beginRebuild(host);
	version++;
	members = members | BIT(host);
	for (i : 0 .. WRITER_COUNT - 1) {
		devices[i].rejoined = devices[i].rejoined | ((devices[i].version != 0 && EPOCH_OF(version) == i + 1) << host)
	}
	if
	:: step != none && step != promoting && target == host -> endAttempt()
	:: else
	fi
}

proctype Host(byte host) {
	do
#ifdef FENCED_VERIFICATION
	:: d_step { HAS(unverified & complete, host) && sealedVersion == 0 -> version++; sealedVersion = version }
#endif
#ifdef CONFIRMATION
	:: VERIFY(3) :: VERIFY(5) :: VERIFY(7)
	:: START_ATTEMPT(0) :: START_ATTEMPT(1)
	/* The replica is new, or it is a resync of the initial contents. */
	:: d_step { host == 2 && prepareVersion[host] == 0 -> addReplica() }
	:: d_step { host == 2 && prepareVersion[host] == 0 ->
		progress[host] = 1;
		blocks[host] = BIT(1);
		unverified = unverified | BIT(host);
		addReplica() }
#endif
#ifdef DETACH
	/* inspectReplicas trusts a single replica that has reached the final stamp. */
	:: d_step { isDetached && HAS(complete, host) && progress[host] >= recordedStamp ->
		assert(IS_SUBSET(durable, blocks[host]));
		unverified = unverified & ~BIT(host) }
#endif
#ifdef DISCARD
	:: d_step { !hasRolledBack && host == 0 -> hasRolledBack = true; unverified = unverified | BIT(host) }
#endif
#ifdef ROLLBACK
	/* The hosts are interchangeable, so the rollback is on host 0. */
	:: d_step { !hasRolledBack && host == 0 && COUNT(members) >= 2 ->
		hasRolledBack = true;
		unverified = unverified | BIT(host);
		fence[host] = INITIAL_VERSION;
		progress[host] = 1;
		announced[host] = 0;
		blocks[host] = BIT(1);
		changeGeneration(host) }
#else
	:: d_step { !HAS(members, host) && CAN_CHANGE_SET && MAY_ADD(host) -> addReplica() }
#ifndef RESYNC
	:: d_step { prepareVersion[host] != 0 && PASSES_PREPARE_FENCE(host) -> beginRebuild(host) }
#endif
	/* This covers the removals of writers, controllers and workers, whatever their evidence. */
	:: d_step { HAS(members, host) && (complete & ~BIT(host)) != 0 && CAN_CHANGE_SET && !IS_SYMMETRIC_REMOVAL(host) && MAY_REMOVE(host) ->
		removeReplica(host) }
#ifdef MERGE
	/* findMergeSource seals nothing, and host 0 may only be cut off from this host. */
	:: d_step { step == none && host == 2 && HAS(members & ~complete, host) && !HAS(complete, 1) && CAN_MERGE(host, 1, WHOLE_PROGRESS(1)) ->
		step = fetching;
		target = host;
		source = 1 }
#else
	:: START_ATTEMPT(0) :: START_ATTEMPT(1) :: START_ATTEMPT(2)
#endif
#endif
	od
}

/* The batches beyond the gap of a merge source are left out, and an announcement beyond it is unknown. */
inline fetchSourceStatus() {
	sourceProgress = WHOLE_PROGRESS(source);
	sourceAnnounced = (sourceProgress == progress[source] -> announced[source] : previousOf[sourceProgress])
}

inline catchUp() {
	isAccepted = true;
	if
	:: progress[target] < sourceProgress -> appendBatch(target, sourceProgress, sourceAnnounced, sourceAnnounced, true)
	:: else
	fi
}

#define IS_ON_CHAIN (sourceProgress == announced[target] || \
	WRITER_OF(sourceProgress) == WRITER_OF(progress[target]) && progress[target] >= sourceProgress)

#ifdef MERGE
#define IS_SOURCE_RECORDED true
#else
#define IS_SOURCE_RECORDED HAS(complete, source)
#endif
#ifndef MERGE
#define CAN_COPY COVERS_GAP(target, sourceProgress)
#define CAN_FINISH (CAN_COPY && IS_ON_CHAIN)
#elif defined(NO_MERGE_RECHECK)
#define CAN_COPY COVERS_GAP(target, sourceProgress)
#define CAN_FINISH CAN_COPY
#else
#define CAN_COPY CAN_MERGE(target, source, sourceProgress)
#define CAN_FINISH CAN_COPY
#endif

proctype Rebuild() {
	do
	:: d_step { step != none -> endAttempt() }
	:: d_step { step == fetching -> fetchSourceStatus(); step = appending }
	:: d_step { step == appending ->
		catchUp();
		if
		:: isAccepted && CAN_COPY -> step = copying; setSourceStatus(0, 0)
		:: else -> endAttempt()
		fi }
	/* InstallBlocks */
	:: d_step { step == copying ->
		head = STAMPS_BEFORE(first[target]);
#ifdef NO_INSTALL_STAMP_CHECK
		head = (first[target] != 0 -> 255 : 0);
#endif
#if defined(RESYNC) && !defined(NO_INSTALL_BOUND)
		/* StageExtent accepts no stamp after Base, so it omits the batches that a takeover has discarded. */
		blocks[target] = blocks[target] & ~head | blocks[source] & head & STAMPS_BEFORE(previousOf[first[target]] + 1);
#else
		blocks[target] = blocks[target] & ~head | blocks[source] & head;
#endif
		step = reading }
	/* promoteReplica */
	:: d_step { step == reading && HAS(members & ~complete, target) && IS_SOURCE_RECORDED ->
		attemptVersion = version;
		step = refetching }
	:: d_step { step == refetching -> fetchSourceStatus(); step = finishing }
	:: d_step { step == finishing ->
		catchUp();
		if
		:: step == finishing && isAccepted && CAN_FINISH ->
			fence[target] = MAX(fence[target], attemptVersion);
			rebuilding = rebuilding & ~BIT(target);
			first[target] = 0;
#ifdef HAS_MERGES
			gapStart[target] = 0;
			preparedProgress[target] = 0;
#endif
			unverified = unverified & ~BIT(target);
			setSourceStatus(0, 0);
			step = promoting
		:: else -> endAttempt()
		fi }
	:: d_step { step == promoting && CAN_CHANGE_SET &&
#ifdef NO_PROMOTION_VERSION_CHECK
		HAS(members, target) ->
#else
		attemptVersion == version ->
#endif
		version++;
		complete = complete | BIT(target);
		tailHolders = 0;
		hasTailBase = false;
		endAttempt() }
	od
}

#ifdef DISCARD
inline setAnswer(host, hasAnswered) {
	requestedHosts = requestedHosts & ~BIT(host);
	answeredHosts = answeredHosts & ~BIT(host) | hasAnswered << host;
	answeredUnverified = answeredUnverified & ~BIT(host) | unverified & hasAnswered << host;
	answeredProgress[host] = hasAnswered * progress[host];
	answeredAnnouncement[host] = hasAnswered * announced[host]
}

inline endSurvey() {
	for (i : 0 .. HOST_COUNT - 1) {
		setAnswer(i, 0)
	}
	surveyVersion = 0;
	requestStamp = 0
}

#define ANSWER(host) d_step { HAS(requestedHosts, host) -> setAnswer(host, 1) }
/* Hosts 1 and 2 are interchangeable, and a survey without host 0 changes nothing. */
#define TIME_OUT(host) d_step { HAS(requestedHosts, host) -> setAnswer(host, 0) }
/* Only host 0 restarts, and the trust of a verified replica does not depend on the others. */
#define IS_LAGGING (HAS(current & answeredUnverified, 0) && answeredProgress[0] < head)
#ifdef NO_LAGGING_REPLICA_AS_COPY
#define IS_DISCARDED (HAS(answeredHosts & ~current, 0) || IS_LAGGING)
#else
#define IS_DISCARDED HAS(answeredHosts & ~current, 0)
#endif

/* controller.removeReplicas. A change of the record fails its compare-and-swap. */
proctype Controller() {
	do
	:: d_step { surveyVersion == 0 -> surveyVersion = version; requestedHosts = members; requestStamp = recordedStamp }
	:: d_step { surveyVersion != 0 && surveyVersion != version -> endSurvey() }
	:: ANSWER(0) :: ANSWER(1) :: ANSWER(2) :: TIME_OUT(2)
	:: d_step { surveyVersion == version && requestedHosts == 0 ->
		compareAnswers(answeredHosts, members, complete, answeredUnverified, true);
		if
#ifndef NO_REPEATED_REQUEST
		:: HAS(answeredUnverified, 0) && answeredProgress[0] >= requestStamp && answeredProgress[0] < committedStamp ->
			requestedHosts = BIT(0);
			requestStamp = committedStamp
#endif
		:: else ->
			if
			:: isTrusted && IS_DISCARDED ->
				assert(!IS_SUBSET(durable, blocks[0]));
				removeReplica(0);
				recordedStamp = committedStamp
			:: isTrusted && !IS_DISCARDED && IS_LAGGING && COUNT(current) > 2 ->
				removeReplica(0);
				recordedStamp = committedStamp
			:: else
			fi;
			endSurvey()
		fi }
	od
}
#endif

/* Every verified complete replica can serve as the last copy. After a rollback, only CONFIRMATION checks that. */
#define IS_INTACT(host) (!HAS(complete & ~unverified, host) || !HAS(rebuilding, host) && IS_SUBSET(durable, blocks[host]))

#define IS_MERGE_PAIR(from, holder) (HAS(members & ~complete, holder) && !HAS(complete, from) && \
	CAN_MERGE(holder, from, WHOLE_PROGRESS(from)) && IS_SUBSET(durable, blocks[from] | blocks[holder]))

proctype Monitor() {
	do
#ifdef COPY_FLOOR
	:: d_step { assert(COUNT(complete) >= 2 || IS_MERGE_PAIR(1, 0) || IS_MERGE_PAIR(1, 2) || IS_MERGE_PAIR(1, 1)) }
#endif
	:: d_step {
#ifndef CONFIRMATION
		!hasRolledBack ->
#endif
		assert(IS_INTACT(0) && IS_INTACT(1) && IS_INTACT(2)) }
	od
}

init {
	byte w, host;
	atomic {
		for (host : 0 .. HOST_COUNT - 1) {
			if
			:: HAS(INITIAL_HOSTS, host) -> fence[host] = INITIAL_VERSION; progress[host] = 1; blocks[host] = BIT(1)
			:: else
			fi;
			run Host(host)
		}
		for (w : 0 .. WRITER_COUNT - 1) {
			device.phase = detached;
			run Writer(w);
			for (host : 0 .. HOST_COUNT - 1) {
				run Connection(w, host)
			}
		}
		w = 0;
		adoptRecord();
		device.phase = idle;
		device.acknowledged = 1;
		run Rebuild();
#ifdef DISCARD
		run Controller();
#endif
		run Monitor()
	}
}
