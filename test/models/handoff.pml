/*
 * The handoff of one VM: internal/cluster/ownership/vmrecord and internal/control/supervisor.
 *
 * Process Group is vmrecord.Apply. A proposed command stays proposed, so it applies at any later
 * time, any number of times, and each reply may be lost. Process Instance(e) is the instance of
 * epoch e on a host of its own. A frozen or partitioned host is a process that is not scheduled.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif
#define SIZE (MAX_EPOCH + 1)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

mtype = {
	absent, booting, bootCommitted,
	running, beginning, precopying, runningUncommitted, /* the guest executes in these four states */
	parked, abortCommitted, receiving, committing, migrationCommitted
};

/* vmrecord.Record. A boot is identified by its epoch, and migration is 0 if there is none. */
byte epoch = 1, lastEpoch = 1, migration;
bool hasOwner = true, isBooted, isUnfenced;

/* Sets of epochs. proposedBegins[e] and proposedAborts[e] hold migration epochs. */
byte proposedBoots, proposedReleases, proposedCommits, proposedBegins[SIZE], proposedAborts[SIZE];
/* The epochs for which a delayed sync can deliver a record with Booted false or true. */
byte assignedEpochs = BIT(1), bootedEpochs;
/* The assigned epochs whose record has Unfenced set. */
byte unfencedEpochs;
/* The migration epochs for which a prepare request, or the final pages, have been sent. */
byte preparedEpochs, finalizedEpochs;
/* The migration epochs whose target has reported the load, and those whose source has confirmed that. */
byte loadedEpochs, confirmedEpochs;
/* The transport delivers a request at most once. */
byte pendingPrepares;

mtype state[SIZE] = absent;
byte outgoing[SIZE];
/* bootOf[e] is the boot whose memory epoch e holds or is sent. */
byte bootOf[SIZE];

/* History: the epochs whose memory is the latest of its boot, and the gateways' minimum epoch. */
byte currentEpochs, minEpoch;

hidden byte i, j;

#define IS_EXECUTING(e) (state[e] == running || state[e] == beginning || state[e] == precopying || state[e] == runningUncommitted)
#define HAS_CONFIRMED(e) (state[e] == parked && HAS(confirmedEpochs, outgoing[e]))

inline startEpoch(newEpoch, newHasOwner) {
	epoch = newEpoch;
	lastEpoch = (epoch > lastEpoch -> epoch : lastEpoch);
	hasOwner = newHasOwner;
	migration = 0
}

inline removeOwner() {
	isBooted = false;
	startEpoch(lastEpoch + 1, false)
}

/* runGuest checks the three invariants. Execution makes every other copy of the memory stale. */
inline runGuest(e, newState) {
	assert(HAS(currentEpochs, e));
	for (i : 1 .. MAX_EPOCH) {
		if
		:: i != e && bootOf[i] == bootOf[e] ->
			assert(!IS_EXECUTING(i));
			currentEpochs = currentEpochs & ~BIT(i)
		:: i != e && bootOf[i] != bootOf[e] ->
			assert(!IS_EXECUTING(i) || i < minEpoch || e < minEpoch)
		:: else
		fi
	}
	state[e] = newState;
	outgoing[e] = 0
}

inline endInstance(e) {
	state[e] = absent;
	outgoing[e] = 0
}

#define CAN_REMOVE_OWNER (hasOwner && lastEpoch < MAX_EPOCH)

#define CAN_BOOT(e) (hasOwner && epoch == e)

#ifdef NO_DECLINE_BOOT_CHECK
#define CAN_DECLINE HAS(assignedEpochs, epoch)
#else
#define CAN_DECLINE (!isBooted)
#endif

#ifdef NO_RELEASE_EPOCH_CHECK
#define CAN_RELEASE (proposedReleases != 0)
#else
#define CAN_RELEASE HAS(proposedReleases, epoch)
#endif

#ifdef NO_BEGIN_LAST_EPOCH_CHECK
#define CAN_BEGIN(m) (isBooted)
#else
#define CAN_BEGIN(m) (isBooted && m > lastEpoch)
#endif

#ifdef NO_COMMIT_MIGRATION_CHECK
#define CAN_COMMIT(m) (isBooted && epoch < m)
#else
#define CAN_COMMIT(m) (migration == m)
#endif

#ifdef NO_ABORT_EPOCH_CHECK
#define IS_ABORT_ACCEPTED(e) true
#else
#define IS_ABORT_ACCEPTED(e) (epoch == e)
#endif

/* Group applies the commands that no instance waits for. The reconciler, or an owner without an instance, may evict at any time. */
proctype Group() {
	do
	:: d_step { !hasOwner && lastEpoch < MAX_EPOCH ->
		startEpoch(lastEpoch + 1, true);
		assignedEpochs = assignedEpochs | BIT(epoch);
		unfencedEpochs = unfencedEpochs | (isUnfenced << epoch) }
	:: d_step { CAN_REMOVE_OWNER -> isUnfenced = true; removeOwner() }
	:: d_step { CAN_REMOVE_OWNER && (CAN_DECLINE || CAN_RELEASE) -> removeOwner() }
	od
}

