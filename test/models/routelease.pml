/*
 * The route of one VM at one gateway: internal/route/routelease and internal/route/gateway.
 *
 * The address group's log has three entries in any valid order: SetOwner(epoch 2), and the start
 * and the end of a joint change from voters {0, 1, 2} to voter {3}. The owner of epoch 1 sends
 * packets forever. A frozen or partitioned party is a process that is not scheduled.
 *
 * With SUSPEND, that entry is a Suspend instead of the SetOwner, and the epoch stays 1.
 *
 * Time has three phases. TakeoverDelay exceeds LeaseDuration, so a lease that starts before the
 * commit has ended in phase afterDelay. Every other lease is taken to last forever.
 */
#define HOST_COUNT 4
#define LOG_LENGTH 3
#define OLD_VOTERS 7
#define NEW_VOTERS 8
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))

/* The state after a log index. Configuration 0 is the old one, 1 is joint and 2 is the new one. */
#ifdef SUSPEND
#define EPOCH_AT(index) 1
#else
#define EPOCH_AT(index) ((index) >= setOwnerIndex -> 2 : 1)
#endif
#define CONFIG_AT(index) ((index) >= setOwnerIndex -> (index) - 1 : (index))
#define IS_VOTER(host, config) (HAS(OLD_VOTERS, host) -> (config) < 2 : (config) > 0)
#define IS_QUORUM(set, config) \
	(((config) == 2 || IS_MAJORITY(set, OLD_VOTERS)) && ((config) == 0 || IS_MAJORITY(set, NEW_VOTERS)))

#define NONE 255
#define BEFORE_COMMIT 1
#define AFTER_COMMIT 2
#define NOW (committed >= setOwnerIndex -> AFTER_COMMIT : BEFORE_COMMIT)

byte setOwnerIndex, committed;
byte appended[HOST_COUNT], applied[HOST_COUNT];
bool afterDelay;

/* The heartbeat in flight. replyIndex is the applied index that the reply vouches for. */
byte heartbeatHost = NONE, heartbeatTime, replyIndex = NONE;

/* routelease.Table. A time of 0 is the zero time. */
byte vouchIndex[HOST_COUNT] = NONE, sendTime[HOST_COUNT];
byte routeEpoch, leaseStart;
/* An accepted packet of epoch 1 waits for the route of another guest, or for the device write. */
bool isPacketHeld, isPacketChecked;

hidden byte i, agreeing, recent;

#define HAS_APPENDED(host) ((appended[host] > committed) << host)
#define ACKNOWLEDGERS (HAS_APPENDED(0) | HAS_APPENDED(1) | HAS_APPENDED(2) | HAS_APPENDED(3))

#ifdef NO_LEASE_EXPIRY
#define IS_LEASE_VALID (leaseStart != 0)
#else
#define IS_LEASE_VALID (leaseStart == AFTER_COMMIT || leaseStart == BEFORE_COMMIT && !afterDelay)
#endif
#define IS_OLD_EPOCH_ACCEPTED (routeEpoch <= 1 && IS_LEASE_VALID)

#ifdef NO_SETTLED_CHECK
#define IS_SETTLED(host) IS_VOTER(host, CONFIG_AT(applied[host]))
#else
#define IS_SETTLED(host) (IS_VOTER(host, CONFIG_AT(applied[host])) && applied[host] == appended[host])
#endif

#if defined(SUSPEND) && !defined(NO_SUSPENSION_CHECK)
#define IS_VOUCHING(host) (IS_SETTLED(host) && applied[host] < setOwnerIndex)
#else
#define IS_VOUCHING(host) IS_SETTLED(host)
#endif

#if defined(NO_MAJORITY)
#define IS_LEASE_QUORUM(set, config) (set != 0)
#elif defined(NO_OUTGOING_MAJORITY)
#define IS_LEASE_QUORUM(set, config) IS_QUORUM(set, (config == 1 -> 2 : config))
#else
#define IS_LEASE_QUORUM(set, config) IS_QUORUM(set, config)
#endif

proctype Leader() {
	do
	:: d_step { committed < LOG_LENGTH && IS_QUORUM(ACKNOWLEDGERS, CONFIG_AT(committed)) -> committed++ }
	/* A configuration takes effect when it is applied, so its predecessor can commit SetOwner. */
	:: d_step { committed > 0 && committed + 1 == setOwnerIndex && IS_QUORUM(ACKNOWLEDGERS, committed - 1) -> committed++ }
	:: d_step { committed >= setOwnerIndex -> afterDelay = true }
	od
}

