package multiraft

import "sync/atomic"

// The indexes of Config.KeptWords. They describe the latest boot that has used the words.
const (
	keptBootIndex = iota
	keptOriginIndex
	keptSequenceIndex
	// KeptWordCount is the length of Config.KeptWords.
	KeptWordCount
)

// keptProgress is what the keeper of a host holds about its latest boot. The zero value proves nothing.
type keptProgress struct {
	boot, origin bootID
	// sequence is that of the last synced batch on which a message may depend.
	sequence uint64
}

// selectOrigin returns the origin of a new boot of a store with this history and last synced sequence. It is that of the previous
// boot if kept proves that the store has every write of that boot, and otherwise the new boot itself.
func selectOrigin(boot bootID, kept keptProgress, history []watermark, sequence uint64) bootID {
	if len(history) > 0 && kept.boot != 0 && kept.boot == history[len(history)-1].Boot && sequence >= kept.sequence {
		return kept.origin
	}
	return boot
}

// keptWords is Config.KeptWords. Without a keeper it is empty, and keeps nothing.
type keptWords []uint64

func (w keptWords) setWord(index int, value uint64) {
	if len(w) > 0 {
		atomic.StoreUint64(&w[index], value)
	}
}

func (w keptWords) getProgress() keptProgress {
	if len(w) == 0 {
		return keptProgress{}
	}
	getWord := func(index int) uint64 { return atomic.LoadUint64(&w[index]) }
	return keptProgress{bootID(getWord(keptBootIndex)), bootID(getWord(keptOriginIndex)), getWord(keptSequenceIndex)}
}

// setProgress leaves no valid boot beside the words of another, even if the process ends in between.
func (w keptWords) setProgress(progress keptProgress) {
	w.setWord(keptBootIndex, 0)
	w.setWord(keptOriginIndex, uint64(progress.origin))
	w.setWord(keptSequenceIndex, progress.sequence)
	w.setWord(keptBootIndex, uint64(progress.boot))
}

// canResume reports whether a stored replica needs no verification, because it has had one since the store was last in doubt.
func (r *replica) canResume() bool { return r.storage.VerifiedOrigin == r.node.origin }

// storeVerification lets later boots of the same origin resume r. Its write follows those that have verified r.
func (r *replica) storeVerification() {
	r.storage.VerifiedOrigin, r.storage.AbstentionTerm = r.node.origin, r.abstentionTerm
	r.node.pending.setReplicaRecord(r.group, r.storage.replicaRecord)
	r.node.pending.mustSync = true
}
