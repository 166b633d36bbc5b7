/*
 * The replica set of one disk: internal/disk/blockstore and internal/cluster/ownership/diskrecord.
 *
 * Writer w has epoch w + 1. Its attachment has stamp 2w + 1 and its one write has stamp 2w + 2.
 * Each batch writes a block of its own, so the contents of a replica are a set of stamps. Writer 0
 * starts attached. A crashed, frozen or partitioned party is a process that is not scheduled.
 *
 * By default hosts 0 and 1 start with complete replicas, and replicas are added and removed
 * arbitrarily. With ROLLBACK all hosts start with one, only writers remove replicas, and one host
 * restarts with the files that it had in the initial state. DETACH adds the final stamp to that.
 *
 * With MERGE, host 1 is removed and host 2 copies only from it. With COPY_FLOOR, every removal obeys
 * diskrecord.RemoveReplicas, and the disk must survive the loss of any one host.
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
#ifdef ROLLBACK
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
#define WRITER_OF(stamp) (((stamp) - 1) / 2)
#define STAMPS_BEFORE(stamp) (BIT(stamp) - 1)
#define INITIAL_VERSION 16
/* Stamp 1 stands for the initial contents. The batches of later attachments are empty. */
#define DATA_STAMPS (BIT(1) | BIT(2) | BIT(4))

/* diskrecord.Record. version is 16 * Epoch + SetVersion. */
byte version = INITIAL_VERSION, members = INITIAL_HOSTS, complete = INITIAL_HOSTS, recordedStamp;
/* Replica.HoldsTail, whether Replica.TailBase is set, and Record.Detached. */
byte tailHolders;
bool hasTailBase, isDetached;
#define CAN_CHANGE_SET ((version & 15) < MAX_SET_VERSION)

/* replicastore.Status. Previous is previousOf[progress], and Base is previousOf[first]. */
byte fence[HOST_COUNT], progress[HOST_COUNT], first[HOST_COUNT], blocks[HOST_COUNT];
byte rebuilding, unverified;
byte previousOf[2 * WRITER_COUNT + 1];
/* The version of the last prepare request to each host, which may be delivered again. */
byte prepareVersion[HOST_COUNT];

mtype = { detached, surveying, reconciling, attaching, idle, writing };
typedef Device {
	mtype phase;
	byte version, members, complete; /* the device's copy of the record */
	byte rejoined;                   /* the hosts whose JoinVersion has changed since the copy */
	byte batch, delivered, acknowledged
}
Device devices[WRITER_COUNT];

/* The one rebuildAttempt in progress. */
mtype = { none, fetching, appending, copying, reading, refetching, finishing, promoting };
mtype step = none;
byte target, source, attemptVersion, sourceProgress;

/* History: the batches that were acknowledged or read, and those that a read found missing. */
byte durable = BIT(1), discarded;
bool hasRolledBack;

hidden byte i, head, committedStamp, current, isAccepted;

