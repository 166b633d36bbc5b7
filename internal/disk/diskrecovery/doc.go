// Package diskrecovery is the part of an operator's forced recovery that depends on the protocol of package diskprotocol.
// It describes the copies of a disk to package recovery, and executes the resulting diskcopy.Selection:
//
//  1. Seal every copy, so that a writer which still runs commits nothing more, and describe them again.
//  2. Merge the source with every copy and checkpoint that has no value from outside its history.
//  3. Commit one record, which begins a new branch, lists exactly those copies, and has a closed log at the end of the merge.
//
// Nothing else is specific to a recovery: each listed copy enters the branch, fills its holes from the others, and serves
// the next writer. A crash before step 3 has changed no file, and one after it only delays those steps.
//
// If the merge lacks some writes and the operator has named its source, the record lists only that source. It takes the
// newest value of each block from the others, and gives up the rest; see diskrecord.PartialMerge.
//
// A group that is rebuilt without a usable copy gets an undecided history, because its log may be outdated. Its
// leader performs steps 2 and 3 once enough of the recorded replicas have returned.
// journal/recovery/branches-of-a-log.md has the reasons.
//
// Only a source that the operator names may lack the proof of proof.go. That proof assumes that at most one host was rolled back
// together with its marks.
package diskrecovery
