package standby

import (
	"bufio"
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
)

// Whole pages for another zone travel through the object store, whose traffic is free. The owner collects
// kindContents messages in a pack and stores it. It then sends a kindPack message, for which the holder
// reads the pack and deletes it. journal/migration/standby-relay.md has the reasons for these values.
const (
	// PackPrefix begins the names of packs. None is read later than PackLifetime after it was stored.
	PackPrefix   = "standby/"
	PackLifetime = 10 * time.Minute

	// A pack ends at packLinkTime or maxPackBytes.
	packLinkTime = 100 * time.Millisecond
	maxPackBytes = 16 << 20
	// packsPerBudget is the number of packs whose requests cost as much as Options.CrossZoneBytesPerDay. Less than
	// that part of the budget, 264 KiB by default, is cheaper to send directly.
	packsPerBudget = 676_000
	// A filled replica defers its uploads for up to maxDeferral, until they are deferredPackFactor times the smallest pack.
	maxDeferral        = time.Minute
	deferredPackFactor = 32
	// After a failure of the store, pages travel directly for relayPause. The store detects its own
	// stalls: a timeout here would also end the transfers that wait for the link.
	relayPause = time.Minute

	// fillBurstFactor is the ratio of the direct fills to other zones that a new host may make to its memory.
	fillBurstFactor = 2
)

var packPriority = objectstore.FixedPriority(linksched.ClassStandby)

// packReference is the payload of a kindPack message. Key is never stored, so the data key reveals no guest memory.
type packReference struct {
	Name string   `cbor:"1,keyasint"`
	Key  [32]byte `cbor:"2,keyasint"`
}

// applyCipher encrypts or decrypts in place. The object store authenticates the result.
func (r packReference) applyCipher(data []byte) {
	block, _ := aes.NewCipher(r.Key[:]) // It fails only for an invalid size.
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(data, data)
}

// pack holds the messages that have not left the owner yet.
type pack struct {
	bytes.Buffer
	stream *blockStream
	// fillBytes is the part of the messages that no grant covers.
	fillBytes int
	// hasUnconfirmed reports that the holder may still have to read a pack.
	hasUnconfirmed bool
	resumeTime     time.Time
}

// Close lets a pack be the connection of a blockStream.
func (*pack) Close() error { return nil }

func (m *Manager) getObjectStore() *objectstore.Store {
	if m.config.GetObjectStore == nil {
		return nil
	}
	return m.config.GetObjectStore()
}

// newFillLimiter bounds the direct fills to other zones, however often holders are lost.
func newFillLimiter(config Config) *rate.Limiter {
	burstBytes := fillBurstFactor * config.Ledger.GetMemoryLoad().CapacityBytes
	return rate.NewLimiter(rate.Limit(float64(config.CrossZoneBytesPerDay)/(24*time.Hour).Seconds()), int(burstBytes))
}

func (u *uploader) canRelay() bool {
	return !u.isInZone && time.Now().After(u.pack.resumeTime) && u.manager.getObjectStore() != nil
}

// deferral holds the grants that an uploader has saved for a larger pack, since a store bills each request.
type deferral struct {
	savedBytes float64
	uploadTime time.Time
}

// adjustGrant saves the bytes of grant if isDeferred, and otherwise adds the saved ones. It defers no probe.
func (d *deferral) adjustGrant(grant refreshGrant, isDeferred bool) refreshGrant {
	if isDeferred {
		d.savedBytes, grant.wireBytes = d.savedBytes+grant.wireBytes, 0
	} else {
		grant.wireBytes += d.savedBytes
		*d = deferral{uploadTime: time.Now()}
	}
	return grant
}

func (u *uploader) shouldDeferUploads() bool {
	if !u.canRelay() || !u.hasBeenFilled() || time.Since(u.deferral.uploadTime) >= maxDeferral {
		return false
	}
	dueBytes := int64(u.deferral.savedBytes+u.peekGrant().wireBytes) + u.countColdUnsentBytes()
	return dueBytes < min(deferredPackFactor*u.manager.getMinPackBytes(), maxPackBytes)
}

