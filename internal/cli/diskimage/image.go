// Package diskimage reads the disk images that users import, and writes sparse raw ones.
//
// An image in any other format is converted to a sparse raw file before it is returned. A corrupt,
// truncated or oversized image is therefore refused before a byte of a disk is overwritten.
package diskimage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/removal"
)

const (
	// maxConversionCount admits a compressed qcow2 image.
	maxConversionCount = 2
	// defaultTemporaryDirectory is on a disk, while /tmp is often in memory.
	defaultTemporaryDirectory = "/var/tmp"
)

// Source is a regular file or a block device.
type Source struct {
	Path string
	// IsRaw disables the detection of the format.
	IsRaw bool
}

// Image is an open file. That of Open is raw.
type Image struct {
	file      *os.File
	SizeBytes int64
}

// Open returns the raw content of source, which must fit a disk of diskBytes.
func Open(ctx context.Context, source Source, diskBytes int64) (*Image, error) {
	// Opening a FIFO would block.
	if info, err := os.Stat(source.Path); err == nil && !info.Mode().IsRegular() && info.Mode().Type() != fs.ModeDevice {
		return nil, fmt.Errorf("image %s is not a regular file or a block device", source.Path)
	}
	file, err := os.Open(source.Path)
	if err != nil {
		return nil, err
	}
	image := &Image{file: file}
	if image.SizeBytes, err = file.Seek(0, io.SeekEnd); err == nil && !source.IsRaw {
		err = image.convertToRaw(ctx, strings.ToLower(source.Path), diskBytes)
	}
	if err = cmp.Or(err, validateSize(image.SizeBytes, diskBytes)); err != nil {
		image.Close()
		return nil, fmt.Errorf("image %s: %w", source.Path, err)
	}
	return image, nil
}

// Close also frees the space of a converted image.
func (i *Image) Close() error { return i.file.Close() }

func validateSize(sizeBytes, diskBytes int64) error {
	if sizeBytes <= 0 || sizeBytes > diskBytes {
		return fmt.Errorf("it has %d bytes, expected 1 to the %d bytes of the disk", sizeBytes, diskBytes)
	}
	return nil
}

// encodedExtensions are those of the supported formats other than raw.
var encodedExtensions = []string{".qcow2", ".gz", ".zst", ".xz", ".bz2"}

func (i *Image) convertToRaw(ctx context.Context, name string, diskBytes int64) error {
	for conversionCount := 0; ; conversionCount++ {
		format, err := detectFormat(i.file, i.SizeBytes)
		switch {
		case err == nil && format == nil && slices.Contains(encodedExtensions, strings.ToLower(filepath.Ext(name))):
			return fmt.Errorf("it is named %s but lacks the signature of that format, as after a failed download; add --raw to import its bytes as they are", filepath.Ext(name))
		case err != nil || format == nil:
			return err
		case filepath.Ext(name) == ".raw":
			// A guest can write any header to its disk, and a restore of its export must not decode that.
			return fmt.Errorf("it is named as a raw image but has the signature of %s; add --raw to import its bytes as they are, or rename it", format.name)
		case format.convert == nil || conversionCount == maxConversionCount:
			return fmt.Errorf("it has the unsupported format %s; %s, or add --raw to import its bytes as they are", format.name, cmp.Or(format.advice, unpackAdvice))
		}
		if err := i.replaceFile(ctx, format, diskBytes); err != nil {
			return fmt.Errorf("convert from %s: %w", format.name, err)
		}
		if format.isRawAfterConversion {
			return nil
		}
		name = strings.TrimSuffix(name, filepath.Ext(name))
	}
}

// replaceFile converts the image into a file without a name, which no crash can leave behind.
func (i *Image) replaceFile(ctx context.Context, format *format, diskBytes int64) error {
	output, err := os.CreateTemp(cmp.Or(os.Getenv("TMPDIR"), defaultTemporaryDirectory), "evac-image-*.tmp")
	if err != nil {
		return fmt.Errorf("%w; set TMPDIR to a writable directory", err)
	}
	input := *i
	defer input.Close()
	i.file = output
	if err := removal.TemporaryFiles.RemoveFile(vfs.Default, output.Name()); err != nil {
		return err
	}
	if err := format.convert(ctx, &input, output, diskBytes); err != nil {
		return err
	}
	i.SizeBytes, err = output.Seek(0, io.SeekEnd)
	return err
}

// readAvailableBytes returns fewer than length bytes at the end of the file.
func readAvailableBytes(file io.ReaderAt, offset int64, length int) ([]byte, error) {
	data := make([]byte, length)
	length, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:length], err
}
