/*
 * Checkpoints: internal/cluster/ownership/diskrecord/checkpoint.go, internal/disk/checkpoint and the tail copy of
 * internal/disk/replicastore.
 *
 * A batch writes one block, and its number is its stamp and the block's value. A takeover is one step, because
 * replicaset.pml checks its parts. An upload writes one layer, and a manifest is a set of layers. Uploads,
 * copies, fetches and collections act on a record that they read earlier, and may take any time.
 *
 * By default, replica 2 joins while writers are replaced. OBJECTS has concurrent uploads, compaction, pins,
 * collection and a forced recovery instead.
 */
#ifndef BATCH_COUNT
#define BATCH_COUNT 3
#endif
#ifdef OBJECTS
#define HOST_COUNT 2
#define LAYER_COUNT 4
#define UPLOADER_COUNT 2
#else
#define HOST_COUNT 3
#define LAYER_COUNT 2
#define UPLOADER_COUNT 1
#endif
#define RECOVERED_VERSION 10
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define MIN(a, b) ((a) < (b) -> (a) : (b))

mtype = { removed, rebuilding, complete, idle, pinned, stored, confirmed };

/* ancestors includes the batch itself and batch 0, and value is the disk after the batch. */
typedef Batch { byte parent, block, ancestors, value[2] };
Batch batches[BATCH_COUNT + 1];
byte batchCount, sent, acknowledged;
bool hasTakeover;

/* The stamp of an absent block is its bound. */
typedef Replica { mtype state; byte progress, announced, base, stamp[2]; bool hasGap, isAbsent[2] };
Replica replicas[HOST_COUNT];
bool hasJoined;

typedef Layer { byte version, stamp[2] };
Layer layers[LAYER_COUNT];
byte layerCount, storedLayers;

typedef Checkpoint { byte version, stamp, layerSet };
Checkpoint latest, backup, fetched;
byte firstVersion, pinnedLayers, lostPinLayers;
bool hasBackup;
#define NEXT_VERSION (latest.version < firstVersion -> firstVersion : latest.version + 1)

typedef Upload { mtype state; byte layer; bool isRewritten; Checkpoint result };
Upload uploads[UPLOADER_COUNT];

/* The checkpoint of the tail copy, and the blocks that it has completed. */
byte tailStart, copiedBlocks;
/* A batch that every replica had when the target joined may be in a checkpoint, although it is not acknowledged. */
byte sourceProgress;
#ifdef NO_CATCH_UP
#define HAS_CAUGHT_UP true
#else
#define HAS_CAUGHT_UP (TARGET.progress >= sourceProgress)
#endif
/* What a collection has read from the record. */
byte collectedVersion, collectedFirstVersion, keptLayers;

hidden byte i, j, k, storedStamp;

inline copyCheckpoint(to, from) { to.version = from.version; to.stamp = from.stamp; to.layerSet = from.layerSet }

inline readBlock(checkpoint, b) {
	storedStamp = 0;
	for (k : 0 .. LAYER_COUNT - 1) {
		storedStamp = (HAS(checkpoint.layerSet, k) && layers[k].stamp[b] > 0 -> layers[k].stamp[b] : storedStamp)
	}
}

inline checkInvariants() {
	assert(HAS(batches[sent].ancestors, latest.stamp));
	assert(((pinnedLayers | lostPinLayers) & ~storedLayers) == 0);
	assert(latest.version < firstVersion || (latest.layerSet & ~storedLayers) == 0);
	for (j : 0 .. 1) {
		readBlock(latest, j);
		assert(storedStamp == batches[latest.stamp].value[j]);
		for (i : 0 .. HOST_COUNT - 1) {
			assert(replicas[i].state != complete ||
				(replicas[i].isAbsent[j] -> storedStamp : replicas[i].stamp[j]) == batches[replicas[i].progress].value[j])
		}
	}
	skip /* A loop must not end a d_step. */
}

inline appendBatch(h, batch) {
	if
	:: replicas[h].state == rebuilding && !replicas[h].hasGap -> replicas[h].hasGap = true; replicas[h].base = batches[batch].parent
	:: else
	fi;
	replicas[h].progress = batch;
	replicas[h].stamp[batches[batch].block] = batch;
	replicas[h].isAbsent[batches[batch].block] = false
}

#define IS_IN_FLIGHT(batch) (HAS(batches[sent].ancestors, batch) && batch > acknowledged)
#define CAN_APPEND(h, batch) (replicas[h].state != removed && IS_IN_FLIGHT(batch) && \
	(replicas[h].progress == batches[batch].parent || replicas[h].state == rebuilding && !replicas[h].hasGap))
