package transport

import "sync/atomic"

// Limits on the running handlers of all connections. Further calls fail with ErrOverloaded, unless their connection is within
// its reserve, so that one peer cannot exclude the others.
const (
	maxRunningCalls        = 1 << 14
	maxRunningRequestBytes = 512 << 20
	reservedCallCount      = 64
	reservedRequestBytes   = 1 << 20
)

// callLoad describes running handlers.
type callLoad struct{ callCount, requestBytes int }

func admitsCall(process, connection callLoad) bool {
	isWithinReserve := connection.callCount < reservedCallCount && connection.requestBytes < reservedRequestBytes
	return isWithinReserve || process.callCount < maxRunningCalls && process.requestBytes < maxRunningRequestBytes
}

// handlerLoad is the callLoad of the process. Concurrent connections can each exceed a limit by one call.
type handlerLoad struct{ callCount, requestBytes atomic.Int64 }

func (l *handlerLoad) tryAddCall(connection callLoad, requestBytes int) bool {
	isAdmitted := admitsCall(callLoad{int(l.callCount.Load()), int(l.requestBytes.Load())}, connection)
	if isAdmitted {
		l.callCount.Add(1)
		l.requestBytes.Add(int64(requestBytes))
	}
	return isAdmitted
}

func (l *handlerLoad) removeCall(requestBytes int) {
	l.callCount.Add(-1)
	l.requestBytes.Add(-int64(requestBytes))
}
