package diskimage

import (
	"bytes"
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
	_                 [8]byte
	SizeBytes         int64
	EncryptionMethod  uint32
	_                 [36]byte
	// IncompatibleFeatures exists from version 3 on.
	IncompatibleFeatures uint64
}

const (
	externalDataFileFeature = 1 << 2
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
	output, err := runQEMUImg(ctx, []string{"map", "--output=json"}, input.file)
	if err != nil {
		return err
	}
	var extents []struct{ Offset, Length int64 }
	if err := json.Unmarshal(output, &extents); err != nil {
		return fmt.Errorf("parse the output of qemu-img map: %w", err)
	}
	for _, extent := range extents {
		if endOffset := extent.Offset + extent.Length; extent.Offset != 0 && endOffset > input.SizeBytes {
			return fmt.Errorf("it is truncated: it has %d bytes, expected at least %d", input.SizeBytes, endOffset)
		}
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
