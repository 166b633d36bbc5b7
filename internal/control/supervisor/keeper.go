package supervisor

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/memory/standby"
	"evac/internal/vm/driver"
	"evac/internal/vm/keeper"
)

// Keeper makes guests, and a few words of the host, outlive the agent.
type Keeper interface {
	standby.Keeper
	// KeepGuest stores description with the guest, its memory and wordCount words that are zero.
	KeepGuest(description []byte, wordCount int, guest driver.Instance, region *memory.Region) (KeptGuest, error)
	// ListOrphans returns the guests that earlier agents have kept. The result does not change.
	ListOrphans() []Orphan
	// ClaimOrphans reports that the agent has started. Until then the orphans end after a timeout.
	ClaimOrphans()
	// GetHostWords returns wordCount words that have the content at the end of the previous agent, or zeros. They are valid
	// for the life of the agent, which calls it once.
	GetHostWords(wordCount int) ([]uint64, error)
}

// KeptGuest is a guest that a later agent can adopt.
type KeptGuest interface {
	// GetWords returns memory whose content at the end of this agent reaches the next. It is valid until Discard.
	GetWords() []uint64
	// Discard ends the guest, unless its instance is still open.
	Discard()
}

// Orphan is the guest of an earlier agent.
type Orphan interface {
	KeptGuest
	GetDescription() []byte
	// AdoptGuest is called at most once; see driver.Adopter. The region needs Reattach.
	AdoptGuest(guestDriver driver.Driver, config driver.Config) (driver.Instance, *memory.Region, error)
}

// The names of an entry's files besides those of its driver.
const (
	memoryFileName = "guest-memory"
	wordsFileName  = "guest-words"
	// dataFileName is the only file of an entry of KeepData.
	dataFileName      = "kept-data"
	hostWordsFileName = "host-words"
)

// keeperEntry is the data of a guest's entry, encoded with package wire.
type keeperEntry struct {
	Description []byte `cbor:"1,keyasint"`
	DriverState []byte `cbor:"2,keyasint"`
	WordCount   int    `cbor:"3,keyasint"`
}

// ProcessKeeper is the Keeper that uses the host's keeper process.
type ProcessKeeper struct {
	client   *keeper.Client
	orphans  []Orphan
	keptData []standby.KeptData
	// hostWords is nil until it is found or created. keepsHostWords is true while those of an earlier agent are not claimed.
	hostWords      *keptProcess
	keepsHostWords bool
}

// OpenKeeper discards the entries that are neither guests nor those of KeepData and GetHostWords.
func OpenKeeper(config keeper.Config) *ProcessKeeper {
	client, entries := keeper.Connect(config)
	k := &ProcessKeeper{client: client}
	for _, entry := range entries {
		if file := entry.Files[dataFileName]; file != nil {
			data, _ := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64)) // Incomplete data fails to decode.
			k.keptData = append(k.keptData, standby.KeptData{Data: data, Discard: k.newDiscard(entry.ID)})
			_ = file.Close()
			continue
		}
		kept := &keptProcess{client: client, id: entry.ID, files: entry.Files}
		if entry.Files[hostWordsFileName] != nil && k.hostWords == nil {
			k.hostWords, k.keepsHostWords = kept, true
			continue
		}
		var err error
		if kept.entry, err = wire.Decode[keeperEntry](entry.Data); err == nil {
			err = kept.files.RequireFiles(memoryFileName, wordsFileName)
		}
		if err == nil {
			err = kept.mapWords(kept.files[wordsFileName])
		}
		if err == nil {
			k.orphans = append(k.orphans, kept)
			continue
		}
		if len(entry.Data) > 0 {
			config.Logger.Error("cannot adopt a guest of the previous agent", "error", err)
		}
		kept.files.Close()
		go client.RemoveEntry(entry.ID)()
	}
	return k
}

// NewRegion is memory.NewRegion for memory that the keeper holds too. An agent that is killed would otherwise
// keep its locks and ports until the kernel has freed its standby copies, which takes 0.3 s per GiB.
func (k *ProcessKeeper) NewRegion(name string, sizeBytes int64) (*memory.Region, error) {
	region, err := memory.NewRegion(name, sizeBytes)
	if err != nil {
		return nil, err
	}
	id, err := k.client.PutEntry(nil, map[string]syscall.Conn{memoryFileName: region.GetFile()})
	if err != nil {
		return nil, errors.Join(err, region.Close())
	}
	region.SetReleaseHook(func() { k.client.RemoveEntry(id)() })
	return region, nil
}

// KeepData implements standby.Keeper.
func (k *ProcessKeeper) KeepData(data []byte) (discard func(), err error) {
	file, err := createMemfd(dataFileName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		return nil, err
	}
	id, err := k.client.PutEntry(nil, map[string]syscall.Conn{dataFileName: file})
	return k.newDiscard(id), err
}

