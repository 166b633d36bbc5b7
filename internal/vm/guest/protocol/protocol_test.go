package protocol

import (
	"bytes"
	"testing"
)

// FuzzDecoder checks that the decoded frames encode to a prefix of the input.
func FuzzDecoder(f *testing.F) {
	f.Add(AppendFrame(nil, KindDiskRead, DiskRequest{Slot: 1, BlockCount: 2, FirstBlock: 3}.AppendTo(nil)), uint8(3))
	f.Add(AppendFrame(nil, KindPaused, DeviceState{BootID: 1}.AppendTo(nil)), uint8(0))
	f.Add(AppendFrame(nil, KindPacket, make([]byte, 2*initialBufferSize)), uint8(255))
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8) {
		const diskBlockCount = 100
		var decoder Decoder
		var encoded []byte
		for rest := input; ; {
			kind, payload, err := decoder.DecodeFrame()
			if err != nil || kind == 0 && len(rest) == 0 {
				break
			}
			if kind == 0 {
				count := copy(decoder.GetBuffer(), rest[:min(len(rest), int(readSize)+1)])
				decoder.CommitBytes(count)
				rest = rest[count:]
				continue
			}
			encoded = AppendFrame(encoded, kind, payload)
			if state, err := ParseDeviceState(payload); err == nil && !bytes.Equal(state.AppendTo(nil), payload) {
				t.Fatalf("device state %x parsed as %+v", payload, state)
			}
			request, _, err := ParseDiskRequest(payload, diskBlockCount)
			if err == nil && max(request.FirstBlock, request.FirstBlock+uint64(request.BlockCount)) > diskBlockCount {
				t.Fatalf("request %+v is beyond the disk", request)
			}
		}
		if !bytes.HasPrefix(input, encoded) {
			t.Fatalf("frames %x are not a prefix of the input", encoded)
		}
	})
}
