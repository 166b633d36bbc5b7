package diskservice

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskVolume is a crashable vfs.MemFS that keeps the content of data files as shared, immutable pages. MemFS copies a whole
// file for each sync and each clone, which took a third of the time of a seed.
type diskVolume struct {
	*vfs.MemFS
	mu sync.Mutex
	// contents is indexed by path. The names of data files are random, and they are never renamed.
	contents map[string]*sparseContent
}

// sparseContent has the pages of one file by index. A missing page is zero.
type sparseContent struct {
	synced, unsynced map[int64][]byte
	pageCount        int64
}

type sparseFile struct {
	vfs.File
	volume  *diskVolume
	content *sparseContent
}

type sparseFileInfo struct {
	vfs.FileInfo
	sizeBytes int64
}

func (i sparseFileInfo) Size() int64 { return i.sizeBytes }

func newDiskVolume() *diskVolume {
	return &diskVolume{MemFS: vfs.NewCrashableMem(), contents: map[string]*sparseContent{}}
}

// CrashClone keeps each unsynced page with the configured probability.
func (v *diskVolume) CrashClone(config vfs.CrashCloneCfg) *diskVolume {
	v.mu.Lock()
	defer v.mu.Unlock()
	clone := &diskVolume{MemFS: v.MemFS.CrashClone(config), contents: map[string]*sparseContent{}}
	for _, name := range slices.Sorted(maps.Keys(v.contents)) {
		if _, err := clone.Stat(name); err != nil {
			continue
		}
		original := v.contents[name]
		content := &sparseContent{synced: maps.Clone(original.synced), unsynced: map[int64][]byte{}}
		for _, index := range slices.Sorted(maps.Keys(original.unsynced)) {
			if config.UnsyncedDataPercent > 0 && config.RNG.IntN(100) < config.UnsyncedDataPercent {
				content.synced[index] = original.unsynced[index]
			}
		}
		for index := range content.synced {
			content.pageCount = max(content.pageCount, index+1)
		}
		clone.contents[name] = content
	}
	return clone
}

func (v *diskVolume) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	v.mu.Lock()
	delete(v.contents, name)
	v.mu.Unlock()
	file, err := v.MemFS.Create(name, category)
	return v.wrapFile(name, file), err
}

func (v *diskVolume) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := v.MemFS.Open(name, options...)
	return v.wrapFile(name, file), err
}

func (v *diskVolume) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := v.MemFS.OpenReadWrite(name, category, options...)
	return v.wrapFile(name, file), err
}

func (v *diskVolume) wrapFile(name string, file vfs.File) vfs.File {
	if file == nil || !isDataFile(name) {
		return file
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.contents[name] == nil {
		v.contents[name] = &sparseContent{synced: map[int64][]byte{}, unsynced: map[int64][]byte{}}
	}
	return sparseFile{file, v, v.contents[name]}
}

func (c *sparseContent) readPage(index int64, destination []byte, offset int64) int {
	page, isUnsynced := c.unsynced[index]
	if !isUnsynced {
		page = c.synced[index]
	}
	if page == nil {
		count := min(len(destination), int(blockSize-offset))
		clear(destination[:count])
		return count
	}
	return copy(destination, page[offset:])
}

func (f sparseFile) ReadAt(data []byte, offset int64) (count int, err error) {
	f.volume.mu.Lock()
	defer f.volume.mu.Unlock()
	for count < len(data) {
		position := offset + int64(count)
		if position/blockSize >= f.content.pageCount {
			return count, io.EOF
		}
		count += f.content.readPage(position/blockSize, data[count:], position%blockSize)
	}
	return count, nil
}

func (f sparseFile) WriteAt(data []byte, offset int64) (count int, err error) {
	f.volume.mu.Lock()
	defer f.volume.mu.Unlock()
	for count < len(data) {
		position, page := offset+int64(count), make([]byte, blockSize)
		f.content.readPage(position/blockSize, page, 0)
		count += copy(page[position%blockSize:], data[count:])
		f.content.unsynced[position/blockSize], f.content.pageCount = page, max(f.content.pageCount, position/blockSize+1)
	}
	return count, nil
}

func (f sparseFile) Sync() error {
	f.volume.mu.Lock()
	defer f.volume.mu.Unlock()
	maps.Copy(f.content.synced, f.content.unsynced)
	clear(f.content.unsynced)
	return nil
}

func (f sparseFile) SyncData() error { return f.Sync() }

func (f sparseFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	f.volume.mu.Lock()
	defer f.volume.mu.Unlock()
	return sparseFileInfo{info, f.content.pageCount * blockSize}, err
}

// Read and Write fail, because the engine does not use them on data files.
func (sparseFile) Read([]byte) (int, error)  { return 0, fs.ErrInvalid }
func (sparseFile) Write([]byte) (int, error) { return 0, fs.ErrInvalid }
