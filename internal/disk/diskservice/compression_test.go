package diskservice

import (
	"bytes"
	"testing"

	"evac/internal/network/linksched"
)

func makeCompressibleBlock(index int64) []byte {
	return bytes.Repeat([]byte{byte(index + 1)}, blockSize)
}

func TestWritesAreCompressedOnlyBetweenZones(t *testing.T) {
	const writeCount = 50
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		writer := c.hosts[3] // It shares its zone with the first replica.
		device := c.attachDisk(writer, 1)
		for index := range int64(writeCount) {
			c.requireSuccess(device.WriteAt(c.newContext(), makeCompressibleBlock(index), index*blockSize))
		}
		bytesByPeer := writer.config.Transport.GetScheduler().GetBytesByPeer()
		for _, host := range c.hosts[:3] {
			ratio := float64(bytesByPeer[host.id][linksched.Egress][linksched.ClassGuestIO]) / (writeCount * blockSize)
			if host.zone == writer.zone && ratio < 1 || host.zone != writer.zone && ratio > 0.25 {
				c.Errorf("host %s in zone %s has received %.2f of the bytes written in zone %s", host.name, host.zone, ratio, writer.zone)
			}
		}
		c.crashHost(c.hosts[0])
		device = c.attachDisk(c.hosts[1], 2)
		for index := range int64(writeCount) {
			data := make([]byte, blockSize)
			if c.requireSuccess(device.ReadAt(c.newContext(), data, index*blockSize)); !bytes.Equal(data, makeCompressibleBlock(index)) {
				c.Errorf("block %d differs from what was written", index)
			}
		}
	})
}
