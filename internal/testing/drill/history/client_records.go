package history

import "fmt"

// BootID identifies one boot of a VM. Zero means unknown.
type BootID uint64

// String returns the 16 hexadecimal digits that guests and the API use.
func (b BootID) String() string { return fmt.Sprintf("%016x", uint64(b)) }

// Client records that the load generator began to drive a VM.
type Client struct {
	Time         Time   `json:"time"`
	VM           string `json:"vm"`
	Address      string `json:"address"`
	MachineIndex int    `json:"machine_index,omitempty"`
	// SeededBlockCount is the number of blocks, from block 0, that DISK.FILL writes.
	SeededBlockCount int64 `json:"seeded_block_count"`
}

// Ways in which a Connection ends.
const (
	// EndClosed means that the client closed the connection after a last successful request.
	EndClosed = "closed"
	// EndBroken means that the peer reset or closed the connection.
	EndBroken = "broken"
	// EndGarbled means that the client received bytes that answer none of its requests.
	EndGarbled = "garbled"
	// EndUnresponsive means that a request was still unanswered at the end of the drill.
	EndUnresponsive = "unresponsive"
)

// Connection is recorded when a client connection ends. ID is unique within the VM.
type Connection struct {
	VM     string `json:"vm"`
	ID     uint64 `json:"id"`
	Opened Time   `json:"opened"`
	Ended  Time   `json:"ended"`
	// BootID is that of the first reply.
	BootID    BootID `json:"boot_id"`
	LastReply Time   `json:"last_reply"`
	End       string `json:"end"`
	Error     string `json:"error,omitempty"`
}

// GuestSample is a reply to VM.INFO.
type GuestSample struct {
	VM      string `json:"vm"`
	Sent    Time   `json:"sent"`
	Replied Time   `json:"replied"`
	// Name is the name that the guest reported, if it differs from VM.
	Name                string `json:"name,omitempty"`
	BootID              BootID `json:"boot_id"`
	Epoch               uint64 `json:"epoch"`
	Host                string `json:"host"`
	NonZeroBytes        int64  `json:"nonzero_bytes"`
	PageWrites          int64  `json:"page_writes"`
	PageWritesRequested int64  `json:"page_writes_requested"`
}

// Verification is a reply to VM.VERIFY. Epoch is the guest's epoch when the verification began.
type Verification struct {
	VM      string `json:"vm"`
	Sent    Time   `json:"sent"`
	Replied Time   `json:"replied"`
	BootID  BootID `json:"boot_id"`
	Epoch   uint64 `json:"epoch"`
	// Error is empty if every page held its last write.
	Error string `json:"error,omitempty"`
	Final bool   `json:"final,omitempty"`
}

// DiskOperation is one DISK.WRITE or DISK.READ.
type DiskOperation struct {
	VM    string `json:"vm"`
	Write bool   `json:"write,omitempty"`
	Block int64  `json:"block"`
	// Value identifies the write whose 4,096 bytes were sent or read. It is unique within the VM.
	// Zero identifies the block's initial content: seeded data, or zeros.
	Value     uint64 `json:"value"`
	Scheduled Time   `json:"scheduled"`
	Sent      Time   `json:"sent"`
	// Ended is the time of the reply, or the time at which the connection ended.
	Ended Time `json:"ended"`
	// Error is set if there was no reply or an error reply. Such a write may take effect.
	Error string `json:"error,omitempty"`
	// Corrupt describes the bytes of a read that match neither the initial content nor a write to
	// this block.
	Corrupt string `json:"corrupt,omitempty"`
	Final   bool   `json:"final,omitempty"`
}

// SeedCheck is a reply to DISK.HASH at the end of the drill. Expected covers the seeded data, with
// each written block replaced by the bytes of its final read.
type SeedCheck struct {
	VM         string `json:"vm"`
	Time       Time   `json:"time"`
	FirstBlock int64  `json:"first_block"`
	BlockCount int64  `json:"block_count"`
	Expected   string `json:"expected"`
	Actual     string `json:"actual"`
}

// Capture summarizes the packets that reached the clients from the VMs' service port.
type Capture struct {
	Flows []PacketFlow `json:"flows"`
	// DroppedCount is the number of packets that the kernel could not hand to the capture.
	DroppedCount int64 `json:"dropped_count"`
}

// PacketFlow covers the packets with one source address and one IPv4 identification, which holds
// the low 16 bits of the sender's epoch.
type PacketFlow struct {
	Address        string `json:"address"`
	Identification uint16 `json:"identification"`
	First          Time   `json:"first"`
	Last           Time   `json:"last"`
	PacketCount    int64  `json:"packet_count"`
}

// LoadError records that the load generator could not do part of its work. It fails the drill.
type LoadError struct {
	Time    Time   `json:"time"`
	VM      string `json:"vm,omitempty"`
	Message string `json:"message"`
}
