package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// FileName is the name of the history in a drill's output directory.
const FileName = "history.jsonl.zst"

// MaxLineBytes limits the size of one encoded record.
const MaxLineBytes = 64 << 20

// batchBytes is the amount of input that is decoded in parallel.
const batchBytes = 4 << 20

const (
	headerType  = "header"
	trailerType = "trailer"
)

type trailer struct {
	RecordCount int64 `json:"record_count"`
}

type envelope[Data any] struct {
	Type string `json:"type"`
	Data Data   `json:"data"`
}

// EncodeLine returns the line of a record, without the newline.
func EncodeLine(record Record) ([]byte, error) {
	return json.Marshal(envelope[Record]{record.getType(), record})
}

// Writer writes a history file. It is safe for concurrent use. The first error stops all writing
// and is returned by Close.
type Writer struct {
	mu          sync.Mutex
	file        *os.File // nil after Close
	encoder     *zstd.Encoder
	recordCount int64
	err         error
}

// NewWriter creates or truncates the file at path and writes the header.
func NewWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	encoder, err := newEncoder(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create history: %w", err), file.Close())
	}
	machine, _ := os.Hostname() // The name is informational.
	now := time.Now()
	w := &Writer{file: file, encoder: encoder}
	w.writeLineLocked(json.Marshal(envelope[Header]{headerType, Header{FormatVersion, machine, ConvertTime(now), now}}))
	// With its header on disk, the file is readable whenever the writer ends.
	w.err = errors.Join(w.err, encoder.Flush())
	return w, nil
}

// Append writes one record.
func (w *Writer) Append(record Record) { w.appendLine(EncodeLine(record)) }

// AppendLine writes a record that EncodeLine encoded, possibly in another process.
func (w *Writer) AppendLine(line []byte) { w.appendLine(line, nil) }

func (w *Writer) appendLine(line []byte, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recordCount++
	w.writeLineLocked(line, err)
}

func (w *Writer) writeLineLocked(line []byte, err error) {
	if w.err != nil || w.file == nil {
		return
	}
	if w.err = err; w.err == nil {
		_, w.err = w.encoder.Write(line)
	}
	if w.err == nil {
		_, w.err = w.encoder.Write([]byte{'\n'})
	}
}

// Close writes the trailer and closes the file. It is idempotent; later records are discarded.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file != nil {
		w.writeLineLocked(json.Marshal(envelope[trailer]{trailerType, trailer{w.recordCount}}))
		w.err = errors.Join(w.err, w.encoder.Close(), w.file.Close())
		w.file = nil
	}
	if w.err != nil {
		return fmt.Errorf("write history: %w", w.err)
	}
	return nil
}

// ReadFile reads the history file at path, or the file FileName if path is a directory.
func ReadFile(path string) (*History, error) {
	h := &History{}
	if err := h.readFile(resolvePath(path), h.addRecord); err != nil {
		return nil, err
	}
	return h, nil
}

// ReadIntactPart is ReadFile for the records before the first damage, such as a writer that was killed leaves.
// The result is then not Complete. It is an error if not even the header is intact.
func ReadIntactPart(path string) (*History, error) {
	h := &History{}
	if err := h.readFile(resolvePath(path), h.addRecord); err != nil {
		if h.Header.Version != FormatVersion {
			return nil, err
		}
		h.Complete = false
	}
	return h, nil
}

func resolvePath(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return path + string(os.PathSeparator) + FileName
	}
	return path
}

func (h *History) addRecord(record Record) error {
	h.Add(record)
	return nil
}

// readFile calls scanLines for the file at path.
func (h *History) readFile(path string, handleRecord func(Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("read history: %w", err)
	}
	defer file.Close()
	decoder, err := zstd.NewReader(file, zstd.WithDecoderMaxWindow(64<<20))
	if err == nil {
		defer decoder.Close()
		err = h.scanLines(decoder, handleRecord)
	}
	if err != nil {
		return fmt.Errorf("read history %s: %w", path, err)
	}
	return nil
}

// scanLines reads uncompressed lines, sets Header and Complete, and passes the records to
// handleRecord. Input that ends between two lines without a trailer is not Complete.
func (h *History) scanLines(reader io.Reader, handleRecord func(Record) error) error {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, 1<<16), MaxLineBytes)
	var lineCount int64
	for lines := scanBatch(scanner); len(lines) > 0; lines = scanBatch(scanner) {
		for _, line := range decodeBatch(lines) {
			lineCount++
			if err := h.applyLine(line, lineCount, handleRecord); err != nil {
				return fmt.Errorf("line %d: %w", lineCount, errors.Join(scanner.Err(), err))
			}
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("after line %d: %w", lineCount, err)
	}
	if lineCount == 0 {
		return errors.New("the file is empty")
	}
	return nil
}

// scanBatch returns copies of the next lines, up to about batchBytes.
func scanBatch(scanner *bufio.Scanner) (lines [][]byte) {
	for byteCount := 0; byteCount < batchBytes && scanner.Err() == nil && scanner.Scan(); {
		lines = append(lines, bytes.Clone(scanner.Bytes()))
		byteCount += len(scanner.Bytes()) + 1
	}
	return lines
}

type decodedLine struct {
	envelope[json.RawMessage]
	// record is nil unless the type is that of a Record.
	record Record
	err    error
}

// decodeBatch uses all processors, because JSON decoding dominates the check of a large drill.
func decodeBatch(lines [][]byte) []decodedLine {
	decoded := make([]decodedLine, len(lines))
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(lines); index += workerCount {
				line := &decoded[index]
				line.err = json.Unmarshal(lines[index], &line.envelope)
				if decode, known := decoders[line.Type]; known && line.err == nil {
					if line.record, line.err = decode(line.Data); line.err != nil {
						line.err = fmt.Errorf("record of type %q: %w", line.Type, line.err)
					}
				}
			}
		})
	}
	workers.Wait()
	return decoded
}

func (h *History) applyLine(entry decodedLine, lineNumber int64, handleRecord func(Record) error) error {
	if entry.err != nil {
		return entry.err
	}
	switch {
	case h.Complete:
		return fmt.Errorf("record of type %q follows the trailer", entry.Type)
	case lineNumber == 1:
		if entry.Type != headerType {
			return fmt.Errorf("record type is %q, expected %q", entry.Type, headerType)
		}
		if err := json.Unmarshal(entry.Data, &h.Header); err != nil {
			return err
		}
		if h.Header.Version != FormatVersion {
			return fmt.Errorf("format version is %d, expected %d", h.Header.Version, FormatVersion)
		}
		return nil
	case entry.Type == trailerType:
		var last trailer
		if err := json.Unmarshal(entry.Data, &last); err != nil {
			return err
		}
		if last.RecordCount != lineNumber-2 {
			return fmt.Errorf("the trailer counts %d records, but the file has %d", last.RecordCount, lineNumber-2)
		}
		h.Complete = true
		return nil
	}
	if entry.record == nil {
		return fmt.Errorf("unknown record type %q", entry.Type)
	}
	return handleRecord(entry.record)
}
