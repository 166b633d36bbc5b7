package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/durable"
	"evac/internal/base/removal"
	"evac/internal/base/units"
	"evac/internal/cli/diskimage"
)

const importHelp = `Overwrite the start of the disk of a stopped VM with an image. Until an import completes, the VM
cannot start and its disk cannot be exported.

The image is raw or qcow2, and may be compressed with gzip, zstd, xz or bzip2. All but plain raw images
are first converted to a sparse file in $TMPDIR, or /var/tmp. qcow2 needs qemu-img.`

func addRawFlag(command *cobra.Command, source *diskimage.Source) {
	command.Flags().BoolVar(&source.IsRaw, "raw", false, "import the image's bytes as they are, without detecting its format")
}

func newVMDiskCommand() *cobra.Command {
	command := &cobra.Command{Use: "disk", Short: "Copy the disk of a stopped VM from or to an image"}
	command.AddCommand(newDiskImportCommand(), newDeleteForkCommand(), newClientCommand(&cobra.Command{
		Use: "export NAME FILE", Short: "Write the disk of a stopped VM to a new raw image", Args: cobra.ExactArgs(2),
		Long: "Write the disk of a stopped VM to a new, sparse raw image. Starting the VM ends the export.\nFILE appears only when it is complete, and never replaces another file.",
	}, func(ctx context.Context, s *session, arguments []string) error {
		if err := s.exportImage(ctx, arguments[0], "", arguments[1]); err != nil {
			return err
		}
		return s.printResult(&evacv1.ExportDiskResponse{}, func(table io.Writer) { printLine(table, "%s exported to %s", arguments[0], arguments[1]) })
	}))
	return command
}

func newDiskImportCommand() *cobra.Command {
	var source diskimage.Source
	command := newClientCommand(&cobra.Command{
		Use: "import NAME FILE", Short: "Overwrite the disk of a stopped VM with an image", Long: importHelp, Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, s *session, arguments []string) error {
		current, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		source.Path = arguments[1]
		image, err := openImage(ctx, source, current.Vm.Spec.DiskBytes)
		if err != nil {
			return err
		}
		defer image.Close()
		if err := s.importImage(ctx, current.Vm, image); err != nil {
			return err
		}
		return s.printResult(&evacv1.ImportDiskResponse{}, func(table io.Writer) {
			printLine(table, "%s imported into %s", units.FormatBytes(image.SizeBytes), arguments[0])
		})
	})
	addRawFlag(command, &source)
	return command
}

func openImage(ctx context.Context, source diskimage.Source, diskBytes int64) (*diskimage.Image, error) {
	image, err := diskimage.Open(ctx, source, diskBytes)
	switch {
	case err == nil:
		return image, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	return nil, exitError{err, exitUsage}
}

func (s *session) importImage(ctx context.Context, vm *evacv1.VM, image *diskimage.Image) error {
	first := &evacv1.ImportDiskRequest{Name: vm.Spec.Name, VmId: vm.Id, Revision: vm.Revision, SizeBytes: image.SizeBytes}
	_, err := sendImage(ctx, s.ImportDisk, first, image, func(chunk diskimage.Chunk) *evacv1.ImportDiskRequest {
		return &evacv1.ImportDiskRequest{Data: chunk.Data, ZeroBytes: chunk.ZeroBytes}
	})
	return err
}

// sendImage sends first, and then the chunks of image unless it is nil.
func sendImage[Request, Response any](
	ctx context.Context, openStream func(context.Context) (*connect.ClientStreamForClientSimple[Request, Response], error),
	first *Request, image *diskimage.Image, convertChunk func(diskimage.Chunk) *Request,
) (*Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := openStream(ctx)
	if err != nil {
		return nil, err
	}
	if stream.Send(first) == nil && image != nil {
		for chunk, err := range image.ReadChunks() {
			if err != nil {
				return nil, err
			}
			if stream.Send(convertChunk(chunk)) != nil {
				break
			}
		}
	}
	// After a failed Send, this returns the server's reason.
	return stream.CloseAndReceive()
}

// exportImage exports the disk if snapshot is empty.
func (s *session) exportImage(ctx context.Context, name, snapshot, path string) error {
	if _, err := os.Lstat(path); err == nil {
		return newExitError(exitUsage, "%s already exists", path)
	}
	current, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: name})
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return exitError{err, exitUsage}
	}
	defer func() { _ = removal.TemporaryFiles.RemoveFile(vfs.Default, file.Name()) }()
	defer file.Close()
	if err := s.receiveImage(ctx, current.Vm, snapshot, file); err != nil {
		return err
	}
	if err = durable.RenameFileExclusive(file.Name(), path); errors.Is(err, fs.ErrExist) {
		return newExitError(exitUsage, "%s appeared during the export and was kept; export to another name", path)
	}
	return err
}

