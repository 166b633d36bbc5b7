package history

import (
	"encoding/binary"
	"fmt"
)

// RequestKind says why a request was sent.
type RequestKind uint8

// Kinds of requests. All but KindCounter are VM.SEQ commands.
const (
	// KindLoad is a request of the scenario's open-loop load.
	KindLoad RequestKind = iota
	// KindProbe is a request on a probe connection.
	KindProbe
	// KindCheck identifies the guest behind a connection, or tests an idle connection.
	KindCheck
	// KindCounter is an INCR of a key that only its connection uses.
	KindCounter
	kindCount
)

// RequestOutcome says how a request ended.
type RequestOutcome uint8

// Outcomes of requests.
const (
	// OutcomeReplied means that the reply was well formed and had the payload of the request.
	OutcomeReplied RequestOutcome = iota
	// OutcomeWrongReply means that the reply was an error, was malformed or had another payload.
	OutcomeWrongReply
	// OutcomeUnanswered means that the connection ended first.
	OutcomeUnanswered
	// OutcomeNotSent means that no connection was open or that its backlog was full.
	OutcomeNotSent
	outcomeCount
)

// Request is one request and its reply.
type Request struct {
	Connection uint64
	Kind       RequestKind
	Outcome    RequestOutcome
	// Sent is read before the first byte is written; Ended after the last byte of the reply is
	// read, or when the request is given up.
	Scheduled, Sent, Ended Time
	// Expected is the number of such commands sent on the connection, including this one. Actual
	// is the guest's count.
	Expected, Actual uint64
	// BootID and Epoch are zero if the reply does not carry them.
	BootID BootID
	Epoch  uint64
}

// RequestBatch holds requests to one VM. Data is a sequence of requestFieldCount signed varints
// per request, most of them differences from the previous request of the batch.
type RequestBatch struct {
	VM   string `json:"vm"`
	Data []byte `json:"data"`
}

const requestFieldCount = 10

// NewRequestBatch packs requests.
func NewRequestBatch(vm string, requests []Request) RequestBatch {
	data := make([]byte, 0, 24*len(requests))
	var previous Request
	for _, request := range requests {
		for _, field := range [requestFieldCount]int64{
			int64(request.Kind), int64(request.Outcome), int64(request.Connection - previous.Connection),
			int64(request.Scheduled - previous.Scheduled), int64(request.Sent - request.Scheduled),
			int64(request.Ended - request.Sent), int64(request.Expected), int64(request.Actual - request.Expected),
			int64(request.BootID - previous.BootID), int64(request.Epoch - previous.Epoch),
		} {
			data = binary.AppendVarint(data, field)
		}
		previous = request
	}
	return RequestBatch{VM: vm, Data: data}
}

// AppendRequests unpacks the batch and appends its requests to requests.
func (b RequestBatch) AppendRequests(requests []Request) ([]Request, error) {
	var previous Request
	for offset := 0; offset < len(b.Data); {
		var fields [requestFieldCount]int64
		for index := range fields {
			value, length := binary.Varint(b.Data[offset:])
			if length <= 0 {
				return requests, fmt.Errorf("request batch of VM %s: invalid varint at offset %d", b.VM, offset)
			}
			fields[index] = value
			offset += length
		}
		if uint64(fields[0]) >= uint64(kindCount) || uint64(fields[1]) >= uint64(outcomeCount) {
			return requests, fmt.Errorf("request batch of VM %s: invalid kind %d or outcome %d", b.VM, fields[0], fields[1])
		}
		request := Request{
			Kind: RequestKind(fields[0]), Outcome: RequestOutcome(fields[1]),
			Connection: previous.Connection + uint64(fields[2]), Scheduled: previous.Scheduled + Time(fields[3]),
			Expected: uint64(fields[6]), Actual: uint64(fields[6] + fields[7]),
			BootID: previous.BootID + BootID(fields[8]), Epoch: previous.Epoch + uint64(fields[9]),
		}
		request.Sent = request.Scheduled + Time(fields[4])
		request.Ended = request.Sent + Time(fields[5])
		requests = append(requests, request)
		previous = request
	}
	return requests, nil
}
