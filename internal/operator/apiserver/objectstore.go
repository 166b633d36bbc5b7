package apiserver

import (
	"context"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore"
)

func convertAccess(access *evacv1.ObjectStoreAccess) (objectstore.Secrets, error) {
	if len(access.GetDataKey()) != len(objectstore.Key{}) {
		return objectstore.Secrets{}, newError(connect.CodeInvalidArgument, "data_key has %d bytes, expected %d", len(access.GetDataKey()), len(objectstore.Key{}))
	}
	return objectstore.Secrets{Key: objectstore.Key(access.DataKey), Credentials: objectstore.Credentials{
		AccessKeyID: access.AccessKeyId, SecretAccessKey: access.SecretAccessKey, UsesInstanceRole: access.UseInstanceRole,
	}}, nil
}

func (s *Server) updateObjectStore(ctx context.Context, request *evacv1.UpdateSettingsRequest) error {
	if access := request.ObjectStore; access != nil {
		secrets, err := convertAccess(access)
		if err == nil {
			err = s.Objects.Configure(ctx, access.Url, secrets)
		}
		if err != nil {
			return err
		}
	}
	if request.ObjectStoreFetchRate != nil {
		return s.Objects.SetFetchRate(ctx, request.GetObjectStoreFetchRate())
	}
	return nil
}