// receiveImage returns nil when the whole disk is durable in file.
func (s *session) receiveImage(ctx context.Context, vm *evacv1.VM, snapshot string, file *os.File) error {
	stream, err := s.ExportDisk(ctx, &evacv1.ExportDiskRequest{Name: vm.Spec.Name, VmId: vm.Id, Snapshot: snapshot})
	if err != nil {
		return err
	}
	defer stream.Close()
	writer := &diskimage.SparseWriter{File: file}
	for stream.Receive() {
		if _, err := writer.Write(stream.Msg().Data); err != nil {
			return err
		}
		writer.SizeBytes += stream.Msg().ZeroBytes
	}
	if err := stream.Err(); err != nil {
		return err
	}
	// A snapshot has the size that the disk had then.
	if snapshot == "" && writer.SizeBytes != vm.Spec.DiskBytes {
		return fmt.Errorf("the export has %d bytes, expected %d", writer.SizeBytes, vm.Spec.DiskBytes)
	}
	return errors.Join(writer.ExtendFile(), file.Sync())
}

// createVMFromImage performs the steps that an earlier run with the same arguments has left undone.
// It writes only to the disk of a VM that awaits its first image.
func (s *session) createVMFromImage(ctx context.Context, request *evacv1.CreateVMRequest, source diskimage.Source) (*evacv1.CreateVMResponse, error) {
	if driver := request.Spec.Driver; (driver == "" || driver == defaultDriver) && !request.Stopped {
		return nil, newExitError(exitUsage, "the process driver does not boot --image; add --driver qemu, or --stopped to load the image as data")
	}
	image, err := openImage(ctx, source, request.Spec.DiskBytes)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	response, err := s.CreateVM(ctx, &evacv1.CreateVMRequest{Spec: request.Spec, AwaitsImport: true})
	if err != nil {
		return nil, err
	}
	name, vmID := request.Spec.Name, response.Vm.Id
	refreshVM := func() error {
		current, err := s.GetVM(ctx, &evacv1.GetVMRequest{Name: name})
		if response.Vm = current.GetVm(); err == nil && response.Vm.Id != vmID {
			return newExitError(exitConflict, "VM %s was deleted and created again during the command", name)
		}
		return err
	}
	if err := refreshVM(); err != nil {
		return nil, err
	}
	switch state := response.Vm.ImportState; {
	case state == evacv1.ImportState_IMPORT_STATE_AWAITED:
		if err := s.importImage(ctx, response.Vm, image); err != nil {
			return nil, fmt.Errorf("the import into VM %s did not complete, and repeating the command redoes it: %w", name, err)
		}
	case state == evacv1.ImportState_IMPORT_STATE_INCOMPLETE, state == evacv1.ImportState_IMPORT_STATE_UNSPECIFIED && response.Vm.BootId == "":
		return nil, newExitError(exitConflict, "VM %s exists, and its disk is not known to hold a whole image; to overwrite it, run evac vm disk import %[1]s %s", name, source.Path)
	default:
		printLine(s.messages, "%s was not imported; evac vm disk import overwrites an existing disk.", source.Path)
	}
	if request.Stopped || response.Vm.BootId != "" {
		return response, refreshVM()
	}
	started, err := s.StartVM(ctx, &evacv1.StartVMRequest{Name: name, VmId: vmID})
	if response.Vm = started.GetVm(); err == nil && !response.Created {
		err = checkRunning(response.Vm)
	}
	return response, err
}
