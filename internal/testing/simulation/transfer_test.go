package simulation

import (
	"bytes"
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/vm/driver"
)

const transferDiskBytes = 4<<20 + 3*driver.BlockSize

// runTransferTest passes test a client of a cluster whose only VM awaits an import.
func runTransferTest(t *testing.T, test func(*testing.T, *Cluster, *client.Client)) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 3, DiskBytes: 64 << 20, LinkBytesPerSecond: 1e9}, func(t *testing.T, c *Cluster) {
		api, spec := startAPINetwork(c).newClient(&sendGate{}, getAPIHost(c)), newSubjectSpec()
		spec.DiskBytes = transferDiskBytes
		c.RequireNoError(getError(api.CreateVM(t.Context(), &evacv1.CreateVMRequest{Spec: spec, AwaitsImport: true})))
		test(t, c, api)
	})
}

// startImport sends the parts of an image. finish ends the stream and returns the import's result.
func startImport(ctx context.Context, c *Cluster, api *client.Client, sizeBytes int, parts ...*evacv1.ImportDiskRequest) (finish func() error) {
	stream, err := api.ImportDisk(ctx)
	c.RequireNoError(err)
	c.RequireNoError(stream.Send(&evacv1.ImportDiskRequest{Name: subjectVM, SizeBytes: int64(sizeBytes)}))
	for _, part := range parts {
		_ = stream.Send(part) // finish returns the cause.
	}
	return func() error { return getError(stream.CloseAndReceive()) }
}

func exportSubjectDisk(c *Cluster, api *client.Client) (content []byte, sentBytes int, err error) {
	stream, err := api.ExportDisk(c.t.Context(), &evacv1.ExportDiskRequest{Name: subjectVM})
	c.RequireNoError(err)
	defer stream.Close()
	for stream.Receive() {
		sentBytes += len(stream.Msg().Data)
		content = append(append(content, stream.Msg().Data...), make([]byte, stream.Msg().ZeroBytes)...)
	}
	return content, sentBytes, stream.Err()
}

func TestUnfinishedImportBlocksStartAndExport(t *testing.T) {
	runTransferTest(t, func(t *testing.T, c *Cluster, api *client.Client) {
		part := &evacv1.ImportDiskRequest{Data: []byte{1}, ZeroBytes: 2<<20 - 1}
		for _, expected := range []evacv1.ImportState{evacv1.ImportState_IMPORT_STATE_AWAITED, evacv1.ImportState_IMPORT_STATE_INCOMPLETE} {
			requireBlocked := func() {
				t.Helper()
				time.Sleep(time.Second)
				requireErrorCode(c, connect.CodeFailedPrecondition, getError(api.StartVM(t.Context(), &evacv1.StartVMRequest{Name: subjectVM})))
				_, _, err := exportSubjectDisk(c, api)
				requireErrorCode(c, connect.CodeFailedPrecondition, err)
				if vm := readSubjectVM(c, api); vm.ImportState != expected || vm.StateReason == "" {
					t.Fatalf("the VM has import state %v and reason %q, expected %v and a reason", vm.ImportState, vm.StateReason, expected)
				}
			}
			ctx, cancel := context.WithCancel(t.Context())
			finishCanceled := startImport(ctx, c, api, 4<<20, part)
			requireBlocked()
			cancel()
			requireErrorCode(c, connect.CodeCanceled, finishCanceled())
			requireErrorCode(c, connect.CodeInvalidArgument, startImport(t.Context(), c, api, 4<<20, part)())
			requireErrorCode(c, connect.CodeInvalidArgument, startImport(t.Context(), c, api, 1<<20, part)())
			requireBlocked()
			c.RequireNoError(startImport(t.Context(), c, api, 4<<20, part, part)())
			_, _, err := exportSubjectDisk(c, api)
			c.RequireNoError(err)
		}
	})
}

func TestImportsWithHolesOverwriteEarlierData(t *testing.T) {
	runTransferTest(t, func(t *testing.T, c *Cluster, api *client.Client) {
		random, expected := c.NewRandom(0), make([]byte, transferDiskBytes)
		for round := range 8 {
			sizeBytes := 1 + random.IntN(transferDiskBytes)
			clear(expected[:sizeBytes])
			var parts []*evacv1.ImportDiskRequest
			for offset := 0; offset < sizeBytes; {
				data := bytes.Repeat([]byte{byte(random.IntN(4))}, min(random.IntN(1<<random.IntN(20)), sizeBytes-offset))
				offset += copy(expected[offset:], data)
				zeroBytes := min(random.IntN(1<<random.IntN(23)), sizeBytes-offset)
				offset += zeroBytes
				parts = append(parts, &evacv1.ImportDiskRequest{Data: data, ZeroBytes: int64(zeroBytes)})
			}
			c.RequireNoError(startImport(t.Context(), c, api, sizeBytes, parts...)())
			if content, _, err := exportSubjectDisk(c, api); err != nil || !bytes.Equal(content, expected) {
				t.Fatalf("round %d: the export differs from the imported images (error: %v)", round, err)
			}
		}
		c.RequireNoError(startImport(t.Context(), c, api, transferDiskBytes, &evacv1.ImportDiskRequest{ZeroBytes: transferDiskBytes})())
		if content, sentBytes, err := exportSubjectDisk(c, api); err != nil || len(content) != transferDiskBytes || sentBytes != 0 {
			t.Fatalf("the export of a zeroed disk has %d bytes, %d of them as data (error: %v)", len(content), sentBytes, err)
		}
	})
}
