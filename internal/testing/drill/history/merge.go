package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"reflect"
	"time"

	"github.com/klauspost/compress/zstd"
)

// ClockSample pairs a reading of another machine's clock with the arrival of that reading here.
type ClockSample struct {
	Remote Time `json:"remote"`
	Local  Time `json:"local"`
	// RoundTrip bounds how much later Local is than the true time of Remote.
	RoundTrip time.Duration `json:"round_trip"`
}

// Clock relates the clock of another machine to that of the history, from samples before and after
// that machine's records.
//
// The conversion is monotonic, so it keeps the order of the machine's records, and with it the
// verdict of every check among the clients of one VM. At a constant rate difference it errs only
// towards later times, so no observation appears to precede the fault that caused it.
type Clock struct {
	MachineIndex int         `json:"machine_index"`
	First        ClockSample `json:"first"`
	Last         ClockSample `json:"last"`
}

// ConvertTime converts a reading of the other machine's clock. Zero stays zero.
func (c Clock) ConvertTime(remote Time) Time {
	if remote == 0 {
		return 0
	}
	offset := c.First.Local - c.First.Remote
	if span := c.Last.Remote - c.First.Remote; span > 0 {
		drift := c.Last.Local - c.Last.Remote - offset
		offset += Time(float64(drift) * (float64(remote-c.First.Remote) / float64(span)))
	}
	return remote + offset
}

// convertValue converts every Time in an addressable value.
func (c Clock) convertValue(value reflect.Value) error {
	switch typed := value.Addr().Interface().(type) {
	case *Time:
		*typed = c.ConvertTime(*typed)
		return nil
	case *RequestBatch:
		requests, err := typed.AppendRequests(nil)
		for index := range requests {
			request := &requests[index]
			request.Scheduled, request.Sent, request.Ended = c.ConvertTime(request.Scheduled), c.ConvertTime(request.Sent), c.ConvertTime(request.Ended)
		}
		*typed = NewRequestBatch(typed.VM, requests)
		return err
	}
	var err error
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			err = errors.Join(err, c.convertValue(value.Field(index)))
		}
	case reflect.Slice:
		for index := range value.Len() {
			err = errors.Join(err, c.convertValue(value.Index(index)))
		}
	}
	return err
}

// WriteSegment converts the records of the complete history file at path by clock, and writes them
// to output as input for Writer.AppendSegment. It returns their number.
func WriteSegment(output io.Writer, path string, clock Clock) (recordCount int64, err error) {
	encoder, err := newEncoder(output)
	if err != nil {
		return 0, err
	}
	buffer := bufio.NewWriter(encoder)
	var h History
	err = h.readFile(path, func(record Record) error {
		converted := reflect.New(reflect.TypeOf(record)).Elem()
		converted.Set(reflect.ValueOf(record))
		if err := clock.convertValue(converted); err != nil {
			return err
		}
		line, err := EncodeLine(converted.Interface().(Record))
		if err == nil {
			recordCount++
			_, err = buffer.Write(append(line, '\n'))
		}
		return err
	})
	if err == nil && !h.Complete {
		err = fmt.Errorf("history %s has no trailer", path)
	}
	return recordCount, errors.Join(err, buffer.Flush(), encoder.Close())
}

func newEncoder(output io.Writer) (*zstd.Encoder, error) {
	return zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
}

// AppendSegment appends the output of WriteSegment without decoding it: zstd frames concatenate. A
// wrong recordCount makes the file fail the check of its trailer.
func (w *Writer) AppendSegment(segment io.Reader, recordCount int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil || w.file == nil {
		return
	}
	w.recordCount += recordCount
	if w.err = w.encoder.Close(); w.err == nil {
		_, w.err = io.Copy(w.file, segment)
	}
	w.encoder.Reset(w.file)
}
