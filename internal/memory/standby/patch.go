package standby

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"evac/internal/base/bufferpool"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
	"evac/internal/network/transport"
)

// The holder patches the very pages whose signatures it has sent, and stores the results whole. An eviction or an
// aborted migration between a query and its patches therefore does no harm.

// maxQueryCount is the number of blocks that share a round trip, whose system calls and wake-ups cost as much CPU
// time as the pages of one block. The holder keeps two buffers for each until the patches have arrived.
const maxQueryCount = 4

// readSignatures returns the reply to the oldest query, which must have named pages.
func (u *uploader) readSignatures(pages selection) ([]byte, error) {
	answered, signatures, err := u.readReply()
	if err == nil && (answered != pages || len(signatures) != pages.countPages()*pagedelta.SignatureBytes) {
		err = fmt.Errorf("holder sent %d bytes of signatures for %+v, expected those of %+v", len(signatures), answered, pages)
	}
	return signatures, err
}

// uploadPatches takes at most maxQueryCount different blocks.
func (u *uploader) uploadPatches(ctx context.Context, batch []selection) error {
	for _, pages := range batch {
		if err := u.writeUpload(ctx, kindQuery, pages, nil); err != nil {
			return err
		}
	}
	if err := errors.Join(u.stream.writeTypedMessage(kindQuery, selection{}, nil), u.stream.writer.Flush()); err != nil {
		return err
	}
	for _, pages := range batch {
		if err := u.uploadBlockPatches(ctx, pages); err != nil {
			return err
		}
	}
	return nil
}

// uploadBlockPatches omits the pages that the holder has, and sends those whole that share no part with its versions.
func (u *uploader) uploadBlockPatches(ctx context.Context, pages selection) error {
	signatures, err := u.readSignatures(pages)
	if err == nil {
		err = u.readGuestPages(ctx, pages)
	}
	if err != nil {
		return err
	}
	patched, whole := selection{block: pages.block}, selection{block: pages.block}
	patches, contents := u.patchBuffer[:0], u.contents[:0]
	for index, mask := 0, pages.mask; mask != 0; index, mask = index+1, mask&(mask-1) {
		content := u.contents[index*memory.PageSize:][:memory.PageSize]
		if extended, hasPatch := u.codec.AppendPatch(patches, content, signatures[index*pagedelta.SignatureBytes:]); !hasPatch {
			whole.mask, contents = whole.mask|mask&-mask, append(contents, content...)
		} else if len(extended) > len(patches)+pagedelta.HeaderBytes {
			patched.mask, patches = patched.mask|mask&-mask, extended
		}
	}
	if u.patchBuffer = patches; patched.mask != 0 {
		err = u.writeUpload(ctx, kindPatches, patched, patches)
	}
	if err == nil && whole.mask != 0 {
		err = u.writeUpload(ctx, kindContents, whole, contents)
	}
	return err
}

// queriedPages are the pages of one query and their contents.
type queriedPages struct {
	selection
	contents []byte
	image    blockImage
}

// applyPatches returns the pages that have the hash in their patch, and their contents, which replace q.contents.
// Any other page stays old, as after a lost write, which a migration detects.
func (q queriedPages) applyPatches(codec pagedelta.Codec, pages selection, patches []byte) (patched selection, contents []byte, err error) {
	if pages.block != q.block || pages.mask&^q.mask != 0 {
		return selection{}, nil, fmt.Errorf("patches of %+v follow a query of %+v", pages, q.selection)
	}
	patched, contents = selection{block: pages.block}, q.contents[:0]
	for mask := pages.mask; mask != 0; mask &= mask - 1 {
		var patch []byte
		if patch, patches, err = pagedelta.SplitPatch(patches); err != nil {
			return selection{}, nil, err
		}
		pageBit := mask & -mask
		if content := q.contents[bits.OnesCount64(q.mask&(pageBit-1))*memory.PageSize:][:memory.PageSize]; codec.ApplyPatch(content, patch) {
			patched.mask, contents = patched.mask|pageBit, append(contents, content...)
		}
	}
	if len(patches) != 0 {
		return selection{}, nil, fmt.Errorf("%d bytes follow the patches of %+v", len(patches), pages)
	}
	return patched, contents, nil
}

