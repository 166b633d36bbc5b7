package replicastore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// journalCopyInfix separates the name of a journal file from the marker of the frames in its copy.
const journalCopyInfix = ".damaged-"

// preserveJournal copies a journal file that has records which were not applied and are about to be overwritten.
func (r *recovery) preserveJournal(segment, marker uint64, content []byte) error {
	name := fmt.Sprintf("%s%s%016x", getJournalName(segment), journalCopyInfix, marker)
	if _, err := r.directory.fs.Stat(r.directory.getPath(name)); err == nil || r.next.isReadOnly {
		return nil
	}
	r.config.Logger.Error("journal has records that cannot be applied; keeping a copy", "file", r.directory.getPath(name))
	return r.directory.replaceFile(name, content)
}

// preserveOrphanRecords takes each marker from the first frame, because the manifest may not have it.
func (r *recovery) preserveOrphanRecords(orphans []Orphan) error {
	for segment := uint64(0); segment < uint64(len(r.next.files)) && len(orphans) > 0; segment++ {
		content, err := r.directory.readJournalFile(getJournalName(segment))
		if err != nil {
			return err
		}
		if len(content) < frameHeaderSize {
			continue
		}
		marker := binary.LittleEndian.Uint64(content)
		if r.isManifestLost || slices.ContainsFunc(splitFrames(content, marker), func(f frame) bool {
			return slices.ContainsFunc(orphans, func(orphan Orphan) bool { return orphan.fileID == f.fileID })
		}) {
			if err := r.preserveJournal(segment, marker, content); err != nil {
				return err
			}
		}
	}
	return nil
}

// readPreservedRecords returns the valid records of one replica from all copies, in ascending order of number.
func (d directory) readPreservedRecords(id fileID) (records []*record, err error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		_, suffix, _ := strings.Cut(name, journalCopyInfix)
		marker, err := strconv.ParseUint(suffix, 16, 64)
		if err != nil {
			continue
		}
		content, err := d.readFile(name)
		if err != nil {
			return nil, err
		}
		for _, f := range splitFrames(content, marker) {
			if f.isInvalid || f.fileID != id {
				continue
			}
			decoded, err := decodeRecord(f.payload)
			if err != nil {
				return nil, fmt.Errorf("frame %d of %s: %w", f.number, name, err)
			}
			records = append(records, decoded)
		}
	}
	slices.SortFunc(records, compareNumbers)
	return records, nil
}

func compareNumbers(a, b *record) int { return cmp.Compare(a.Number, b.Number) }
