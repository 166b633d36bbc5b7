package process

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"time"

	"evac/internal/base/poller"
	"evac/internal/vm/driver"
	"evac/internal/vm/guest/protocol"
)

// receiver handles the guest's frames on the shared poller.
type receiver struct {
	*instance
	decoder protocol.Decoder
	packets [][]byte
}

// runReceiver terminates the instance when the guest's frames end or are invalid.
func (i *instance) runReceiver() {
	i.cancel(i.sender.socket.Serve(i.ctx, (&receiver{instance: i}).readFrames))
}

func (r *receiver) readFrames(descriptor uintptr) (work func() error) {
	count, err := poller.Receive(descriptor, r.decoder.GetBuffer())
	if errors.Is(err, syscall.EAGAIN) {
		return nil
	} else if count == 0 {
		return func() error {
			r.child.SendSignal(syscall.SIGKILL)
			return r.child.WaitForExit(processName)
		}
	}
	r.decoder.CommitBytes(count)
	r.readTime.Store(int64(time.Since(processStartTime)))
	finish, err := r.handleFrames()
	if finish == nil && err == nil {
		return nil
	}
	return r.newContinuation(finish, err)
}

// newContinuation returns the work that follows a result of handleFrames.
func (r *receiver) newContinuation(finish func(), err error) func() error {
	return func() error {
		for ; finish != nil; finish, err = r.handleFrames() {
			finish()
		}
		if err != nil {
			return fmt.Errorf("guest violated the protocol: %w", err)
		}
		return nil
	}
}

// handleFrames passes runs of packets to SendPackets. It stops early if that returns finish.
func (r *receiver) handleFrames() (finish func(), err error) {
	for {
		previous := r.decoder
		kind, payload, err := r.decoder.DecodeFrame()
		if kind == protocol.KindPacket && len(payload) > 0 && len(payload) <= driver.MTU {
			r.packets = append(r.packets, payload)
			continue
		}
		if len(r.packets) > 0 {
			if finish, r.packets = r.config.SendPackets(r.packets), r.packets[:0]; finish != nil {
				r.decoder = previous
				return finish, nil
			}
		}
		switch kind {
		case 0:
			return nil, err
		case protocol.KindPing:
			r.pingAnswered.Notify()
		case protocol.KindPaused:
			err = r.handlePaused(payload)
		case protocol.KindDiskRead, protocol.KindDiskWrite:
			err = r.handleDiskRequest(kind, payload)
		default:
			err = fmt.Errorf("frame of kind %d with %d bytes is invalid", kind, len(payload))
		}
		if err != nil {
			return nil, err
		}
	}
}

func (i *instance) handlePaused(payload []byte) error {
	deviceState, err := protocol.ParseDeviceState(payload)
	if err != nil {
		return err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.pauseReplies) == 0 {
		return errors.New("pause acknowledgment without a request")
	}
	i.pauseReplies[0] <- deviceState // The channel has a buffer of one.
	i.pauseReplies = i.pauseReplies[1:]
	return nil
}

func (i *instance) handleDiskRequest(kind protocol.Kind, payload []byte) error {
	request, data, err := protocol.ParseDiskRequest(payload, uint64(max(i.config.DiskBytes, 0)/driver.BlockSize))
	if err != nil {
		return err
	}
	expectedSize := 0
	if kind == protocol.KindDiskWrite {
		expectedSize = int(request.BlockCount) * driver.BlockSize
	}
	if len(data) != expectedSize {
		return fmt.Errorf("disk request of kind %d has %d bytes of data, expected %d", kind, len(data), expectedSize)
	}
	if i.busySlot[request.Slot].Swap(true) {
		return fmt.Errorf("disk request in slot %d, which is in use", request.Slot)
	}
	data = bytes.Clone(data)
	i.workers.Go(func() { i.executeDiskRequest(request, data) })
	return nil
}

// executeDiskRequest writes data, or reads if data is empty.
func (i *instance) executeDiskRequest(request protocol.DiskRequest, data []byte) {
	var result []byte
	var err error
	if offset := int64(request.FirstBlock) * driver.BlockSize; len(data) > 0 {
		err = i.config.Disk.WriteAt(i.ctx, data, offset)
	} else {
		result = make([]byte, int(request.BlockCount)*driver.BlockSize)
		err = i.config.Disk.ReadAt(i.ctx, result, offset)
	}
	if i.ctx.Err() != nil {
		return
	}
	kind := protocol.KindDiskDone
	if err != nil {
		kind, result = protocol.KindDiskFailed, nil
	}
	i.busySlot[request.Slot].Store(false)
	if !i.sender.sendDiskResult(kind, request.Slot, result) {
		i.cancel(errors.New("guest violated the protocol: it issues disk requests without reading their results"))
	}
}
