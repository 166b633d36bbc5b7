package provider

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

// The values of Request.Method.
const (
	MethodListOfferings     = "list_offerings"
	MethodLaunchInstances   = "launch_instances"
	MethodListInstances     = "list_instances"
	MethodTerminateInstance = "terminate_instance"
)

const (
	maxMessageBytes = 16 << 20
	// commandExitDelay bounds the wait for the pipes that a command's children have inherited.
	commandExitDelay = time.Second
)

// Request is what a provider in another process reads.
type Request struct {
	Method     string         `json:"method"`
	Pool       Pool           `json:"pool"`
	Launch     *LaunchRequest `json:"launch,omitempty"`
	InstanceID string         `json:"instance_id,omitempty"`
}

// Response is what it writes. Error means an unknown outcome.
type Response struct {
	LaunchResult
	Offerings []Offering `json:"offerings,omitempty"`
	Error     string     `json:"error,omitempty"`
	// IsThrottled marks Error as ErrThrottled.
	IsThrottled bool `json:"throttled,omitempty"`
}

// remote is a Provider that exchanges one encoded Request for one encoded Response.
type remote func(ctx context.Context, request []byte) ([]byte, error)

// NewExec returns the provider that runs the program at path for each call, with the request on its standard input.
func NewExec(path string) Provider {
	return remote(func(ctx context.Context, request []byte) ([]byte, error) {
		command := exec.CommandContext(ctx, path)
		command.Stdin, command.WaitDelay, command.SysProcAttr = bytes.NewReader(request), commandExitDelay, &syscall.SysProcAttr{Setpgid: true}
		command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
		output, err := command.Output()
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
			err = fmt.Errorf("%s: %w: %.300s", path, err, strings.TrimSpace(string(exit.Stderr)))
		}
		return output, err
	})
}

// NewSocket returns the provider that calls ServeSocket at the Unix socket at path.
func NewSocket(path string) Provider {
	return remote(func(ctx context.Context, request []byte) ([]byte, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		if _, err := conn.Write(request); err != nil {
			return nil, err
		}
		return io.ReadAll(io.LimitReader(conn, maxMessageBytes))
	})
}

func (r remote) sendRequest(ctx context.Context, request Request) (response Response, err error) {
	data, err := json.Marshal(request)
	if err == nil {
		data, err = r(ctx, data)
	}
	if err != nil {
		return response, err
	}
	// A misspelled key would read as a launch without instances.
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&response); err != nil {
		return Response{}, fmt.Errorf("the response to %s is not the expected JSON object: %w", request.Method, err)
	} else if response.Error != "" && response.IsThrottled {
		return Response{}, fmt.Errorf("%s: %w: %.300s", request.Method, ErrThrottled, response.Error)
	} else if response.Error != "" {
		return Response{}, fmt.Errorf("%s: %.300s", request.Method, response.Error)
	}
	return response, nil
}

func (r remote) ListOfferings(ctx context.Context, pool Pool) ([]Offering, error) {
	response, err := r.sendRequest(ctx, Request{Method: MethodListOfferings, Pool: pool})
	return response.Offerings, err
}

func (r remote) LaunchInstances(ctx context.Context, pool Pool, request LaunchRequest) (LaunchResult, error) {
	response, err := r.sendRequest(ctx, Request{Method: MethodLaunchInstances, Pool: pool, Launch: &request})
	return response.LaunchResult, err
}

func (r remote) ListInstances(ctx context.Context, pool Pool) ([]Instance, error) {
	response, err := r.sendRequest(ctx, Request{Method: MethodListInstances, Pool: pool})
	return response.Instances, err
}

func (r remote) TerminateInstance(ctx context.Context, pool Pool, id string) error {
	_, err := r.sendRequest(ctx, Request{Method: MethodTerminateInstance, Pool: pool, InstanceID: id})
	return err
}

// ServeRequest reads one request from input, and writes the response of target to output.
func ServeRequest(ctx context.Context, target Provider, input io.Reader, output io.Writer) error {
	var request Request
	var response Response
	err := json.NewDecoder(io.LimitReader(input, maxMessageBytes)).Decode(&request)
	switch {
	case err != nil:
	case request.Method == MethodListOfferings:
		response.Offerings, err = target.ListOfferings(ctx, request.Pool)
	case request.Method == MethodLaunchInstances && request.Launch != nil:
		response.LaunchResult, err = target.LaunchInstances(ctx, request.Pool, *request.Launch)
	case request.Method == MethodListInstances:
		response.Instances, err = target.ListInstances(ctx, request.Pool)
	case request.Method == MethodTerminateInstance:
		err = target.TerminateInstance(ctx, request.Pool, request.InstanceID)
	default:
		err = fmt.Errorf("method %.40q is unknown or lacks its argument", request.Method)
	}
	if err != nil {
		response = Response{Error: strings.TrimPrefix(err.Error(), ErrThrottled.Error()+": "), IsThrottled: errors.Is(err, ErrThrottled)}
	}
	return json.NewEncoder(output).Encode(response)
}

// ServeSocket answers one request per connection until ctx ends, and then closes listener.
func ServeSocket(ctx context.Context, target Provider, listener net.Listener) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		handlers.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			_ = ServeRequest(ctx, target, conn, conn) // The caller treats a missing response as an unknown outcome.
		})
	}
}
