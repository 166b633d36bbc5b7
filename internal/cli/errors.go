package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"evac/api/client"
	"evac/internal/format/version"
)

// The exit statuses. exitStatusHelp describes them.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitNotFound    = 3
	exitConflict    = 4
	exitNoCapacity  = 5
	exitUnavailable = 6
	exitDenied      = 7
	exitAtRisk      = 8
	exitInterrupted = 130
)

const exitStatusHelp = `Exit status:
  0    success
  1    any other failure
  2    invalid argument, flag or file
  3    no such VM, host or zone
  4    refused in the current state, or not confirmed
  5    not enough memory, disk or addresses
  6    no answer, or --timeout; a change may have taken effect
  7    invalid or insufficient credentials
  8    the command ran and found a risk or a loss (status --check, host plan, drain, revoke, doctor)
  130  interrupted`

// exitError is an error that determines the exit status.
type exitError struct {
	error
	code int
}

func (e exitError) ExitCode() int { return e.code }

func (e exitError) Unwrap() error { return e.error }

func newExitError(code int, format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), code}
}

// apiErrorClasses gives the exit status and the next step for the codes of the API.
var apiErrorClasses = map[connect.Code]struct {
	status int
	advice string
}{
	connect.CodeInvalidArgument:    {exitUsage, ""},
	connect.CodeNotFound:           {exitNotFound, "see evac vm list or evac host list"},
	connect.CodeAlreadyExists:      {exitConflict, "compare it with evac vm show; evac vm update changes labels, priority, anti-affinity and the probe"},
	connect.CodeFailedPrecondition: {exitConflict, ""},
	connect.CodeAborted:            {exitConflict, "see evac events for the cause"},
	connect.CodeResourceExhausted:  {exitNoCapacity, "add or uncordon hosts, or free some capacity; see evac host list"},
	connect.CodeUnavailable:        {exitUnavailable, "check evac status, and repeat the command; a change may have taken effect"},
	connect.CodeDeadlineExceeded:   {exitUnavailable, "check evac status, or raise --timeout; a change may have taken effect"},
	connect.CodeUnauthenticated:    {exitDenied, "issue new credentials on any node with evac credentials create"},
	connect.CodePermissionDenied:   {exitDenied, "issue them on any node with evac credentials create --role admin"},
	connect.CodeCanceled:           {exitInterrupted, ""},
}

// formatError omits the code that an API error puts before its message.
func formatError(err error) string {
	if apiError, ok := errors.AsType[*connect.Error](err); ok {
		return strings.Replace(err.Error(), apiError.Error(), apiError.Message(), 1)
	}
	return err.Error()
}

// classifyError returns the exit status for err, and the next step unless err names one.
func classifyError(err error) (status int, advice string) {
	var coded interface{ ExitCode() int }
	if errors.As(err, &coded) {
		return coded.ExitCode(), ""
	}
	if errors.Is(err, version.ErrUnsupported) {
		return exitUsage, ""
	}
	code := connect.CodeOf(err)
	if errors.Is(err, context.DeadlineExceeded) {
		code = connect.CodeDeadlineExceeded
	} else if errors.Is(err, context.Canceled) {
		code = connect.CodeCanceled
	}
	class, ok := apiErrorClasses[code]
	switch message := err.Error(); {
	case !ok:
		return exitFailed, ""
	case client.GetRefusal(err) != "":
		return class.status, "check the current state, and repeat the command"
	case code == connect.CodeUnavailable && !connect.IsWireError(err):
		return class.status, "check that an agent runs at --server (its --listen port plus 3), and that --credentials belongs to its cluster"
	case strings.Contains(message, "see evac ") || strings.Contains(message, "run evac "):
		return class.status, ""
	}
	return class.status, class.advice
}

// newIncompleteListError returns nil if unavailableShards is empty.
func newIncompleteListError(unavailableShards []int32) error {
	if len(unavailableShards) == 0 {
		return nil
	}
	return newExitError(exitUnavailable, "the list is incomplete, because catalog shards %v are unavailable; see evac status", unavailableShards)
}