/* Commands applies the commands that name e as the epoch of a boot or of a migration. */
proctype Commands(byte e) {
	do
	:: d_step { HAS(proposedBoots, e) && CAN_BOOT(e) && !isBooted ->
		isBooted = true;
		isUnfenced = false;
		bootedEpochs = bootedEpochs | BIT(e) }
	:: d_step { HAS(proposedBegins[epoch], e) && CAN_BEGIN(e) ->
		migration = e;
		lastEpoch = (e > lastEpoch -> e : lastEpoch) }
	:: d_step { HAS(proposedCommits, e) && CAN_COMMIT(e) ->
		startEpoch(e, true);
		bootedEpochs = bootedEpochs | BIT(e) }
	:: d_step { HAS(proposedAborts[epoch], e) && (migration == e || e > lastEpoch) ->
		migration = (migration == e -> 0 : migration);
		lastEpoch = (e > lastEpoch -> e : lastEpoch) }
	od
}

/* The local LastEpoch can be outdated, but it includes every migration that has been prepared. */
#ifdef NO_LOCAL_LAST_EPOCH
#define IS_UNUSED(m) true
#else
#define IS_UNUSED(m) !HAS(preparedEpochs, m)
#endif

#define BEGIN_MIGRATION(m) d_step { state[e] == running && e < m && m <= MAX_EPOCH && IS_UNUSED(m) -> \
	state[e] = beginning; outgoing[e] = m; proposedBegins[e] = proposedBegins[e] | BIT(m) }

/* A successful reply is possible exactly while a repetition of the command would succeed. */
proctype Instance(byte e) {
	do
	/* bootGuest, started by a sync of any age. */
	:: d_step { state[e] == absent && HAS(assignedEpochs, e) && !HAS(proposedBoots, e) ->
#ifndef NO_TAKEOVER_DELAY
		minEpoch = (HAS(unfencedEpochs, e) && e > minEpoch -> e : minEpoch);
#endif
		state[e] = booting;
		bootOf[e] = e;
		currentEpochs = currentEpochs | BIT(e);
		proposedBoots = proposedBoots | BIT(e) }
	:: d_step { state[e] == booting && CAN_BOOT(e) && HAS(bootedEpochs, e) -> state[e] = bootCommitted }

	/* sendGuest */
	:: BEGIN_MIGRATION(2)
	:: BEGIN_MIGRATION(3)
	:: BEGIN_MIGRATION(4)
	:: BEGIN_MIGRATION(5)
	:: d_step { state[e] == beginning && epoch == e && migration == outgoing[e] ->
		state[e] = precopying;
		preparedEpochs = preparedEpochs | BIT(outgoing[e]);
		pendingPrepares = pendingPrepares | BIT(outgoing[e]) }
	:: d_step { state[e] == precopying && !HAS(finalizedEpochs, outgoing[e]) ->
#ifndef NO_PARKING
		state[e] = parked;
#endif
		bootOf[outgoing[e]] = bootOf[e];
		currentEpochs = currentEpochs | (HAS(currentEpochs, e) << outgoing[e]);
		finalizedEpochs = finalizedEpochs | BIT(outgoing[e]) }

	/* confirmHandoff. The commit that the source may then propose is in proposedCommits already. */
	:: d_step { state[e] == parked && HAS(loadedEpochs, outgoing[e]) ->
		confirmedEpochs = confirmedEpochs | BIT(outgoing[e]) }

	/* abortMigration. Before the pause it does not wait for the result. After the confirmation no code proposes it, but safety does not rest on that. */
	:: d_step { state[e] == beginning || state[e] == precopying ->
		proposedAborts[e] = proposedAborts[e] | BIT(outgoing[e]);
		state[e] = running;
		outgoing[e] = 0 }
	:: d_step { state[e] == parked -> proposedAborts[e] = proposedAborts[e] | BIT(outgoing[e]) }
	:: d_step { state[e] == parked && HAS(proposedAborts[e], outgoing[e]) &&
#ifndef NO_ABORT_WAIT
		IS_ABORT_ACCEPTED(e) && migration != outgoing[e] &&
#endif
#ifndef NO_CONFIRMATION_CHECK
		!HAS_CONFIRMED(e) &&
#endif
		true -> state[e] = abortCommitted }

	/* receiveGuest */
	:: d_step { state[e] == absent && HAS(pendingPrepares, e) ->
		state[e] = receiving;
		pendingPrepares = pendingPrepares & ~BIT(e) }
	:: d_step { state[e] == receiving && HAS(finalizedEpochs, e) ->
		state[e] = committing;
		loadedEpochs = loadedEpochs | BIT(e);
		proposedCommits = proposedCommits | BIT(e) }
	:: d_step { state[e] == committing &&
#ifndef NO_COMMIT_WAIT
		epoch == e && isBooted &&
#endif
		true -> state[e] = migrationCommitted }
	:: d_step { state[e] == committing &&
#ifndef NO_CONFIRMATION_WAIT
		HAS(confirmedEpochs, e) &&
#endif
		true -> runGuest(e, runningUncommitted) }
	:: d_step { state[e] == runningUncommitted && epoch == e && isBooted -> state[e] = running }

	:: d_step { state[e] == bootCommitted || state[e] == abortCommitted || state[e] == migrationCommitted -> runGuest(e, running) }

	/* A crash, a rejection, a departure or a later epoch ends the instance without a release. */
	:: d_step { state[e] != absent -> endInstance(e) }
	/* A stopReason ends it with a release. */
	:: d_step { state[e] != absent &&
#ifndef NO_RELEASE_SUPPRESSION
		!HAS_CONFIRMED(e) &&
#endif
		true ->
#ifndef NO_KILL_BEFORE_RELEASE
		endInstance(e);
#endif
		proposedReleases = proposedReleases | BIT(e) }
	od
}

init {
	atomic {
		run Group();
		for (j : 1 .. MAX_EPOCH) {
			run Commands(j);
			run Instance(j)
		}
	}
}
