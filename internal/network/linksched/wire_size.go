package linksched

import "evac/internal/network/record"

const (
	// A 1500-byte MTU leaves segmentBytes after the IPv4 and TCP headers with timestamps.
	segmentBytes    = 1448
	segmentOverhead = 66 // Ethernet 14, IPv4 20, TCP 32

	// UDPOverhead is the size of the Ethernet, IPv4 and UDP headers.
	UDPOverhead = 42
)

// EstimateWireBytes returns the bytes that one write of payloadBytes in records over TCP occupies on
// an Ethernet link with an MTU of 1500.
func EstimateWireBytes(payloadBytes int) int {
	recordCount := (payloadBytes + record.MaxPlaintextBytes - 1) / record.MaxPlaintextBytes
	if payloadBytes > record.MaxMergedBytes {
		recordCount++ // The frame header has a record of its own.
	}
	ciphertextBytes := payloadBytes + recordCount*record.OverheadBytes
	return ciphertextBytes + (ciphertextBytes+segmentBytes-1)/segmentBytes*segmentOverhead
}

// estimateAckBytes assumes one acknowledgment for every two full segments.
func estimateAckBytes(wireBytes int) int {
	return wireBytes * segmentOverhead / (2 * (segmentBytes + segmentOverhead))
}
