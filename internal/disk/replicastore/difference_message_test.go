package replicastore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

func TestSlotImageInTheResponseBufferEqualsACopiedOne(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Each block is zero, missing from the response or rejected with a probability of 1/period.
		period := 3 + random.IntN(1<<random.IntN(10))
		var blocks, offered []Block
		for index := range int64(ExtentBlockCount) {
			blocks = append(blocks, makeBlock(index, makeStamp(1)))
			if random.IntN(period) == 0 {
				offered = append(offered, Block{Index: index, Stamp: makeStamp(2)})
			} else if random.IntN(period) != 0 {
				offered = append(offered, makeBlock(index, makeStamp(3)))
			}
		}
		inventory, message := &Inventory{}, EncodeMessage(Status{}, offered)
		received, err := inventory.ReserveResponse(len(message))
		requireNoError(t, err)
		_, offered, err = DecodeMessage[Status](append(received[:0], message...))
		requireNoError(t, err)
		for _, block := range offered {
			if random.IntN(period) != 0 {
				blocks[block.Index] = block
			}
		}
		expected := newSlotImage(acquireSlotBuffer(), blocks)
		if actual := newSlotImage(inventory.takeSlotBuffer(), blocks); !bytes.Equal(actual.buffer[:actual.length], expected.buffer[:expected.length]) {
			t.Fatalf("seed %d: the images differ", seed)
		}
	}
}

func TestResponseLargerThanASlotIsRejected(t *testing.T) {
	if _, err := new(Inventory).ReserveResponse(slotBytes + 1); !errors.Is(err, ErrInvalidArgument) {
		t.Errorf("error is %v, expected %v", err, ErrInvalidArgument)
	}
}