#define HAS_BATCH(h, batch) (replicas[h].state == removed || HAS(batches[replicas[h].progress].ancestors, batch))
#define IS_EVERYWHERE(batch) (HAS_BATCH(0, batch) && HAS_BATCH(1, batch) && HAS_BATCH(HOST_COUNT - 1, batch))

/* The blocks are symmetric, so the first batch writes block 0. */
inline issueBatch(b) {
	d_step {
		batchCount < BATCH_COUNT && b <= batchCount && (sent == acknowledged || batches[sent].parent == acknowledged);
		batchCount++;
		batches[batchCount].parent = sent;
		batches[batchCount].block = b;
		batches[batchCount].ancestors = batches[sent].ancestors | BIT(batchCount);
		batches[batchCount].value[b] = batchCount;
		batches[batchCount].value[1 - b] = batches[sent].value[1 - b];
		sent = batchCount;
#ifdef OBJECTS
		appendBatch(0, sent); appendBatch(1, sent); acknowledged = sent
#endif
	}
}

inline deliverBatch(h, batch) {
	d_step { CAN_APPEND(h, batch); appendBatch(h, batch); replicas[h].announced = (h == 0 -> acknowledged : 0); checkInvariants() }
}

/* The new writer reaches only survivor and, if that has no other batches, replica 2. */
inline takeOver(survivor) {
	d_step {
		!hasTakeover && replicas[survivor].state == complete;
		hasTakeover = true;
		sent = replicas[survivor].progress;
		acknowledged = sent;
		for (i : 0 .. HOST_COUNT - 1) {
			replicas[i].state = (i == survivor || i == 2 && replicas[i].progress == sent -> replicas[i].state : removed)
		}
		checkInvariants()
	}
}

#ifdef NO_PIN_OF_CONTENT
#define PINNED_STAMP(h, b) replicas[h].stamp[b]
#else
#define PINNED_STAMP(h, b) batches[uploads[h].result.stamp].value[b]
#endif

inline beginUpload(h, rewrites) {
	d_step {
		uploads[h].state == idle && replicas[h].state == complete && layerCount < LAYER_COUNT && (rewrites || replicas[h].progress > latest.stamp);
		uploads[h].state = pinned;
		uploads[h].layer = layerCount;
		uploads[h].isRewritten = rewrites;
		uploads[h].result.version = NEXT_VERSION;
		uploads[h].result.stamp = replicas[h].progress;
		uploads[h].result.layerSet = (rewrites -> 0 : latest.layerSet) | BIT(layerCount);
		layers[layerCount].version = NEXT_VERSION;
		for (j : 0 .. 1) { layers[layerCount].stamp[j] = (rewrites -> 0 : latest.stamp) }
		layerCount++
	}
}

/* Until the layer is stored, its stamps are the one after which it begins. */
inline storeLayer(h) {
	d_step {
		uploads[h].state == pinned;
		for (j : 0 .. 1) {
			layers[uploads[h].layer].stamp[j] = (PINNED_STAMP(h, j) > layers[uploads[h].layer].stamp[j] -> PINNED_STAMP(h, j) : 0)
		}
		storedLayers = storedLayers | BIT(uploads[h].layer);
		uploads[h].state = stored
	}
}

inline confirmUpload(h) {
	d_step {
		(uploads[h].state == stored
#ifndef NO_CONFIRMATION
		&& (replicas[h].announced >= uploads[h].result.stamp || IS_EVERYWHERE(uploads[h].result.stamp)
#ifdef CONFIRM_BY_SUCCESSOR
		|| replicas[h].progress > uploads[h].result.stamp
#endif
		)
#endif
		);
		uploads[h].state = confirmed
	}
}

inline commitUpload(h) {
	d_step {
		uploads[h].state == confirmed;
		if
		:: (uploads[h].result.stamp >= latest.stamp && replicas[h].state == complete
#ifndef NO_VERSION_CHECK
			&& uploads[h].result.version == NEXT_VERSION
#endif
#ifndef NO_REWRITE_AFTER_RECOVERY
			&& (latest.version >= firstVersion || uploads[h].isRewritten)
#endif
			) -> copyCheckpoint(latest, uploads[h].result)
		:: else
		fi;
		uploads[h].state = idle; uploads[h].layer = 0; uploads[h].isRewritten = false;
		uploads[h].result.version = 0; uploads[h].result.stamp = 0; uploads[h].result.layerSet = 0;
		checkInvariants()
	}
}

#define TARGET replicas[HOST_COUNT - 1]
#ifdef NO_TAIL_START
#define TAIL_LIMIT TARGET.base
#else
#define TAIL_LIMIT tailStart
#endif

