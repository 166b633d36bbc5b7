/*
 * The objects of checkpoints: internal/cluster/ownership/diskrecord/checkpoint.go and internal/disk/checkpointer.
 *
 * A batch writes one block, and its number is its stamp and the block's value. It commits in one step, because the
 * model in disklog checks the parts. An upload writes one layer, and a manifest is a set of layers. Two uploaders,
 * compaction, pins and collections act on a record that they read earlier, and may take any time. A forced recovery
 * returns the record to an earlier state.
 */
#define BATCH_COUNT 2
#define LAYER_COUNT 4
#define UPLOADER_COUNT 2
#define RECOVERED_VERSION 10
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

mtype = { idle, pinned, stored };

/* value is the disk after the batch. */
typedef Batch { byte value[2] };
Batch batches[BATCH_COUNT + 1];
byte batchCount;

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
	assert(((pinnedLayers | lostPinLayers) & ~storedLayers) == 0);
	assert(latest.version < firstVersion || (latest.layerSet & ~storedLayers) == 0);
	for (j : 0 .. 1) {
		readBlock(latest, j);
		assert(storedStamp == batches[latest.stamp].value[j])
	}
	skip /* A loop must not end a d_step. */
}

/* The blocks are symmetric, so the first batch writes block 0. */
inline commitBatch(b) {
	d_step {
		batchCount < BATCH_COUNT && b <= batchCount;
		batchCount++;
		batches[batchCount].value[b] = batchCount;
		batches[batchCount].value[1 - b] = batches[batchCount - 1].value[1 - b]
	}
}

#ifdef NO_PIN_OF_CONTENT
#define PINNED_STAMP(h, b) batches[batchCount].value[b]
#else
#define PINNED_STAMP(h, b) batches[uploads[h].result.stamp].value[b]
#endif

inline beginUpload(h, rewrites) {
	d_step {
		uploads[h].state == idle && layerCount < LAYER_COUNT && (rewrites || batchCount > latest.stamp);
		uploads[h].state = pinned;
		uploads[h].layer = layerCount;
		uploads[h].isRewritten = rewrites;
		uploads[h].result.version = NEXT_VERSION;
		uploads[h].result.stamp = batchCount;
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

inline commitUpload(h) {
	d_step {
		uploads[h].state == stored;
		if
		:: (uploads[h].result.stamp >= latest.stamp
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
		for (i : 0 .. UPLOADER_COUNT - 1) { uploads[i].state = idle }
		skip
	}
	do
	:: commitBatch(0)
	:: commitBatch(1)
	:: beginUpload(0, false)
	:: storeLayer(0)
	:: commitUpload(0)
	:: beginUpload(1, true)
	:: storeLayer(1)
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
	od
}
