package record

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

var testSecret = bytes.Repeat([]byte{7}, secretSize)

func newTestReader(source io.Reader) *Reader {
	return &Reader{source: source, keys: newKeySchedule(testSecret)}
}

func makeRandomBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data) // It never fails.
	return data
}

// sealRecords returns one record per plaintext. The first key has already covered usedBytes.
func sealRecords(usedBytes int, plaintexts ...[]byte) (records [][]byte) {
	keys := newKeySchedule(testSecret)
	keys.byteCount = usedBytes
	for _, plaintext := range plaintexts {
		records = append(records, keys.appendRecord(make([]byte, 0, len(plaintext)+OverheadBytes), plaintext))
	}
	return records
}

// requireOutput reads until the first error, which must be final and one of expectedErrors.
func requireOutput(t *testing.T, reader io.Reader, bufferLength int, expected []byte, expectedErrors ...error) {
	t.Helper()
	var actual bytes.Buffer
	buffer := make([]byte, bufferLength)
	_, err := io.CopyBuffer(struct{ io.Writer }{&actual}, reader, buffer)
	if !bytes.Equal(actual.Bytes(), expected) || !slices.ContainsFunc(expectedErrors, func(target error) bool { return errors.Is(err, target) }) {
		t.Fatalf("read %d bytes with error %v, expected %d original bytes with one of %v", actual.Len(), err, len(expected), expectedErrors)
	}
	if length, nextErr := reader.Read(buffer); length != 0 || !errors.Is(nextErr, err) {
		t.Fatalf("read %d bytes with error %v after error %v", length, nextErr, err)
	}
}

func drawLength(random *rand.Rand) int {
	if boundaries := []int{lookaheadBytes - OverheadBytes, MaxMergedBytes, MaxPlaintextBytes}; random.IntN(3) == 0 {
		return boundaries[random.IntN(len(boundaries))] + random.IntN(3) - 1
	}
	return 1 + random.IntN(1<<random.IntN(21))
}

// fragmentingReader shortens reads at random.
type fragmentingReader struct {
	source io.Reader
	random *rand.Rand
}

func (r fragmentingReader) Read(buffer []byte) (int, error) {
	return r.source.Read(buffer[:min(len(buffer), drawLength(r.random))])
}

func TestDataSurvivesAnyFragmentationAndAChangeOfKey(t *testing.T) {
	data := makeRandomBytes(2 << 20)
	for seed := range uint64(50) {
		t.Log("seed", seed)
		var sealed bytes.Buffer
		random, writer := rand.New(rand.NewPCG(seed, 0)), &Writer{destination: &sealed, keys: newKeySchedule(testSecret)}
		reader := newTestReader(fragmentingReader{&sealed, random})
		writer.keys.byteCount = rekeyBytes - 1 - random.IntN(len(data))
		reader.keys.byteCount = writer.keys.byteCount
		for remaining := data; len(remaining) > 0; {
			length := min(len(remaining), drawLength(random))
			writer.AppendBytes(remaining[:length])
			if remaining = remaining[length:]; len(remaining) == 0 || random.IntN(4) == 0 {
				if err := writer.Flush(); err != nil {
					t.Fatal(err)
				}
			}
		}
		requireOutput(t, fragmentingReader{reader, random}, 1<<20, data, ErrTruncated)
		if writer.batch != nil || reader.large != nil || writer.keys.byteCount > 2*len(data) {
			t.Fatalf("a buffer is still held, or the key has covered %d bytes", writer.keys.byteCount)
		}
	}
}

// The expected records were computed from the package comment with Python's cryptography package.
func TestRecordsMatchKnownAnswers(t *testing.T) {
	plaintext := []byte("evac")
	records := sealRecords(rekeyBytes-2*(len(plaintext)+OverheadBytes), plaintext, plaintext, plaintext)
	for index, expected := range []string{
		"00000004bdef8b806599305da631c18aa6b40b62aaa07c55",
		"00000004fb926d445575f4df074bce7192312afa207a9662",
		"00000004f54997d7caee7c440225d99104606561f1c6f46c",
	} {
		if actual := hex.EncodeToString(records[index]); actual != expected {
			t.Errorf("record %d is %s, expected %s", index, actual, expected)
		}
	}
}

