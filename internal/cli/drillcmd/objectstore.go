package drillcmd

import (
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"evac/internal/testing/s3server"
)

// newObjectStoreCommand returns the command that the testbed runs on the node of the object store.
func newObjectStoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "object-store", Hidden: true, Args: cobra.NoArgs}
	address := command.Flags().String("listen", "", "`IP:PORT` of the S3 API")
	dataDirectory := command.Flags().String("data-dir", "", "directory of the objects")
	maxRate := command.Flags().Int64("max-rate", 0, "bytes per second above which requests are throttled")
	command.RunE = func(*cobra.Command, []string) error {
		handler, err := s3server.NewHandler(*dataDirectory, *maxRate)
		if err != nil {
			return err
		}
		return (&http.Server{Addr: *address, Handler: handler, ReadHeaderTimeout: time.Minute}).ListenAndServe()
	}
	return command
}