inline endAttempt() {
	step = none;
	target = 0;
	source = 0;
	attemptVersion = 0;
	sourceProgress = 0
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

/* prepareAppend. It sets isAccepted. */
inline appendBatch(host, stamp) {
	isAccepted = true;
	if
	:: stamp == progress[host] || HAS(rebuilding, host) && stamp < progress[host]
	:: else ->
		if
		:: previousOf[stamp] == progress[host]
		:: previousOf[stamp] != progress[host] && HAS(rebuilding, host) -> first[host] = stamp
		:: else ->
#ifndef NO_CHAIN_CHECK
			isAccepted = false
#endif
		fi;
		if
		:: isAccepted -> progress[host] = stamp; blocks[host] = blocks[host] | BIT(stamp) & DATA_STAMPS
		:: else
		fi;
		/* This is last, because it can reset the variables that host and stamp expand to. */
		if
		:: first[host] == stamp -> changeGeneration(host)
		:: else
		fi
	fi
}

inline beginRebuild(host) {
	fence[host] = MAX(fence[host], prepareVersion[host]);
	rebuilding = rebuilding | BIT(host);
	changeGeneration(host)
}

inline removeReplica(host) {
	version++;
	members = members & ~BIT(host);
	complete = complete & ~BIT(host);
	tailHolders = tailHolders & ~BIT(host)
}

#define device devices[w]

inline adoptRecord() {
	device.version = version;
	device.members = members;
	device.complete = complete;
	device.delivered = device.delivered & members & ~device.rejoined;
	device.rejoined = 0
}

inline startRound(nextPhase, stamp) {
	device.phase = nextPhase;
	device.batch = stamp;
	device.delivered = 0
}

/* reconcileReplicas and compareReplicas, if exactly the hosts in answering reply. */
inline surveyReplicas(answering) {
	committedStamp = recordedStamp;
	for (i : 0 .. HOST_COUNT - 1) {
		if
		:: HAS(answering, i) ->
#ifndef NO_ATTACH_FENCE
			fence[i] = MAX(fence[i], device.version);
#endif
			committedStamp = MAX(committedStamp, previousOf[progress[i]])
		:: else
		fi
	}
	head = 0;
	current = 0;
	for (i : 0 .. HOST_COUNT - 1) {
		if
		:: HAS(answering & device.complete & ~rebuilding, i) && progress[i] >= recordedStamp &&
		   (!HAS(unverified, i) || progress[i] >= committedStamp) ->
			current = current | BIT(i);
			head = MAX(head, progress[i])
		:: else
		fi
	}
	if
	:: current != 0 &&
#ifndef NO_VERIFICATION
	   ((current & ~unverified) != 0 || COUNT(answering & device.complete) >= 2 || answering == device.members) &&
#endif
	   WRITER_OF(head) < w -> startRound(reconciling, head)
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
#else
#define CAN_REACH(host) (IS_CURRENT_WRITER || !HAS(unverified, host))
#endif

#define ACCEPTS_REQUEST(host) (CAN_REACH(host) && PASSES_FENCE(host) && !HAS(device.complete & rebuilding, host))

#ifdef NO_READ_PROBE
#define PASSES_PROBE(host) true
#elif defined(ROLLBACK)
#define IS_AT_HEAD(host) (progress[host] == device.acknowledged || progress[host] == device.batch)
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
		previousOf[2 * w + 1] = device.batch;
#ifdef NO_EMPTY_BATCH
		device.acknowledged = device.batch;
		startRound(idle, 0)
#else
		startRound(attaching, 2 * w + 1)
#endif
		}
	:: d_step { device.phase == idle && device.acknowledged <= 2 * w + 1 && w < WRITE_COUNT ->
		previousOf[2 * w + 2] = device.acknowledged;
		startRound(writing, 2 * w + 2) }
	:: d_step { (device.phase == attaching || device.phase == writing) && IS_DELIVERED ->
		device.acknowledged = device.batch;
		durable = durable | BIT(device.batch) & DATA_STAMPS;
		startRound(idle, 0) }
	od
}

/* Connection holds the requests of writer w that concern host. */
proctype Connection(byte w; byte host) {
	do
	/* WriteBatch */
	:: d_step { IS_IN_ROUND && HAS(device.members & ~device.delivered, host) && ACCEPTS_REQUEST(host) ->
		head = progress[host];
		appendBatch(host, device.batch);
		if
		:: isAccepted ->
			fence[host] = (progress[host] != head -> MAX(fence[host], device.version) : fence[host]);
			unverified = unverified & ~BIT(host);
			device.delivered = device.delivered | BIT(host)
		:: else
		fi }
	/* ReadAt of all blocks, at an instant at which every replica would accept the probe. */
	:: d_step { IS_READY && HAS(device.complete & ~rebuilding, host) && progress[host] >= device.acknowledged &&
#ifndef NO_READ_WAIT
		IS_SUBSET(blocks[host], STAMPS_BEFORE(device.acknowledged + 1)) &&
#endif
		PASSES_PROBE(0) && PASSES_PROBE(1) && PASSES_PROBE(2) ->
		assert(IS_SUBSET(durable, blocks[host]));
		assert((discarded & blocks[host]) == 0);
		durable = durable | blocks[host];
		discarded = discarded | (STAMPS_BEFORE(2 * w + 1) & ~blocks[host]) }
#if defined(MERGE) || defined(COPY_FLOOR)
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

#define START_ATTEMPT(from) d_step { step == none && HAS(members & ~complete, host) && HAS(complete, from) -> startAttempt(from) }

/* Hosts 0 and 1 are interchangeable, so host 1 is the first of them to be removed. */
#define IS_SYMMETRIC_REMOVAL(host) (host == 0 && HAS(members, 1) && prepareVersion[1] == 0)

/* replicaTail.canMergeWith, for a replica that was prepared empty. */
#define SURVIVES(stamp, survivor) (survivor != 0 && WRITER_OF(stamp) == WRITER_OF(survivor) && stamp <= survivor)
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
#define CAN_MERGE(host, stamp) (progress[host] == 0 && HAS_TAIL_BASE(host) && stamp >= recordedStamp || \
	progress[host] != 0 && progress[host] >= recordedStamp && COVERS_GAP(host, stamp) && IS_MERGEABLE_HEAD(host, stamp))

