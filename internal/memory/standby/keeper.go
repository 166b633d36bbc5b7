package standby

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/memory"
)

// A sealed copy outlives its agent as a guest does. Its file gets keptSuffix, which the removal of caches at a start
// spares, and the host's keeper holds its key and its manifest in memory. Neither ever reaches a disk.
const keptSuffix = ".saved"

// Keeper holds data for the next agent of the host.
type Keeper interface {
	// KeepData returns a function that does not block.
	KeepData(data []byte) (discard func(), err error)
	// TakeKeptData returns what earlier agents have kept. It is called once.
	TakeKeptData() []KeptData
}

// KeptData is the argument and the result of an earlier Keeper.KeepData.
type KeptData struct {
	Data    []byte
	Discard func()
}

// keptCopy is encoded with package wire.
type keptCopy struct {
	ID       copyID             `cbor:"1,keyasint,omitempty"`
	Copy     vmrecord.SavedCopy `cbor:"2,keyasint,omitzero"`
	Manifest []byte             `cbor:"3,keyasint,omitempty"`
	FileName string             `cbor:"4,keyasint,omitempty"`
	Key      []byte             `cbor:"5,keyasint,omitempty"`
	// Versions has the generation (little-endian uint32) and the page versions of each block.
	Versions  []byte   `cbor:"6,keyasint,omitempty"`
	VM        ids.VMID `cbor:"7,keyasint,omitempty"`
	Name      string   `cbor:"8,keyasint,omitempty"`
	PageCount uint32   `cbor:"9,keyasint,omitempty"`
	Share     float64  `cbor:"10,keyasint,omitempty"`
}

const encodedVersionBytes = 4 + len(blockVersion{}.pageVersions)

// keepCopy returns the function that undoes it, which must precede any later write. No write may be in progress.
func (m *Manager) keepCopy(held *heldCopy, sealed pin) (undo func() error, err error) {
	files, file := m.config.FS, held.file
	kept := keptCopy{
		ID: held.ID, VM: held.VM, Name: held.Name, PageCount: held.PageCount, Share: held.Share,
		Copy: sealed.saved, Manifest: sealed.manifest, FileName: files.PathBase(file.path), Key: file.rawKey,
	}
	for _, version := range file.versions {
		kept.Versions = append(binary.LittleEndian.AppendUint32(kept.Versions, version.generation), version.pageVersions[:]...)
	}
	discard, err := m.config.Keeper.KeepData(wire.Encode(kept))
	if err != nil {
		return nil, err
	}
	if err := durable.RenameFile(files, file.path, file.path+keptSuffix); err != nil {
		discard()
		return nil, err
	}
	return m.newKeepUndo(file.path, discard), nil
}

func (m *Manager) newKeepUndo(path string, discard func()) func() error {
	return func() error {
		discard()
		return durable.RenameFile(m.config.FS, path+keptSuffix, path)
	}
}

// restoreKeptCopies precedes all requests. It removes the files whose keys have ended with their keeper.
func (m *Manager) restoreKeptCopies() error {
	files, isRestored := m.config.FS, map[string]bool{}
	if m.config.Keeper != nil {
		for _, kept := range m.config.Keeper.TakeKeptData() {
			fileName, err := m.restoreCopy(kept)
			if isRestored[fileName+keptSuffix] = err == nil; err != nil {
				m.config.Logger.Warn("a saved state of the previous agent is lost", "error", err)
				kept.Discard()
			}
		}
	}
	names, err := files.List(m.config.Directory)
	for _, name := range names {
		if path := files.PathJoin(m.config.Directory, name); strings.HasSuffix(name, keptSuffix) && !isRestored[name] {
			err = errors.Join(err, durable.RenameFile(files, path, strings.TrimSuffix(path, keptSuffix)))
		}
	}
	return errors.Join(err, removal.StandbyFiles.RemoveFiles(files, m.config.Directory))
}

func (m *Manager) restoreCopy(data KeptData) (fileName string, err error) {
	kept, err := wire.Decode[keptCopy](data.Data)
	if err != nil {
		return "", err
	}
	request := copyRequest{ID: kept.ID, VM: kept.VM, Name: kept.Name, PageCount: kept.PageCount, Share: kept.Share}
	files, inFile := m.config.FS, memory.NewBitmap(request.PageCount)
	path := files.PathJoin(m.config.Directory, kept.FileName)
	if len(kept.Versions) != int(inFile.GetWordCount())*encodedVersionBytes {
		return "", fmt.Errorf("VM %s: %d bytes of versions do not describe %d pages", request.Name, len(kept.Versions), request.PageCount)
	} else if _, err := files.Stat(path + keptSuffix); err != nil {
		return "", err
	}
	releaseSpace, err := m.config.Disks.RestoreReservation(request.getSizeBytes())
	if err != nil {
		return "", err
	}
	file, err := openPageFile(files, path+keptSuffix, request.PageCount, kept.Key)
	if err != nil {
		releaseSpace()
		return "", err
	}
	file.path = path
	for block := range file.versions {
		encoded := kept.Versions[block*encodedVersionBytes:]
		file.versions[block].generation = binary.LittleEndian.Uint32(encoded)
		copy(file.versions[block].pageVersions[:], encoded[4:])
		addSelection(inFile, selection{block: uint32(block), mask: file.getWrittenMask(uint32(block))})
	}
	m.held[request.ID] = &heldCopy{
		copyRequest: request, releaseSpace: releaseSpace, rewriteTime: time.Now(), renewTime: time.Now(),
		pageStore: pageStore{file: file, inFile: inFile, pin: pin{saved: kept.Copy, manifest: kept.Manifest, health: &copyHealth{}, wireBytes: estimateStateBytes(kept.Manifest), undoKeep: m.newKeepUndo(path, data.Discard)}},
	}
	return kept.FileName, nil
}