inline copyBlock(b) {
	d_step {
		(TARGET.state == rebuilding && TARGET.hasGap && !HAS(copiedBlocks, b) && replicas[0].state == complete
#ifndef NO_SOURCE_PROGRESS_CHECK
		&& replicas[0].progress >= TARGET.base
#endif
		&& (TARGET.stamp[b] > TARGET.base || replicas[0].stamp[b] <= TARGET.base));
		if
		:: TARGET.stamp[b] > TARGET.base
		:: else ->
			TARGET.isAbsent[b] = replicas[0].stamp[b] <= TAIL_LIMIT;
			TARGET.stamp[b] = (TARGET.isAbsent[b] -> MIN(TAIL_LIMIT, TARGET.base) : replicas[0].stamp[b])
		fi;
		copiedBlocks = copiedBlocks | BIT(b)
	}
}

inline installBlock(b) {
	d_step {
		(TARGET.state == complete
#ifndef NO_ABSENCE_CHECK
		&& TARGET.isAbsent[b]
#endif
#ifndef NO_BOUND_CHECK
		&& fetched.stamp >= MIN(TARGET.stamp[b], tailStart)
#endif
		);
		readBlock(fetched, b);
		TARGET.isAbsent[b] = false;
		TARGET.stamp[b] = storedStamp;
		checkInvariants()
	}
}

inline deleteLayer(layer) {
	d_step {
		(HAS(storedLayers, layer) && !HAS(keptLayers, layer) && collectedVersion > 0
#ifndef NO_UPLOAD_PROTECTION
		&& layers[layer].version <= collectedVersion
#endif
#ifndef NO_DELETION_SUSPENSION
		&& layers[layer].version >= collectedFirstVersion
#endif
		);
		storedLayers = storedLayers & ~BIT(layer);
		checkInvariants()
	}
}

init {
	d_step {
		batches[0].ancestors = 1;
		for (i : 0 .. HOST_COUNT - 1) { replicas[i].state = (i < 2 -> complete : removed) }
		for (i : 0 .. UPLOADER_COUNT - 1) { uploads[i].state = idle }
		skip
	}
	do
	:: issueBatch(0)
	:: issueBatch(1)
	:: beginUpload(0, false)
	:: storeLayer(0)
	:: confirmUpload(0)
	:: commitUpload(0)
#ifdef OBJECTS
	:: beginUpload(1, true)
	:: storeLayer(1)
	:: confirmUpload(1)
	:: commitUpload(1)
	:: d_step {
		(pinnedLayers == 0
#ifndef NO_PIN_SUSPENSION
		&& latest.version >= firstVersion
#endif
		);
#ifdef PIN_EARLIER_CHECKPOINT
		pinnedLayers = backup.layerSet;
#else
		pinnedLayers = latest.layerSet;
#endif
		checkInvariants()
	}
	:: pinnedLayers = 0
	:: d_step {
		collectedVersion = latest.version;
		collectedFirstVersion = firstVersion;
#ifdef NO_PIN_CHECK
		keptLayers = latest.layerSet
#else
		keptLayers = latest.layerSet | pinnedLayers
#endif
	}
	:: deleteLayer(0)
	:: deleteLayer(1)
	:: deleteLayer(2)
	:: d_step { !hasBackup; hasBackup = true; copyCheckpoint(backup, latest) }
	/* The recovered record is an old one, and has lost the pin. */
	:: d_step {
		hasBackup && firstVersion == 0;
		copyCheckpoint(latest, backup);
		firstVersion = RECOVERED_VERSION;
		lostPinLayers = pinnedLayers;
		pinnedLayers = 0
	}
#else
	:: deliverBatch(0, sent)
	:: deliverBatch(0, batches[sent].parent)
	:: deliverBatch(1, sent)
	:: deliverBatch(1, batches[sent].parent)
	:: deliverBatch(2, sent)
	:: deliverBatch(2, batches[sent].parent)
	:: d_step { sent != acknowledged && IS_EVERYWHERE(sent); acknowledged = sent }
	:: d_step { IS_IN_FLIGHT(batches[sent].parent) && IS_EVERYWHERE(batches[sent].parent); acknowledged = batches[sent].parent }
	:: takeOver(0)
	:: takeOver(1)
	:: takeOver(2)
	:: d_step { !hasJoined; hasJoined = true; TARGET.state = rebuilding; sourceProgress = replicas[0].progress }
	:: d_step { TARGET.state == rebuilding && TARGET.progress >= latest.stamp; tailStart = latest.stamp }
	:: copyBlock(0)
	:: copyBlock(1)
	:: d_step { TARGET.state == rebuilding && copiedBlocks == 3 && HAS_CAUGHT_UP; TARGET.state = complete; checkInvariants() }
	:: d_step { TARGET.state == complete; copyCheckpoint(fetched, latest) }
	:: installBlock(0)
	:: installBlock(1)
#endif
	od
}
