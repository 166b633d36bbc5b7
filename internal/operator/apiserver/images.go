package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
)

func formatImageID(id vmrecord.ImageID) string { return fmt.Sprintf("%016x", uint64(id)) }

func convertImage(stored image.Image) *evacv1.Image {
	return &evacv1.Image{
		Id: formatImageID(stored.ID), Name: stored.Name, SizeBytes: stored.SizeBytes,
		CreateTime: timestamppb.New(stored.CreateTime), Complete: stored.Manifest != "",
	}
}

func convertImages(images []image.Image) (converted []*evacv1.Image) {
	for _, stored := range images {
		if !stored.IsDeleted() {
			converted = append(converted, convertImage(stored))
		}
	}
	return converted
}

// parseOptionalID returns zero for an empty text.
func parseOptionalID[ID ~uint64](field, text string) (id ID, err error) {
	if text != "" {
		if id, err = ids.Parse[ID](text); err != nil {
			return 0, newError(connect.CodeInvalidArgument, "%s: %w", field, err)
		}
	}
	return id, nil
}

// imageDestination is an importDestination for writes in ascending order.
type imageDestination struct{ writer *checkpoint.ImageWriter }

func (d imageDestination) WriteAt(_ context.Context, data []byte, offset int64) error {
	return d.writer.WriteAt(data, offset)
}

func (imageDestination) DiscardRange(context.Context, int64, int64) error { return nil }

// ImportImage implements the API call of the same name.
func (s *Server) ImportImage(ctx context.Context, stream *connect.ClientStream[evacv1.ImportImageRequest]) (*evacv1.ImportImageResponse, error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), newError(connect.CodeInvalidArgument, "the stream has no message"))
	}
	request := stream.Msg()
	if err := vmrecord.ValidateName("image", request.Name); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if request.SourceVm != "" && request.SizeBytes == 0 {
		reader, release, err := s.openSnapshot(ctx, request.SourceVm, "", request.SourceSnapshot)
		if err != nil {
			return nil, err
		}
		defer release()
		copied, err := s.Backups.CopyToImage(ctx, request.Name, reader)
		return &evacv1.ImportImageResponse{Image: convertImage(copied)}, err
	}
	if request.SourceVm != "" || request.SizeBytes <= 0 || request.SizeBytes > vmrecord.MaxDiskBytes {
		return nil, newError(connect.CodeInvalidArgument, "the image has %d bytes, expected 1 byte to 8 TiB, or else a source_vm", request.SizeBytes)
	}
	sizeBytes := roundUpToBlock(request.SizeBytes)
	imported, err := s.Provisioner.Images.ImportImage(ctx, request.Name, sizeBytes, func(store *objectstore.Store, prefix string) (string, error) {
		writer := checkpoint.NewImageWriter(ctx, store, prefix, sizeBytes)
		if err := writeImage(ctx, imageDestination{writer}, 1, stream, nil); err != nil {
			writer.Abort()
			return "", err
		}
		return writer.Close()
	})
	return &evacv1.ImportImageResponse{Image: convertImage(imported)}, err
}

// ListImages implements the API call of the same name.
func (s *Server) ListImages(ctx context.Context, _ *evacv1.ListImagesRequest) (*evacv1.ListImagesResponse, error) {
	images, err := s.Provisioner.Images.ListImages(ctx)
	return &evacv1.ListImagesResponse{Images: convertImages(images)}, err
}

// DeleteImage implements the API call of the same name.
func (s *Server) DeleteImage(ctx context.Context, request *evacv1.DeleteImageRequest) (*evacv1.DeleteImageResponse, error) {
	id, err := parseOptionalID[vmrecord.ImageID]("image_id", request.ImageId)
	if err == nil && id == 0 {
		id, err = s.findTargetImage(ctx, request.Name)
	}
	if err != nil {
		return nil, err
	}
	return &evacv1.DeleteImageResponse{}, s.Provisioner.Images.DeleteImage(ctx, request.Name, id)
}

// findTargetImage returns the image, which may be incomplete, that had name when the request was sent.
func (s *Server) findTargetImage(ctx context.Context, name string) (vmrecord.ImageID, error) {
	images, err := s.Provisioner.Images.ListImages(ctx)
	index := slices.IndexFunc(images, func(i image.Image) bool { return !i.IsDeleted() && i.Name == name })
	if index < 0 {
		return 0, cmp.Or(err, fmt.Errorf("image %.80q: %w", name, image.ErrNotFound))
	} else if s.mayPrecedeChange(ctx, change{storedTime: images[index].CreateTime}) {
		return 0, newRefusal(connect.CodeUnavailable, client.RefusalDelayed, "image %s may have been created after the request was sent, so it was not executed; repeat it, or set image_id", name)
	}
	return images[index].ID, nil
}
