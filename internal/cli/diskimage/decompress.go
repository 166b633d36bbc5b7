package diskimage

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

func openGzip(input io.Reader) (io.ReadCloser, error) { return gzip.NewReader(input) }

func openBzip2(input io.Reader) (io.ReadCloser, error) {
	return io.NopCloser(bzip2.NewReader(input)), nil
}

func openXZ(input io.Reader) (io.ReadCloser, error) {
	reader, err := xz.NewReader(input)
	return io.NopCloser(reader), err
}

// convertXZ checks the stream footer itself, because the library takes a file that ends between two
// blocks for a complete one. The footer is a CRC32, the 6 bytes that it covers and "YZ"; zeros may follow.
func convertXZ(ctx context.Context, input *Image, output *os.File, diskBytes int64) error {
	const footerBytes = 12
	tail, err := readAvailableBytes(input.file, max(input.SizeBytes-maxChunkBytes, 0), int(min(input.SizeBytes, maxChunkBytes)))
	if err != nil {
		return err
	}
	tail = bytes.TrimRight(tail, "\x00")
	footer := tail[max(len(tail)-footerBytes, 0):]
	if len(footer) < footerBytes || string(footer[10:]) != "YZ" || binary.LittleEndian.Uint32(footer) != crc32.ChecksumIEEE(footer[4:10]) {
		return errors.New("it is truncated: the stream footer is missing")
	}
	return newDecompressor(openXZ)(ctx, input, output, diskBytes)
}

func openZstd(input io.Reader) (io.ReadCloser, error) {
	const maxWindowBytes = 1 << 31 // zstd --long=31
	decoder, err := zstd.NewReader(input, zstd.WithDecoderMaxWindow(maxWindowBytes))
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

func newDecompressor(openReader func(io.Reader) (io.ReadCloser, error)) converter {
	return func(ctx context.Context, input *Image, output *os.File, diskBytes int64) error {
		reader, err := openReader(bufio.NewReaderSize(io.NewSectionReader(input.file, 0, input.SizeBytes), maxChunkBytes))
		if err != nil {
			return err
		}
		defer reader.Close()
		// The margin is for the metadata of a qcow2 image inside.
		maxBytes := diskBytes + diskBytes/8 + 16<<20
		writer, buffer := &SparseWriter{File: output}, make([]byte, maxChunkBytes)
		for writer.SizeBytes <= maxBytes {
			length, err := io.CopyBuffer(writer, io.LimitReader(reader, maxChunkBytes), buffer)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if length < maxChunkBytes {
				return writer.ExtendFile()
			}
		}
		return fmt.Errorf("it is larger than the %d bytes of the disk", diskBytes)
	}
}