func TestModifiedOrTruncatedRecordYieldsNoPlaintext(t *testing.T) {
	plaintexts := [][]byte{makeRandomBytes(30), makeRandomBytes(lookaheadBytes), makeRandomBytes(1)}
	records := sealRecords(0, plaintexts...)
	sealed, offset := slices.Concat(records...), 0
	for index, record := range records {
		expected := slices.Concat(plaintexts[:index]...)
		for range record {
			for _, bufferLength := range []int{29, lookaheadBytes} {
				requireOutput(t, newTestReader(bytes.NewReader(sealed[:offset])), bufferLength, expected, ErrTruncated)
				modified := bytes.Clone(sealed)
				modified[offset] ^= 1 << (offset % 8)
				requireOutput(t, newTestReader(bytes.NewReader(modified)), bufferLength, expected, ErrInvalid, ErrTruncated)
			}
			offset++
		}
	}
}

func TestRecordIsValidOnlyAtItsPosition(t *testing.T) {
	plaintext := []byte("same")
	// The third record has the counter of the first, under the next key.
	usedBytes := rekeyBytes - 2*(len(plaintext)+OverheadBytes)
	records := sealRecords(usedBytes, plaintext, plaintext, plaintext, plaintext)
	for position := range records {
		for index, misplaced := range records {
			if index != position {
				reader := newTestReader(bytes.NewReader(append(slices.Concat(records[:position]...), misplaced...)))
				reader.keys.byteCount = usedBytes
				requireOutput(t, reader, 100, bytes.Repeat(plaintext, position), ErrInvalid)
			}
		}
	}
}

func TestInvalidLengthFailsWithoutFurtherInput(t *testing.T) {
	for _, header := range [][]byte{{0, 0, 0, 0}, {0, 4, 0, 1}, {0xff, 0xff, 0xff, 0xff}} {
		requireOutput(t, newTestReader(bytes.NewReader(header)), 100, nil, ErrInvalid)
	}
}

func TestWriterSendsNothingAfterAnError(t *testing.T) {
	_, closed := io.Pipe()
	closed.Close()
	var later bytes.Buffer
	writer := &Writer{keys: newKeySchedule(testSecret)}
	for _, writer.destination = range []io.Writer{closed, &later} {
		writer.AppendBytes(make([]byte, 3*MaxPlaintextBytes+1))
		if err := writer.Flush(); !errors.Is(err, io.ErrClosedPipe) || later.Len() > 0 {
			t.Fatalf("Flush returned %v, and %d bytes followed the error", err, later.Len())
		}
	}
}

func FuzzReaderReturnsOnlyTheUnmodifiedRecords(f *testing.F) {
	plaintexts := [][]byte{makeRandomBytes(3), makeRandomBytes(2 * lookaheadBytes), makeRandomBytes(100), makeRandomBytes(lookaheadBytes - OverheadBytes)}
	records := sealRecords(0, plaintexts...)
	f.Add(uint16(0), uint16(0), []byte{}, uint16(0))
	f.Add(uint16(len(records[0])), uint16(4), records[0], uint16(20000))
	f.Fuzz(func(t *testing.T, offset, removedLength uint16, inserted []byte, bufferLength uint16) {
		sealed := slices.Concat(records...)
		sealed = slices.Replace(sealed, min(int(offset), len(sealed)), min(int(offset)+int(removedLength), len(sealed)), inserted...)
		intactCount := 0
		for intactCount < len(records) && bytes.HasPrefix(sealed, slices.Concat(records[:intactCount+1]...)) {
			intactCount++
		}
		requireOutput(t, newTestReader(bytes.NewReader(sealed)), 1+int(bufferLength), slices.Concat(plaintexts[:intactCount]...), ErrInvalid, ErrTruncated)
	})
}
