package transport_test

import (
	"fmt"
	"io"
	"testing"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/runtimetune"
	"evac/internal/network/linksched"
)

// BenchmarkStream counts the processor time of both ends of one unpaced stream over loopback TCP.
func BenchmarkStream(b *testing.B) {
	authority := createAuthority(b)
	receiver := startLoopbackHost(b, 1, authority, nil)
	dialer, acceptor := openStreamPair(b, startLoopbackHost(b, 2, authority, receiver), receiver, linksched.ClassMigration)
	for _, writeBytes := range []int{4 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("write=%dKiB", writeBytes>>10), func(b *testing.B) {
			b.SetBytes(int64(writeBytes))
			b.ReportAllocs()
			startTime := runtimetune.GetProcessorTime()
			var ends errgroup.Group
			for _, transfer := range []func([]byte) (int, error){dialer.Write, func(buffer []byte) (int, error) { return io.ReadFull(acceptor, buffer) }} {
				ends.Go(func() (err error) {
					buffer := make([]byte, writeBytes)
					for index := 0; index < b.N && err == nil; index++ {
						_, err = transfer(buffer)
					}
					return err
				})
			}
			requireError(b, ends.Wait(), nil)
			b.ReportMetric(float64(runtimetune.GetProcessorTime()-startTime)/float64(b.N*writeBytes), "CPU-s/GB")
		})
	}
}
