package apiserver

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
)

const (
	// maxRequestDelay is the longest known delay after which a change is still made. Its sender may
	// have given up since, and made later changes through another agent.
	maxRequestDelay = time.Second
	// backlogDuration is how long after a stall a request may still come from a socket's buffer.
	backlogDuration = time.Second
)

type arrivalKey struct{}

// arrival bounds the time at which a request was sent, on the agent's clock alone.
type arrival struct {
	connection *connection
	time       time.Time
	// earliestSendTime is the time of the connection's previous response, or else of its opening.
	earliestSendTime time.Time
	// isConnectionNew is true if the client opened the connection in order to send this request.
	isConnectionNew bool
	// stallID is set if the request repeats one that was refused because of that stall.
	stallID string
}

func recordArrival(ctx context.Context, header http.Header) context.Context {
	a := getArrival(ctx)
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		a.connection, a.earliestSendTime, a.stallID = c, c.openTime, header.Get(client.HeaderStallID)
		if !c.responseTime.IsZero() {
			a.earliestSendTime = c.responseTime
		}
		// A gRPC channel, which this header identifies, connects before it has a request.
		a.isConnectionNew, c.hasRequest = !c.hasRequest && header.Get("Te") != "trailers", true
	}
	return context.WithValue(ctx, arrivalKey{}, a)
}

// getArrival treats a direct call of a handler as sent now.
func getArrival(ctx context.Context) arrival {
	if a, ok := ctx.Value(arrivalKey{}).(arrival); ok {
		return a
	}
	now := time.Now()
	return arrival{connection: &connection{}, time: now, earliestSendTime: now, isConnectionNew: true}
}

// validateDelay refuses a request that was held up on its way, in the socket's buffer or in its handler.
func (a arrival) validateDelay() error {
	const format = "the request may have been delayed by %v, and was not executed; repeat it"
	if delay := a.time.Sub(a.earliestSendTime); a.isConnectionNew && delay > maxRequestDelay {
		return newRefusal(connect.CodeUnavailable, client.RefusalDelayed, format, delay.Round(time.Millisecond))
	}
	if a.connection.stalls == nil {
		return nil
	}
	stall := a.connection.stalls.getLastStall()
	stallID := strconv.FormatInt(stall.endTime.UnixNano(), 16)
	if stall.endTime.Before(a.connection.openTime) || a.time.Sub(stall.endTime) > backlogDuration || a.stallID == stallID {
		return nil
	}
	err := newRefusal(connect.CodeUnavailable, client.RefusalDelayed, format, stall.duration.Round(time.Millisecond))
	err.Meta().Set(client.HeaderStallID, stallID)
	return err
}