func (k *ProcessKeeper) newDiscard(id keeper.EntryID) func() {
	return func() { go k.client.RemoveEntry(id)() }
}

// TakeKeptData implements standby.Keeper.
func (k *ProcessKeeper) TakeKeptData() (taken []standby.KeptData) {
	taken, k.keptData = k.keptData, nil
	return taken
}

func createMemfd(name string) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// ListOrphans implements Keeper.
func (k *ProcessKeeper) ListOrphans() []Orphan { return k.orphans }

// ClaimOrphans implements Keeper.
func (k *ProcessKeeper) ClaimOrphans() {
	k.keepsHostWords = false
	k.client.ClaimEntries()
}

// GetHostWords implements Keeper.
func (k *ProcessKeeper) GetHostWords(wordCount int) ([]uint64, error) {
	if k.hostWords == nil {
		file, err := createMemfd(hostWordsFileName)
		if err != nil {
			return nil, err
		}
		id, err := k.client.PutProgressEntry(map[string]syscall.Conn{hostWordsFileName: file})
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		k.hostWords = &keptProcess{client: k.client, id: id, files: driver.Files{hostWordsFileName: file}}
	}
	kept := k.hostWords
	kept.entry.WordCount = wordCount
	if err := kept.files[hostWordsFileName].Truncate(8 * int64(wordCount)); err != nil {
		return nil, err
	}
	if err := kept.mapWords(kept.files[hostWordsFileName]); err != nil {
		return nil, err
	}
	return kept.GetWords(), nil
}

// Close leaves the guests that have not been discarded to the next agent. The host's words remain only after a failed start, so
// that the keeper ends with an agent that exits in order.
func (k *ProcessKeeper) Close() {
	if k.hostWords != nil && !k.keepsHostWords {
		k.hostWords.files.Close()
		k.client.RemoveEntry(k.hostWords.id)
	}
	k.client.Close()
}

// KeepGuest implements Keeper.
func (k *ProcessKeeper) KeepGuest(description []byte, wordCount int, guest driver.Instance, region *memory.Region) (KeptGuest, error) {
	adoptable, ok := guest.(driver.Adoptable)
	if !ok {
		return nil, fmt.Errorf("an instance of type %T cannot be adopted", guest)
	}
	words, err := createMemfd(wordsFileName)
	if err != nil {
		return nil, err
	}
	defer words.Close()
	driverState, files := adoptable.GetHandle()
	files[memoryFileName], files[wordsFileName] = region.GetFile(), words
	kept := &keptProcess{client: k.client, entry: keeperEntry{Description: description, DriverState: driverState, WordCount: wordCount}}
	if err := errors.Join(words.Truncate(8*int64(wordCount)), kept.mapWords(words)); err != nil {
		return nil, err
	}
	if kept.id, err = k.client.PutEntry(wire.Encode(kept.entry), files); err != nil {
		return nil, errors.Join(err, unix.Munmap(kept.mapping))
	}
	return kept, nil
}

// keptProcess implements Orphan. files is empty for a guest of this agent.
type keptProcess struct {
	client  *keeper.Client
	id      keeper.EntryID
	entry   keeperEntry
	files   driver.Files
	mapping []byte
}

// mapWords allocates the pages, so that a pause takes no fault on them.
func (p *keptProcess) mapWords(file *os.File) (err error) {
	p.mapping, err = unix.Mmap(int(file.Fd()), 0, 8*p.entry.WordCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	return os.NewSyscallError("mmap", err)
}

func (p *keptProcess) GetDescription() []byte { return p.entry.Description }

func (p *keptProcess) GetWords() []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Pointer(&p.mapping[0])), p.entry.WordCount)
}

func (p *keptProcess) AdoptGuest(guestDriver driver.Driver, config driver.Config) (driver.Instance, *memory.Region, error) {
	adopter, ok := guestDriver.(driver.Adopter)
	if !ok {
		return nil, nil, fmt.Errorf("a driver of type %T cannot adopt a guest", guestDriver)
	}
	defer p.files.Close()
	region, err := memory.OpenRegion(p.files.TakeFile(memoryFileName), config.MemoryBytes)
	if err != nil {
		return nil, nil, err
	}
	config.Memory = region.GetFile()
	guest, err := adopter.AdoptInstance(config, p.entry.DriverState, p.files)
	if err != nil {
		return nil, nil, errors.Join(err, region.Close())
	}
	return guest, region, nil
}

func (p *keptProcess) Discard() {
	p.files.Close()
	_ = unix.Munmap(p.mapping)
	p.client.RemoveEntry(p.id)()
}
