package diskimage

import (
	"bufio"
	"cmp"
	"compress/bzip2"
	"context"
	"fmt"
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
