package diskimage

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// qcow2Header is the start of the header, which is big-endian.
type qcow2Header struct {
	_                 uint32
	Version           uint32
	BackingFileOffset uint64
	_                 uint32
	ClusterBits       uint32
	SizeBytes         int64
	EncryptionMethod  uint32
	L1EntryCount      uint32
	L1Offset          int64
	_                 [24]byte
	// IncompatibleFeatures exists from version 3 on.
	IncompatibleFeatures uint64
}

const (
	externalDataFileFeature = 1 << 2
	zstdFeature             = 1 << 3
	extendedL2Feature       = 1 << 4
	// These describe the entries of the L1 and L2 tables. An extended L2 entry has twice the size.
	tableEntryBytes = 8
	tableOffsetMask = 1<<56 - 1<<9
	compressedFlag  = 1 << 62
	sectorBytes     = 512
	// leakExitStatus is that of qemu-img check for an intact image with unused clusters.
	leakExitStatus = 3
)

// validateQCOW2 refuses an image that names another file, which qemu-img would open.
func validateQCOW2(input io.Reader, diskBytes int64) error {
	var header qcow2Header
	switch err := binary.Read(input, binary.BigEndian, &header); {
	case err != nil:
		return fmt.Errorf("read the header: %w", err)
	case header.BackingFileOffset != 0, header.Version >= 3 && header.IncompatibleFeatures&externalDataFileFeature != 0:
		return errors.New("it refers to a backing file or an external data file; if you trust it, " + convertAdvice)
	case header.EncryptionMethod != 0:
		return errors.New("it is encrypted; " + convertAdvice)
	}
	return validateSize(header.SizeBytes, diskBytes)
}

func convertQCOW2(ctx context.Context, input *Image, output *os.File, diskBytes int64) error {
	if err := validateQCOW2(io.NewSectionReader(input.file, 0, input.SizeBytes), diskBytes); err != nil {
		return err
	}
	if err := validateClusters(ctx, input); err != nil {
		return err
	}
	_, err := runQEMUImg(ctx, []string{"convert", "-O", "raw"}, input.file, output)
	return err
}

// validateClusters refuses a truncated image, whose missing data a conversion would read as zeros.
func validateClusters(ctx context.Context, input *Image) error {
	_, err := runQEMUImg(ctx, []string{"check"}, input.file)
	if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exit.ExitCode() != leakExitStatus) {
		return err
	}
	// The check tolerates a file that ends within its last cluster.
	if err := validateTables(input); err != nil {
		return err
	}
	output, err := runQEMUImg(ctx, []string{"map", "--output=json"}, input.file)
	if err != nil {
		return err
	}
	var extents []struct {
		Offset, Length int64
		Data           bool
	}
	if err := json.Unmarshal(output, &extents); err != nil {
		return fmt.Errorf("parse the output of qemu-img map: %w", err)
	}
	for _, extent := range extents {
		if endOffset := extent.Offset + extent.Length; extent.Data && extent.Offset != 0 && endOffset > input.SizeBytes {
			return newTruncationError(input, endOffset)
		}
	}
	return nil
}

func newTruncationError(input *Image, endOffset int64) error {
	return fmt.Errorf("it is truncated: it has %d bytes, expected at least %d", input.SizeBytes, endOffset)
}

// validateTables requires what qemu-img map does not locate: the tables and the compressed clusters. qemu-img has
// accepted the header.
func validateTables(input *Image) error {
	var header qcow2Header
	if err := binary.Read(io.NewSectionReader(input.file, 0, input.SizeBytes), binary.BigEndian, &header); err != nil {
		return err
	} else if header.Version < 3 {
		header.IncompatibleFeatures = 0
	}
	l2EntryBytes := tableEntryBytes
	if header.IncompatibleFeatures&extendedL2Feature != 0 {
		l2EntryBytes *= 2
	}
	return visitTable(input, header.L1Offset, int64(header.L1EntryCount)*tableEntryBytes, tableEntryBytes, func(l1Entry uint64) error {
		return visitTable(input, int64(l1Entry&tableOffsetMask), 1<<header.ClusterBits, l2EntryBytes, func(l2Entry uint64) error {
			return validateCompressedCluster(input, header, l2Entry)
		})
	})
}

// visitTable calls visitEntry with the first 8 bytes of each entry. A table at offset zero is not allocated.
func visitTable(input *Image, offset, sizeBytes int64, entryBytes int, visitEntry func(uint64) error) error {
	if offset == 0 {
		return nil
	} else if offset+sizeBytes > input.SizeBytes {
		return newTruncationError(input, offset+sizeBytes)
	}
	table := make([]byte, sizeBytes)
	_, err := input.file.ReadAt(table, offset)
	for ; err == nil && len(table) > 0; table = table[entryBytes:] {
		err = visitEntry(binary.BigEndian.Uint64(table))
	}
	return err
}

// validateCompressedCluster decodes a cluster whose last sector the file lacks, because an entry has no exact length.
func validateCompressedCluster(input *Image, header qcow2Header, l2Entry uint64) (err error) {
	descriptor, offsetBits := int64(l2Entry%compressedFlag), 70-header.ClusterBits
	offset, sectorCount := descriptor%(1<<offsetBits), descriptor>>offsetBits+1
	endOffset := (offset/sectorBytes + sectorCount) * sectorBytes
	if l2Entry&compressedFlag == 0 || endOffset <= input.SizeBytes {
		return nil
	}
	compressed := io.NewSectionReader(input.file, offset, endOffset-offset)
	var decoder io.ReadCloser
	if header.IncompatibleFeatures&zstdFeature == 0 {
		decoder = flate.NewReader(compressed)
	} else if decoder, err = openZstd(compressed); err != nil {
		return err
	}
	defer decoder.Close()
	if _, err := io.CopyN(io.Discard, decoder, 1<<header.ClusterBits); err != nil {
		return newTruncationError(input, endOffset)
	}
	return nil
}

// runQEMUImg appends files to arguments as descriptors. The first is a qcow2 image.
func runQEMUImg(ctx context.Context, arguments []string, files ...*os.File) ([]byte, error) {
	const firstDescriptor = 3
	command := exec.CommandContext(ctx, "qemu-img", append(arguments, "-f", "qcow2")...)
	command.ExtraFiles = files
	for index := range files {
		command.Args = append(command.Args, fmt.Sprintf("/dev/fd/%d", firstDescriptor+index))
	}
	output, err := command.Output()
	if errors.Is(err, exec.ErrNotFound) {
		return nil, fmt.Errorf("%w; install it (Debian: qemu-utils)", err)
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		firstLine, _, _ := bytes.Cut(exit.Stderr, []byte("\n"))
		return nil, fmt.Errorf("qemu-img %s: %w: %s", arguments[0], err, firstLine)
	}
	return output, err
}
