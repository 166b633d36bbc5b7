package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"evac/internal/base/logqueue"
	"evac/internal/operator/metrics"
)

// logFlushTimeout is how long an exiting daemon waits for the reader of its log.
const logFlushTimeout = 2 * time.Second

// startDaemon prepares the process of an agent or a gateway. The caller closes the server.
func (f *nodeFlags) startDaemon(command *cobra.Command) (*slog.Logger, *metrics.Server, error) {
	// The end of the log's reader or of the terminal must not end or stop the process.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGTTOU)
	abortOnPanic()
	var logger *slog.Logger
	queue := logqueue.New(command.ErrOrStderr(), func(droppedCount int64) {
		logger.Error("log lines were dropped because standard error did not accept them", "count", droppedCount)
	})
	logger = f.newLogger(queue)
	slog.SetDefault(logger)      // Libraries log through package log.
	command.Root().SetErr(queue) // Execute prints the final error and flushes the queue.
	server, err := f.monitoring.startServer(logger)
	if err == nil {
		server.SetLog(queue)
	}
	return logger, server, err
}

func (f *nodeFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.logLevel}
	if f.logFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options)).With("node", f.name)
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// flushLog waits for the lines that a daemon has queued on output.
func flushLog(output io.Writer) {
	if queue, ok := output.(*logqueue.Writer); ok {
		queue.Flush(logFlushTimeout)
	}
}

// abortOnPanic makes a panic or a fatal runtime error end the process with SIGABRT. Go's default is
// exit status 2, which is exitUsage, and a supervisor may not restart after that. A core file would
// hold the cluster's key and delay the restart, so only GOTRACEBACK=crash allows one.
func abortOnPanic() {
	if os.Getenv("GOTRACEBACK") != "crash" {
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) // Lowering a limit cannot fail.
		debug.SetTraceback("crash")
	}
}
