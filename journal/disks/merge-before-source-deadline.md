# A merge that waited until its source had ended

**Found by** an independent test of the [order of tail copies](starved-tail-copy.md) (a model), on real processes. That change caused it. A tail holder had a notice of 120 s, and the former holder
one of 20 s. Four merges needed 4 s together and got no bytes, and three disks were lost.

**Cause.** A copy onto a leaving host kept its turn only if it had begun. A merge is ahead of the other members even before that, by its tail. In the lower class, its requests also
waited behind the tails on its host's uplink.

**Fix.** A merge keeps its turn if it needs less than the time by which its host outlasts the source. That is decided again once its size is known. A longer one goes last, but stays in the class of the tails.

**Cost.** Such a merge precedes the memory of the source's guests.

**Test.** `TestMergeOntoLeavingHolderPrecedesOthersIfItsSourceEndsFirst`.