proctype Replica(byte host) {
	do
	/* Applying each entry before the next append only adds states in which a replica vouches. */
	:: d_step { appended[host] == applied[host] && appended[host] < LOG_LENGTH -> appended[host]++ }
	:: d_step { applied[host] < appended[host] && applied[host] < committed -> applied[host]++ }
	/* A new leader truncates an entry that is not committed. */
	:: d_step { appended[host] > committed -> appended[host]-- }
	/* A delay of the request would only shorten the lease, so only the reply is delayed. A lost
	   reply, or one without effect, is a heartbeat that is not sent. */
	:: d_step { heartbeatHost == NONE && (IS_VOUCHING(host) || vouchIndex[host] != NONE) ->
		heartbeatHost = host;
		heartbeatTime = NOW;
		replyIndex = (IS_VOUCHING(host) -> applied[host] : NONE) }
	od
}

inline endHeartbeat() {
	heartbeatHost = NONE;
	heartbeatTime = 0;
	replyIndex = NONE
}

inline clearVouches() {
	for (i : 0 .. HOST_COUNT - 1) {
		vouchIndex[i] = NONE;
		sendTime[i] = 0
	}
}

inline renewLease(index) {
	agreeing = 0;
	recent = 0;
	for (i : 0 .. HOST_COUNT - 1) {
		if
		:: vouchIndex[i] == index ->
			agreeing = agreeing | BIT(i);
			recent = recent | ((sendTime[i] == AFTER_COMMIT) << i)
		:: else
		fi
	}
#ifdef NO_OLDEST_SEND_TIME
	recent = (recent != 0 -> agreeing : 0);
#endif
	if
	:: IS_LEASE_QUORUM(recent, CONFIG_AT(index)) -> leaseStart = AFTER_COMMIT
	:: else -> leaseStart = (leaseStart == 0 && IS_LEASE_QUORUM(agreeing, CONFIG_AT(index)) -> BEFORE_COMMIT : leaseStart)
	fi
}

inline applyReply() {
#ifdef NO_WITHDRAWAL
	replyIndex = (replyIndex == NONE -> vouchIndex[heartbeatHost] : replyIndex);
#endif
#ifdef NO_SEND_TIME
	heartbeatTime = NOW;
#endif
	vouchIndex[heartbeatHost] = replyIndex;
	sendTime[heartbeatHost] = (replyIndex == NONE -> 0 : heartbeatTime);
	if
	:: replyIndex != NONE ->
#ifndef NO_EPOCH_FROM_VOUCH
		routeEpoch = (EPOCH_AT(replyIndex) > 1 -> 2 : routeEpoch);
#endif
		renewLease(replyIndex)
	:: else
	fi;
	/* Until a restart the table now rejects epoch 1, so its other contents are irrelevant. */
	if
	:: routeEpoch == 2 -> clearVouches(); leaseStart = 0
	:: else
	fi
}

proctype Gateway() {
	do
	:: d_step { heartbeatHost != NONE -> applyReply(); endHeartbeat() }
	/* A restart. */
	:: d_step { endHeartbeat(); clearVouches(); routeEpoch = 0; leaseStart = 0; isPacketHeld = false }

	/* tryOutboundLocked */
	:: d_step { IS_OLD_EPOCH_ACCEPTED -> assert(!afterDelay); isPacketHeld = true }
	/* tryInboundLocked, for a held packet from a guest. */
	:: d_step { isPacketHeld &&
#ifndef NO_HELD_PACKET_CHECK
		IS_OLD_EPOCH_ACCEPTED &&
#endif
		true -> assert(!afterDelay); isPacketHeld = false }
#ifdef FREEZE_BEFORE_DEVICE_WRITE
	:: d_step { IS_OLD_EPOCH_ACCEPTED -> isPacketChecked = true }
	:: d_step { isPacketChecked -> assert(!afterDelay) }
#endif
	od
}

init {
	atomic {
		select (setOwnerIndex : 1 .. LOG_LENGTH);
		run Leader();
		run Gateway();
		run Replica(0);
		run Replica(1);
		run Replica(2);
		run Replica(3)
	}
}
