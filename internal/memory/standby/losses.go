package standby

import (
	"context"

	"evac/internal/memory"
	"evac/internal/network/linksched"
)

// An eviction discards the pages that were not written back. A renewal then makes the owner open a
// lossStream, on which the holder sends one message per block with such pages, and finally an empty mask,
// which the owner echoes.
const lossStream = "standby.losses"

// addLostLocked takes ownership of pages.
func (s *pageStore) addLostLocked(pages *memory.Bitmap) {
	if s.lost != nil {
		s.lost.AddAll(pages)
	} else if pages.GetCount() > 0 {
		s.lost = pages
	}
}

func (s *pageStore) hasLostPages() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lost != nil
}

func (m *Manager) serveLosses(stream *blockStream, header streamHeader) error {
	held, err := m.getHeldCopy(header.Location.ID)
	if err != nil {
		return err
	}
	held.mu.Lock()
	lost := held.lost
	held.lost = nil
	held.mu.Unlock()
	if lost == nil {
		lost = memory.NewBitmap(held.PageCount)
	}
	if err = sendLosses(stream, lost); err != nil {
		held.mu.Lock()
		defer held.mu.Unlock()
		held.addLostLocked(lost)
	}
	return err
}

func sendLosses(stream *blockStream, lost *memory.Bitmap) error {
	for block := range lost.GetWordCount() {
		if mask := lost.GetWord(block); mask != 0 {
			if err := stream.writeMessage(selection{block: block, mask: mask}, nil); err != nil {
				return err
			}
		}
	}
	if err := stream.sendMessage(selection{}, nil); err != nil {
		return err
	}
	_, _, err := stream.readMessage()
	return err
}

// fetchLosses makes the uploader send the lost pages again, and keeps them out of the projection until then.
func (c *Copy) fetchLosses(r *replica) error {
	ctx, cancel := context.WithTimeout(c.ctx, renewInterval/2)
	defer cancel()
	stream, err := c.manager.openStream(ctx, r.location.Holder, lossStream, linksched.ClassStandby, streamHeader{Location: r.location}, c.guest.Region.GetPageCount())
	if err != nil {
		return err
	}
	defer stream.close()
	for {
		lost, _, err := stream.readMessage()
		if err != nil {
			return err
		}
		if lost.mask == 0 {
			if err = stream.sendMessage(lost, nil); err == nil {
				_, _, _ = stream.readMessage() // The holder closes the stream when it has the echo.
			}
			return err
		}
		r.markUnsent(lost)
	}
}
