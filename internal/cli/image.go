package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
	"evac/internal/cli/diskimage"
	"evac/internal/cluster/ownership/vmrecord"
)

func newImageCommand() *cobra.Command {
	command := &cobra.Command{Use: "image", Short: "Keep disk images in the object store, from which VMs are cloned"}
	command.AddCommand(newImageImportCommand(), newImageDeleteCommand(), newClientCommand(&cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List images", Args: cobra.NoArgs,
	}, func(ctx context.Context, s *session, _ []string) error {
		response, err := s.ListImages(ctx, &evacv1.ListImagesRequest{})
		if err != nil {
			return err
		}
		return s.printImages(response, response.Images...)
	}))
	return command
}

func (s *session) printImages(response any, images ...*evacv1.Image) error {
	return s.printResult(response, func(table io.Writer) {
		printRow(table, "IMAGE", "STATE", "SIZE", "CREATED")
		for _, image := range images {
			state := "incomplete"
			if image.Complete {
				state = "ready"
			}
			printRow(table, image.Name, state, units.FormatBytes(image.SizeBytes), image.CreateTime.AsTime().Format(time.RFC3339))
		}
	})
}

func newImageImportCommand() *cobra.Command {
	var source diskimage.Source
	var snapshot string
	command := newClientCommand(&cobra.Command{
		Use: "import NAME [FILE]", Short: "Store a file or a snapshot as an image", Args: cobra.RangeArgs(1, 2),
		Long:    "Store an image for evac vm create --from-image. evac vm disk import lists the formats of FILE.\nAn image of a snapshot is a copy, which outlives the snapshot and its VM.",
		Example: "  evac image import debian debian.qcow2\n  evac image import lobby-v2 --snapshot lobby-1/configured",
	}, func(ctx context.Context, s *session, arguments []string) (err error) {
		request := &evacv1.ImportImageRequest{Name: arguments[0]}
		request.SourceVm, request.SourceSnapshot, _ = strings.Cut(snapshot, "/")
		if hasFile := len(arguments) == 2; hasFile && snapshot != "" || !hasFile && (request.SourceVm == "" || request.SourceSnapshot == "") {
			return newExitError(exitUsage, "expected either FILE or --snapshot VM/SNAPSHOT")
		}
		var file *diskimage.Image
		if snapshot == "" {
			source.Path = arguments[1]
			if file, err = openImage(ctx, source, vmrecord.MaxDiskBytes); err != nil {
				return err
			}
			defer file.Close()
			request.SizeBytes = file.SizeBytes
		}
		response, err := sendImage(ctx, s.ImportImage, request, file, func(chunk diskimage.Chunk) *evacv1.ImportImageRequest {
			return &evacv1.ImportImageRequest{Data: chunk.Data, ZeroBytes: chunk.ZeroBytes}
		})
		if err != nil {
			return err
		}
		return s.printImages(response, response.Image)
	})
	addRawFlag(command, &source)
	command.Flags().StringVar(&snapshot, "snapshot", "", "copy `VM/SNAPSHOT` instead of a file")
	return command
}

func newImageDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete NAME", Short: "Delete an image", Args: cobra.ExactArgs(1),
		Long: "Delete an image. VMs that were created from it keep their disks, and keep its objects in the store.",
	}
	isConfirmed := command.Flags().BoolP("yes", "y", false, "do not ask for confirmation on a terminal")
	return newClientCommand(command, func(ctx context.Context, s *session, arguments []string) error {
		image, err := s.FindImage(ctx, arguments[0])
		if err == nil && !*isConfirmed && getTerminalSize(s.input) != nil {
			err = s.askConfirmation(ctx, "This deletes image "+image.Name+".")
		}
		if err != nil {
			return err
		}
		response, err := s.DeleteImage(ctx, &evacv1.DeleteImageRequest{Name: image.Name, ImageId: image.Id})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printLine(table, "%s deleted", image.Name) })
	})
}
