package standby

import (
	"context"
	"fmt"
	"math/bits"
	"slices"

	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
)

// The holder patches the very pages whose signatures it has sent, and stores the results whole. An eviction or an
// aborted migration between a query and its patches therefore does no harm.

// readSignatures returns the reply to the oldest query, which must have named pages.
func (u *uploader) readSignatures(pages selection) ([]byte, error) {
	answered, signatures, err := u.readReply()
	if err == nil && (answered != pages || len(signatures) != pages.countPages()*pagedelta.SignatureBytes) {
		err = fmt.Errorf("holder sent %d bytes of signatures for %+v, expected those of %+v", len(signatures), answered, pages)
	}
	return signatures, err
}

// uploadPatches omits the pages that the holder has, and sends those whole that share no part with its versions.
func (u *uploader) uploadPatches(ctx context.Context, pages selection) error {
	if err := u.writeUpload(ctx, kindQuery, pages, nil); err != nil {
		return err
	}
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

// queriedPages are the pages of the latest message, if that was a query, and their contents.
type queriedPages struct {
	selection
	contents []byte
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
	stream.pageCount = held.PageCount
	server := uploadServer{Manager: m, held: held, stream: stream, codec: pagedelta.Codec{Seed: header.Seed}, storeBuffer: newBlockBuffer()}
	for err == nil {
		err = server.serveMessage()
	}
	return err
}

// uploadServer is the holder's end of an upload stream.
type uploadServer struct {
	*Manager
	held    *heldCopy
	stream  *blockStream
	codec   pagedelta.Codec
	queried queriedPages
	// queryBuffer is nil before the first query.
	storeBuffer, queryBuffer, signatures []byte
}

func (s *uploadServer) serveMessage() error {
	kind, pages, payload, err := s.stream.readTypedMessage()
	queried := s.queried
	s.queried = queriedPages{}
	switch {
	case err != nil:
	case pages.mask == 0:
		return s.stream.sendMessage(pages, nil)
	case kind == kindQuery:
		return s.answerQuery(pages)
	case kind == kindPatches:
		pages, payload, err = queried.applyPatches(s.codec, pages, payload)
	default:
		payload, err = s.stream.decompressContents(pages, payload)
	}
	if err != nil || pages.mask == 0 {
		return err
	}
	return s.storePages(s.held, pages, payload, s.storeBuffer)
}

func (s *uploadServer) answerQuery(pages selection) error {
	if s.queryBuffer == nil {
		s.queryBuffer = newBlockBuffer()
	}
	contents, err := s.held.readPages(pages, s.queryBuffer)
	if err != nil {
		s.dropCopy(s.held.ID, err.Error())
		return err
	}
	s.queried, s.signatures = queriedPages{pages, contents}, s.signatures[:0]
	for content := range slices.Chunk(contents, memory.PageSize) {
		s.signatures = s.codec.AppendSignature(s.signatures, content)
	}
	return s.stream.sendMessage(pages, s.signatures)
}
