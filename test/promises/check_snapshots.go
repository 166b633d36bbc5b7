package main

import "slices"

// checkSnapshots requires each acknowledged snapshot to be the disk at one instant of its request.
func (r *checkResult) checkSnapshots(records []*record) {
	writes, reads := map[int64][]*record{}, map[string][]*record{}
	for _, entry := range records {
		switch entry.Kind {
		case kindWrite:
			writes[entry.Number] = append(writes[entry.Number], entry)
		case kindSnapshotRead:
			reads[entry.Snapshot] = append(reads[entry.Snapshot], entry)
		}
	}
	for _, entry := range records {
		if entry.Kind == kindSnapshot && entry.Error == "" {
			r.judge(promiseSnapshot, len(reads[entry.Snapshot]) > 0, entry, "snapshot %s was not read", entry.Snapshot)
			r.checkSnapshot(entry, reads[entry.Snapshot], writes)
		}
	}
}

// checkSnapshot compares the writes that a snapshot holds with the acknowledged writes that it lacks.
// None of the latter may have ended before one of the former started. The request counts as both.
func (r *checkResult) checkSnapshot(request *record, reads []*record, writes map[int64][]*record) {
	included, excluded := []*record{request}, []*record{request}
	for _, read := range reads {
		blockWrites := writes[read.Number]
		index := slices.IndexFunc(blockWrites, func(write *record) bool { return write.Sent == read.Received })
		if index < 0 && read.Received != "" {
			r.judge(promiseSnapshot, read.Name == nameRange && r.isRangeUnsettled(request, blockWrites), request,
				"block %d of snapshot %s holds %q, which no client wrote", read.Number, request.Snapshot, read.Received)
			continue
		}
		if index >= 0 {
			included = append(included, blockWrites[index])
		}
		laterWrites := blockWrites[index+1:]
		if next := slices.IndexFunc(laterWrites, func(write *record) bool { return write.Error == "" }); next >= 0 {
			excluded = append(excluded, laterWrites[next])
		}
	}
	for _, lacked := range excluded {
		index := slices.IndexFunc(included, func(held *record) bool { return r.isSentAfter(held, lacked) })
		held := included[max(index, 0)]
		r.judge(promiseSnapshot, index < 0, request, "snapshot %s precedes the %s of block %d that ended at %s, but follows the %s of block %d that started at %s",
			request.Snapshot, lacked.Kind, lacked.Number, formatTime(lacked.End), held.Kind, held.Number, formatTime(held.Start))
	}
}

// isRangeUnsettled reports whether a range could hold the blocks of several writes during request.
func (r *checkResult) isRangeUnsettled(request *record, writes []*record) bool {
	isUnsettled := false
	for _, write := range writes {
		if !r.isSentAfter(write, request) {
			isUnsettled = write.Error != "" || !r.isSentAfter(request, write)
		}
	}
	return isUnsettled
}
