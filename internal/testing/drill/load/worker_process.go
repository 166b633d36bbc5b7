package load

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"

	"evac/internal/testing/drill/history"
)

// workerProcess is the Generator's handle of a worker.
type workerProcess struct {
	process  *exec.Cmd
	commands *queue[command]
	killed   atomic.Bool
	// exited is closed after the process was reaped and exitError was set.
	exited    chan struct{}
	exitError error

	// Generator.mu guards these reservations.
	sessionCount, connectionCount int

	mu      sync.Mutex
	lastID  uint64
	waiters map[uint64]chan string
}

type pendingReply struct {
	worker *workerProcess
	// errorText receives commandReply.Error.
	errorText chan string
}

func startWorkerProcess(config Config) (*workerProcess, error) {
	process := exec.Command(config.WorkerCommand[0], config.WorkerCommand[1:]...)
	// Few threads keep a worker from competing with the cluster for cores.
	process.Env = append(os.Environ(), "GOMAXPROCS=3", "GOGC=200")
	process.Stderr = config.WorkerLog
	input, err := process.StdinPipe()
	if err != nil {
		return nil, fmt.Errorf("start worker: %w", err)
	}
	output, err := process.StdoutPipe()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start worker: %w", err), input.Close())
	}
	start := config.StartWorker
	if start == nil {
		start = (*exec.Cmd).Start
	}
	if err := start(process); err != nil {
		_, _ = input.Close(), output.Close()
		return nil, fmt.Errorf("start worker %q: %w", config.WorkerCommand, err)
	}
	w := &workerProcess{process: process, commands: newQueue[command](), exited: make(chan struct{}), waiters: map[uint64]chan string{}}
	go w.writeCommands(input)
	go func() {
		readError := w.readOutput(output, config.History)
		_ = process.Process.Kill() // The worker has usually exited already.
		w.exitError = fmt.Errorf("load worker %d ended: %w", process.Process.Pid, errors.Join(readError, process.Wait()))
		if !w.killed.Load() {
			config.History.Append(history.LoadError{Time: history.Now(), Message: w.exitError.Error()})
		}
		close(w.exited)
	}()
	return w, nil
}

func (w *workerProcess) writeCommands(input io.Writer) {
	encoder := json.NewEncoder(input)
	for {
		commands, open := w.commands.popAll(w.exited)
		if !open {
			return
		}
		for _, next := range commands {
			if encoder.Encode(next) != nil {
				_ = w.process.Process.Kill() // The reader of the output reports the exit.
				return
			}
		}
	}
}

// readOutput returns the error, or io.EOF, that ended the worker's output.
func (w *workerProcess) readOutput(output io.Reader, writer *history.Writer) error {
	scanner := bufio.NewScanner(output)
	scanner.Buffer(make([]byte, 1<<16), history.MaxLineBytes)
	for scanner.Scan() {
		var reply commandReply
		switch line := scanner.Bytes(); {
		case len(line) > 1 && line[0] == recordPrefix && line[len(line)-1] == '}':
			writer.AppendLine(line[1:])
		case len(line) > 1 && line[0] == replyPrefix && json.Unmarshal(line[1:], &reply) == nil:
			w.mu.Lock()
			waiter := w.waiters[reply.ID]
			delete(w.waiters, reply.ID)
			w.mu.Unlock()
			if waiter != nil {
				waiter <- reply.Error
			}
		default:
			return fmt.Errorf("invalid output line %.80q", line)
		}
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	return io.EOF
}

// sendCommand queues a command. The worker applies commands in order.
func (w *workerProcess) sendCommand(next command) pendingReply {
	reply := pendingReply{worker: w, errorText: make(chan string, 1)}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastID++
	next.Version, next.ID = protocolVersion, w.lastID
	w.waiters[next.ID] = reply.errorText
	w.commands.push(next)
	return reply
}

func waitForReplies(ctx context.Context, replies ...pendingReply) error {
	var failures []error
	for _, reply := range replies {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-reply.worker.exited:
			failures = append(failures, reply.worker.exitError)
		case text := <-reply.errorText:
			if text != "" {
				failures = append(failures, errors.New(text))
			}
		}
	}
	return errors.Join(failures...)
}

func (w *workerProcess) kill() {
	w.killed.Store(true)
	_ = w.process.Process.Kill() // The only error is that the process has already exited.
	<-w.exited
}