// canFill reports whether the next block of a fill is free or within the budget.
func (u *uploader) canFill() bool {
	return u.isInZone || u.canRelay() || u.manager.fillLimiter.Tokens() >= blockBytes
}

// sendContents sends u.contents, or adds them to the pack.
func (u *uploader) sendContents(ctx context.Context, pages selection, isFill bool) error {
	if u.isInZone {
		return u.writeUpload(ctx, kindContents, pages, u.contents)
	}
	if u.pack.stream == nil {
		u.pack.stream = &blockStream{writer: bufio.NewWriterSize(&u.pack, messageHeaderBytes)}
	}
	payload := u.pack.stream.compressContents(u.contents)
	if u.wireBytes += estimateMessageBytes(payload); isFill {
		u.pack.fillBytes += len(payload)
	}
	if err := u.pack.stream.sendMessage(pages, payload); err != nil {
		return err
	}
	limitBytes := min(max(int64(float64(u.manager.getLinkRate())*packLinkTime.Seconds()), 4*u.manager.getMinPackBytes()), maxPackBytes)
	if u.canRelay() && int64(u.pack.Len()) < limitBytes {
		return nil
	}
	return u.flushPack(ctx)
}

func (m *Manager) getMinPackBytes() int64 { return m.config.CrossZoneBytesPerDay / packsPerBudget }

// flushPack sends the messages directly unless the store takes them.
func (u *uploader) flushPack(ctx context.Context) error {
	data, fillBytes := u.pack.Bytes(), u.pack.fillBytes
	u.pack.Reset()
	if u.pack.fillBytes = 0; len(data) == 0 {
		return nil
	}
	if err := u.openUploadStream(ctx); err != nil {
		return err
	}
	if int64(len(data)) >= u.manager.getMinPackBytes() && u.canRelay() {
		reference := packReference{Name: PackPrefix + rand.Text()}
		rand.Read(reference.Key[:])
		reference.applyCipher(data)
		if u.manager.getObjectStore().Put(ctx, reference.Name, data, packPriority) == nil {
			u.pack.hasUnconfirmed = true
			return errors.Join(u.writeUpload(ctx, kindPack, selection{}, wire.Encode(reference)), u.stream.writer.Flush())
		}
		u.pack.resumeTime = time.Now().Add(relayPause)
		reference.applyCipher(data)
	}
	u.manager.fillLimiter.ReserveN(time.Now(), fillBytes)
	u.manager.crossZoneBytes.Add(int64(estimateMessageBytes(data)))
	_, err := u.stream.writer.Write(data)
	return err
}

// resetPack follows the failure of the stream, which may be that of the holder's access to the store.
func (u *uploader) resetPack() {
	if u.pack.hasUnconfirmed {
		u.pack.resumeTime = time.Now().Add(relayPause)
	}
	u.pack = pack{resumeTime: u.pack.resumeTime}
}

// storePack serves a kindPack message. Package backup deletes the packs that it leaves.
func (s *uploadServer) storePack(payload []byte) error {
	reference, err := wire.Decode[packReference](payload)
	store := s.getObjectStore()
	if err != nil || store == nil || !strings.HasPrefix(reference.Name, PackPrefix) {
		return errors.Join(fmt.Errorf("object %.80q is no pack, or this host knows no object store", reference.Name), err)
	}
	ctx, cancel := context.WithTimeout(s.ctx, PackLifetime)
	defer cancel()
	data, err := store.Get(ctx, reference.Name, packPriority)
	if err != nil {
		return err
	}
	_ = store.Delete(ctx, reference.Name)
	reference.applyCipher(data)
	messages, buffer := &blockStream{connection: &pack{Buffer: *bytes.NewBuffer(data)}, pageCount: s.stream.pageCount}, acquireBlockBuffer()
	defer buffer.Release()
	for {
		pages, contents, err := messages.readContents()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = s.storePages(s.held, pages, contents, blockImage{buffer: buffer.Bytes})
		}
		if err != nil {
			return err
		}
	}
}
