package replicastore

import (
	"crypto/subtle"
	"fmt"
)

// Nothing else says which slot has which extent, so the manifest has an erasure code of each table. A stripe is the chunks whose indexes
// are equal modulo parityStripeCount, and its parity restores any one of them. That covers a damaged range of 32 KiB.
const parityStripeCount = 4

// computeParity returns the XOR of the chunks of each stripe. It precedes the cleaning of the dirty chunks, and requires the replica's mu.
func (t *table) computeParity() (parity [][]byte) {
	for stripe := range min(parityStripeCount, len(t.chunks)) {
		isOutdated := t.parity[stripe] == nil
		for index := stripe; index < len(t.chunks) && !isOutdated; index += parityStripeCount {
			isOutdated = t.chunks[index] != nil && t.chunks[index].isDirty
		}
		if isOutdated {
			t.parity[stripe] = make([]byte, BlockSize) // An earlier snapshot may still use the previous one.
			for index := stripe; index < len(t.chunks); index += parityStripeCount {
				if c := t.chunks[index]; c != nil {
					subtle.XORBytes(t.parity[stripe], t.parity[stripe], c.encodeRows()[:])
				}
			}
		}
		parity = append(parity, t.parity[stripe])
	}
	return parity
}

// readChunk returns the stored bytes, which may be damaged.
func (f *replicaFiles) readChunk(reference chunkReference, content *page) error {
	file, offset := f.locateChunk(reference)
	if err := f.directory.readOrClear(file, content[:], offset); err != nil {
		return fmt.Errorf("read table chunk %d: %w", reference.Index, err)
	}
	return nil
}

// reconstructChunk sets content from the parity and the other chunks of the stripe of lost. The caller must check its digest.
func (f *replicaFiles) reconstructChunk(description manifestReplica, lost chunkReference, content *page) error {
	stripe, other := lost.Index%parityStripeCount, new(page)
	if stripe >= int64(len(description.Parity)) {
		return nil
	}
	copy(content[:], description.Parity[stripe])
	for _, reference := range description.Chunks {
		if reference.Index%parityStripeCount != stripe || reference.Index == lost.Index {
			continue
		}
		if err := f.readChunk(reference, other); err != nil || computeDigest(other) != reference.Digest {
			return err
		}
		subtle.XORBytes(content[:], content[:], other[:])
	}
	return nil
}
