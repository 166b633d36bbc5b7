package diskimage

import (
	"bytes"
	"context"
	"encoding/binary"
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
	const inputPath, outputPath = "/dev/fd/3", "/dev/fd/4"
	runQEMUImg := func(arguments ...string) error {
		command := exec.CommandContext(ctx, "qemu-img", arguments...)
		command.ExtraFiles = []*os.File{input.file, output}
		messages, err := command.CombinedOutput()
		if errors.Is(err, exec.ErrNotFound) {
			return fmt.Errorf("%w; install it (Debian: qemu-utils)", err)
		} else if err != nil {
			firstLine, _, _ := bytes.Cut(messages, []byte("\n"))
			return fmt.Errorf("qemu-img %s: %w: %s", arguments[0], err, firstLine)
		}
		return nil
	}
	// A conversion alone would read the missing clusters of a truncated image as zeros.
	err := runQEMUImg("check", "-f", "qcow2", inputPath)
	if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exit.ExitCode() != leakExitStatus) {
		return err
	}
	return runQEMUImg("convert", "-f", "qcow2", "-O", "raw", inputPath, outputPath)
}
