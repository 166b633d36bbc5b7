package multiraft

import (
	"context"
	"fmt"
	"log/slog"
)

// libraryLogger adapts slog to the loggers of Raft and Pebble. Fatal errors panic instead of
// exiting, so that the caller can confine them to one replica.
type libraryLogger struct{ logger *slog.Logger }

// levelTrace is for the per-message output of the libraries.
const levelTrace = slog.LevelDebug - 4

func (l libraryLogger) logMessage(level slog.Level, format string, arguments ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, fmt.Sprintf(format, arguments...))
	}
}

func (l libraryLogger) Debug(v ...any)              { l.logMessage(levelTrace, "%v", v) }
func (l libraryLogger) Debugf(f string, v ...any)   { l.logMessage(levelTrace, f, v...) }
func (l libraryLogger) Info(v ...any)               { l.logMessage(levelTrace, "%v", v) }
func (l libraryLogger) Infof(f string, v ...any)    { l.logMessage(levelTrace, f, v...) }
func (l libraryLogger) Warning(v ...any)            { l.logMessage(slog.LevelDebug, "%v", v) }
func (l libraryLogger) Warningf(f string, v ...any) { l.logMessage(slog.LevelDebug, f, v...) }
func (l libraryLogger) Error(v ...any)              { l.logMessage(slog.LevelError, "%v", v) }
func (l libraryLogger) Errorf(f string, v ...any)   { l.logMessage(slog.LevelError, f, v...) }
func (l libraryLogger) Fatal(v ...any)              { panic(fmt.Sprint(v...)) }
func (l libraryLogger) Fatalf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
func (l libraryLogger) Panic(v ...any)              { panic(fmt.Sprint(v...)) }
func (l libraryLogger) Panicf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
