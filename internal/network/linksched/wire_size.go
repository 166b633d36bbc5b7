package linksched

const (
	// A 1500-byte MTU leaves segmentBytes after the IPv4 and TCP headers with timestamps.
	segmentBytes    = 1448
	segmentOverhead = 66 // Ethernet 14, IPv4 20, TCP 32
	recordBytes     = 16 << 10
	recordOverhead  = 22 // TLS 1.3 header 5, content type 1, tag 16

	// UDPOverhead is the size of the Ethernet, IPv4 and UDP headers.
	UDPOverhead = 42
)

// EstimateWireBytes returns the bytes that one write of payloadBytes over TLS and TCP occupies on
// an Ethernet link with an MTU of 1500.
func EstimateWireBytes(payloadBytes int) int {
	ciphertextBytes := payloadBytes + (payloadBytes+recordBytes-1)/recordBytes*recordOverhead
	return ciphertextBytes + (ciphertextBytes+segmentBytes-1)/segmentBytes*segmentOverhead
}

// estimateAckBytes assumes one acknowledgment for every two full segments.
func estimateAckBytes(wireBytes int) int {
	return wireBytes * segmentOverhead / (2 * (segmentBytes + segmentOverhead))
}
