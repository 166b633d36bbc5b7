package process

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"evac/internal/vm/driver"
	"evac/internal/vm/guest/protocol"
)

// runReceiver handles the guest's frames and terminates the instance when they end or are invalid.
func (i *instance) runReceiver() {
	var decoder protocol.Decoder
	var packets [][]byte
	for {
		count, err := i.socket.Read(decoder.GetBuffer())
		if err != nil {
			if i.ctx.Err() == nil {
				i.child.SendSignal(syscall.SIGKILL)
				i.cancel(i.child.WaitForExit(processName))
			}
			return
		}
		decoder.CommitBytes(count)
		if packets, err = i.handleFrames(&decoder, packets); err != nil {
			i.cancel(fmt.Errorf("guest violated the protocol: %w", err))
			return
		}
	}
}

// handleFrames passes runs of packets to SendPackets. It reuses and returns the empty slice packets.
func (i *instance) handleFrames(decoder *protocol.Decoder, packets [][]byte) ([][]byte, error) {
	for {
		kind, payload, err := decoder.DecodeFrame()
		if kind == protocol.KindPacket && len(payload) > 0 && len(payload) <= driver.MTU {
			packets = append(packets, payload)
			continue
		}
		if len(packets) > 0 {
			i.config.SendPackets(packets)
			packets = packets[:0]
		}
		switch kind {
		case 0:
			return packets, err
		case protocol.KindPing:
			i.pingAnswered.Notify()
		case protocol.KindPaused:
			err = i.handlePaused(payload)
		case protocol.KindDiskRead, protocol.KindDiskWrite:
			err = i.handleDiskRequest(kind, payload)
		default:
			err = fmt.Errorf("frame of kind %d with %d bytes is invalid", kind, len(payload))
		}
		if err != nil {
			return packets, err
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