#if defined(MERGE)
#define MAY_ADD(host) (host == 2)
#define MAY_REMOVE(host) (host == 1)
#elif defined(COPY_FLOOR)
/* prepareHost keeps the files of the merge source. */
#ifdef NO_SOURCE_RETENTION
#define MAY_ADD(host) true
#else
#define MAY_ADD(host) (tailHolders == 0)
#endif
#ifdef NO_TAIL_RETENTION
#define MAY_REMOVE(host) (COUNT(complete & ~BIT(host)) >= 2 || !HAS(complete, host))
#else
#define MAY_REMOVE(host) (COUNT(complete & ~BIT(host)) >= 2)
#endif
#else
#define MAY_ADD(host) true
#define MAY_REMOVE(host) true
#endif

proctype Host(byte host) {
	do
#ifdef DETACH
	/* inspectReplicas trusts a single replica that has reached the final stamp. */
	:: d_step { isDetached && HAS(complete, host) && progress[host] >= recordedStamp ->
		assert(IS_SUBSET(durable, blocks[host]));
		unverified = unverified & ~BIT(host) }
#endif
#ifdef ROLLBACK
	/* The hosts are interchangeable, so the rollback is on host 0. */
	:: d_step { !hasRolledBack && host == 0 && COUNT(members) >= 2 ->
		hasRolledBack = true;
		unverified = unverified | BIT(host);
		fence[host] = INITIAL_VERSION;
		progress[host] = 1;
		blocks[host] = BIT(1) }
#else
	/* addHosts. A former host keeps its files. */
	:: d_step { !HAS(members, host) && CAN_CHANGE_SET && MAY_ADD(host) ->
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
		fi }
	:: d_step { prepareVersion[host] != 0 && PASSES_PREPARE_FENCE(host) -> beginRebuild(host) }
	/* This covers the removals of writers, controllers and workers, whatever their evidence. */
	:: d_step { HAS(members, host) && (complete & ~BIT(host)) != 0 && CAN_CHANGE_SET && !IS_SYMMETRIC_REMOVAL(host) && MAY_REMOVE(host) ->
		removeReplica(host) }
#ifdef MERGE
	/* findMergeSource seals nothing, and host 0 may only be cut off from this host. */
	:: d_step { step == none && HAS(members & ~complete, host) && !HAS(members, 1) && CAN_MERGE(host, progress[1]) ->
		step = fetching;
		target = host;
		source = 1 }
#else
	:: START_ATTEMPT(0) :: START_ATTEMPT(1) :: START_ATTEMPT(2)
#endif
#endif
	od
}

inline catchUp() {
	isAccepted = true;
	if
	:: progress[target] < sourceProgress -> appendBatch(target, sourceProgress)
	:: else
	fi
}

#define IS_ON_CHAIN (sourceProgress == previousOf[progress[target]] || \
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
#define CAN_COPY CAN_MERGE(target, sourceProgress)
#define CAN_FINISH CAN_COPY
#endif

proctype Rebuild() {
	do
	:: d_step { step != none -> endAttempt() }
	:: d_step { step == fetching -> sourceProgress = progress[source]; step = appending }
	:: d_step { step == appending ->
		catchUp();
		if
		:: isAccepted && CAN_COPY -> step = copying; sourceProgress = 0
		:: else -> endAttempt()
		fi }
	/* InstallBlocks */
	:: d_step { step == copying ->
		head = STAMPS_BEFORE(first[target]);
#ifdef NO_INSTALL_STAMP_CHECK
		head = (first[target] != 0 -> 255 : 0);
#endif
		blocks[target] = blocks[target] & ~head | blocks[source] & head;
		step = reading }
	/* promoteReplica */
	:: d_step { step == reading && HAS(members & ~complete, target) && IS_SOURCE_RECORDED ->
		attemptVersion = version;
		step = refetching }
	:: d_step { step == refetching -> sourceProgress = progress[source]; step = finishing }
	:: d_step { step == finishing ->
		catchUp();
		if
		:: step == finishing && isAccepted && CAN_FINISH ->
			fence[target] = MAX(fence[target], attemptVersion);
			rebuilding = rebuilding & ~BIT(target);
			first[target] = 0;
			sourceProgress = 0;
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

/* Every complete replica can serve as the last copy. After a rollback only reads are checked. */
#define IS_INTACT(host) (!HAS(complete, host) || !HAS(rebuilding, host) && IS_SUBSET(durable, blocks[host]))

#define IS_MERGE_PAIR(removed, holder) (!HAS(members | rebuilding, removed) && progress[removed] != 0 && \
	HAS(tailHolders, holder) && IS_SUBSET(durable, blocks[removed] | blocks[holder]))

proctype Monitor() {
	do
#ifdef COPY_FLOOR
	:: d_step { assert(COUNT(complete) >= 2 || IS_MERGE_PAIR(1, 0) || IS_MERGE_PAIR(1, 2)) }
#endif
	:: d_step { !hasRolledBack -> assert(IS_INTACT(0) && IS_INTACT(1) && IS_INTACT(2)) }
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
		run Monitor()
	}
}