func (m *Manager) serveUpload(stream *blockStream, header streamHeader) error {
	held, err := m.getHeldCopy(header.Location.ID)
	if err != nil {
		return err
	}
	if connection, ok := stream.connection.(*transport.Stream); ok && header.Writer.Epoch != 0 {
		connection.SetReceivedVM(held.VM)
	}
	stream.pageCount = held.PageCount
	server := uploadServer{Manager: m, held: held, stream: stream, codec: pagedelta.Codec{Seed: header.Seed}, writer: header.Writer}
	defer server.releaseBuffers()
	for err == nil {
		err = server.serveMessage()
	}
	return err
}

// uploadServer is the holder's end of an upload stream.
type uploadServer struct {
	*Manager
	held   *heldCopy
	stream *blockStream
	codec  pagedelta.Codec
	// writer is zero unless the stream belongs to a save.
	writer vmrecord.SavedCopy
	// queried is the latest batch of queries, and buffers holds its memory.
	queried         []queriedPages
	isBatchComplete bool
	buffers         []*bufferpool.Buffer
	signatures      []byte
}

func acquireBlockBuffer() *bufferpool.Buffer {
	buffer := bufferpool.Acquire(blockBytes + memory.PageSize)
	buffer.Bytes = alignBlockBuffer(buffer.Bytes)
	return buffer
}

func (s *uploadServer) releaseBuffers() {
	for _, buffer := range s.buffers {
		buffer.Release()
	}
	s.queried, s.buffers, s.isBatchComplete = nil, nil, false
}

func (s *uploadServer) serveMessage() error {
	kind, pages, payload, err := s.stream.readTypedMessage()
	switch {
	case err != nil:
		return err
	case kind == kindPack:
		return s.storePack(payload)
	case pages.mask == 0 && kind == kindQuery:
		s.isBatchComplete = true
		return s.stream.writer.Flush()
	case pages.mask == 0:
		s.releaseBuffers()
		return s.stream.sendMessage(pages, nil)
	case kind == kindQuery:
		return s.answerQuery(pages)
	case kind == kindPatches:
		return s.storePatches(pages, payload)
	}
	buffer := acquireBlockBuffer()
	defer buffer.Release()
	if s.writer.Epoch != 0 || kind == kindVerify {
		return s.serveSavedPages(kind, pages, payload, buffer.Bytes)
	}
	if kind == kindProbe {
		contents, err := s.held.readPages(pages, buffer.Bytes)
		return errors.Join(s.writeSignatures(pages, contents, err), s.stream.writer.Flush())
	}
	if payload, err = s.stream.decompressContents(pages, payload); err != nil {
		return err
	}
	return s.storePages(s.held, pages, payload, blockImage{buffer: buffer.Bytes})
}

func (s *uploadServer) answerQuery(pages selection) error {
	if s.isBatchComplete {
		s.releaseBuffers()
	}
	if len(s.queried) == maxQueryCount {
		return fmt.Errorf("query of %+v exceeds a batch of %d", pages, maxQueryCount)
	}
	contentBuffer, imageBuffer := acquireBlockBuffer(), acquireBlockBuffer()
	contents, image, err := s.held.readPatchBases(pages, contentBuffer.Bytes, imageBuffer.Bytes)
	s.queried, s.buffers = append(s.queried, queriedPages{pages, contents, image}), append(s.buffers, contentBuffer, imageBuffer)
	return s.writeSignatures(pages, contents, err)
}

// writeSignatures drops the copy if the read of contents has failed with readErr.
func (s *uploadServer) writeSignatures(pages selection, contents []byte, readErr error) error {
	if readErr != nil {
		s.dropCopy(s.held.ID, readErr.Error())
		return readErr
	}
	s.signatures = s.signatures[:0]
	for content := range slices.Chunk(contents, memory.PageSize) {
		s.signatures = s.codec.AppendSignature(s.signatures, content)
	}
	return s.stream.writeMessage(pages, s.signatures)
}

// storePatches uses up the query of the block, whose contents and image it overwrites.
func (s *uploadServer) storePatches(pages selection, patches []byte) error {
	index := slices.IndexFunc(s.queried, func(queried queriedPages) bool { return queried.block == pages.block && queried.mask != 0 })
	if index < 0 {
		return fmt.Errorf("patches of %+v follow no query of that block", pages)
	}
	queried := s.queried[index]
	s.queried[index] = queriedPages{}
	patched, contents, err := queried.applyPatches(s.codec, pages, patches)
	if err != nil || patched.mask == 0 {
		return err
	}
	return s.storePages(s.held, patched, contents, queried.image)
}
