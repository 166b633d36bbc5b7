package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/durable"
	"evac/internal/base/units"
)

const importChunkBytes = 512 << 10

var qcow2Magic = []byte("QFI\xfb")

func newVMDiskCommand() *cobra.Command {
	command := &cobra.Command{Use: "disk", Short: "Copy the disk of a stopped VM from or to a raw image"}
	command.AddCommand(newClientCommand(&cobra.Command{
		Use: "import NAME FILE", Short: "Overwrite the disk of a stopped VM with a raw image", Args: cobra.ExactArgs(2),
		Long: "Overwrite the start of the disk of a stopped VM with a raw image. Starting the VM ends the import.\nAn import that fails leaves a part of the image on the disk.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		image, err := openImage(arguments[1])
		if err != nil {
			return err
		}
		defer image.Close()
		if err := s.importImage(ctx, arguments[0], image); err != nil {
			return err
		}
		return s.printResult(&evacv1.ImportDiskResponse{}, func(table io.Writer) {
			printLine(table, "%s imported into %s", units.FormatBytes(image.sizeBytes), arguments[0])
		})
	}), newClientCommand(&cobra.Command{
		Use: "export NAME FILE", Short: "Write the disk of a stopped VM to a new raw image", Args: cobra.ExactArgs(2),
		Long: "Write the disk of a stopped VM to a new, sparse raw image. Starting the VM ends the export.\nFILE appears only when it is complete.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		if err := s.exportImage(ctx, arguments[0], arguments[1]); err != nil {
			return err
		}
		return s.printResult(&evacv1.ExportDiskResponse{}, func(table io.Writer) { printLine(table, "%s exported to %s", arguments[0], arguments[1]) })
	}))
	return command
}

type rawImage struct {
	*os.File
	sizeBytes int64
}

// openImage accepts regular files and block devices.
func openImage(path string) (image rawImage, err error) {
	if image.File, err = os.Open(path); err != nil {
		return image, exitError{err, exitUsage}
	}
	magic := make([]byte, len(qcow2Magic))
	if _, err = image.ReadAt(magic, 0); err == nil {
		image.sizeBytes, err = image.Seek(0, io.SeekEnd)
	}
	if bytes.Equal(magic, qcow2Magic) {
		err = errors.New("it is a qcow2 image; convert it with qemu-img convert -O raw")
	}
	if err != nil {
		image.Close()
		return image, newExitError(exitUsage, "%s is not a raw image: %w", path, err)
	}
	return image, nil
}

func (s *session) importImage(ctx context.Context, name string, image rawImage) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.ImportDisk(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&evacv1.ImportDiskRequest{Name: name, SizeBytes: image.sizeBytes})
	buffer := make([]byte, importChunkBytes)
	for offset := int64(0); err == nil && offset < image.sizeBytes; offset += importChunkBytes {
		data := buffer[:min(importChunkBytes, image.sizeBytes-offset)]
		if _, err = image.ReadAt(data, offset); err != nil {
			return fmt.Errorf("read %s at offset %d: %w", image.Name(), offset, err)
		}
		err = stream.Send(&evacv1.ImportDiskRequest{Data: data})
	}
	// After a failed Send, this returns the server's reason.
	_, err = stream.CloseAndReceive()
	return err
}

func (s *session) exportImage(ctx context.Context, name, path string) error {
	if _, err := os.Lstat(path); err == nil {
		return newExitError(exitUsage, "%s already exists", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return exitError{err, exitUsage}
	}
	defer os.Remove(file.Name())
	defer file.Close()
	stream, err := s.ExportDisk(ctx, &evacv1.ExportDiskRequest{Name: name})
	if err != nil {
		return err
	}
	defer stream.Close()
	var offset int64
	for stream.Receive() {
		if _, err := file.WriteAt(stream.Msg().Data, offset); err != nil {
			return err
		}
		offset += int64(len(stream.Msg().Data)) + stream.Msg().ZeroBytes
	}
	if err := errors.Join(stream.Err(), file.Truncate(offset), file.Sync()); err != nil {
		return err
	}
	return durable.RenameFile(vfs.Default, file.Name(), path)
}

// createVMFromImage creates the VM stopped and imports the image. It never writes to the disk of a
// VM that existed before.
func (s *session) createVMFromImage(ctx context.Context, request *evacv1.CreateVMRequest, path string) (*evacv1.CreateVMResponse, error) {
	image, err := openImage(path)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	name := request.Spec.Name
	if image.sizeBytes > request.Spec.DiskBytes {
		return nil, newExitError(exitUsage, "%s has %d bytes, more than --disk %s", path, image.sizeBytes, units.FormatBytes(request.Spec.DiskBytes))
	}
	response, err := s.CreateVM(ctx, &evacv1.CreateVMRequest{Spec: request.Spec, Stopped: true})
	if err != nil {
		return nil, err
	}
	if !response.Created {
		printLine(s.messages, "%s was not imported; evac vm disk import overwrites an existing disk.", path)
		return response, nil
	}
	if err := s.importImage(ctx, name, image); err != nil {
		return nil, fmt.Errorf("VM %s is stopped with an incomplete disk; run evac vm disk import %[1]s %s: %w", name, path, err)
	}
	if request.Stopped {
		return response, nil
	}
	started, err := s.StartVM(ctx, &evacv1.StartVMRequest{Name: name})
	response.Vm = started.GetVm()
	return response, err
}
