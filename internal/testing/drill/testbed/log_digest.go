package testbed

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"evac/internal/testing/drill/history"
)

const (
	// maxDigestMessages bounds the distinct messages of a machine. Further ones are counted as otherMessages.
	maxDigestMessages = 200
	otherMessages     = "(other messages)"
	maxLogLineBytes   = 16 << 20
)

var (
	logLinePattern = regexp.MustCompile(`^(?:time=\S+ level=(INFO|WARN|ERROR) msg=("(?:[^"\\]|\\.)*"|\S+)|(panic: |fatal error: ).*)`)
	numberPattern  = regexp.MustCompile(`\b[0-9a-f]*[0-9][0-9a-f]*\b`)
)

// logDigest is indexed by level and message.
type logDigest map[[2]string]history.LogMessage

// addLog counts the lines of slog's text format, and the first lines of crashes. Numbers in a message are replaced by N.
func (d logDigest) addLog(name string, log io.Reader) error {
	scanner := bufio.NewScanner(log)
	scanner.Buffer(nil, maxLogLineBytes)
	for scanner.Scan() {
		match := logLinePattern.FindStringSubmatch(scanner.Text())
		if match == nil {
			continue
		}
		message := cmp.Or(match[2], match[0])
		if unquoted, err := strconv.Unquote(message); err == nil {
			message = unquoted
		}
		key := [2]string{cmp.Or(match[1], "ERROR"), fmt.Sprintf("%.120s", numberPattern.ReplaceAllString(message, "N"))}
		if _, exists := d[key]; !exists && len(d) >= maxDigestMessages {
			key[1] = otherMessages
		}
		counted, exists := d[key]
		if !exists {
			counted = history.LogMessage{Level: key[0], Message: key[1], Example: fmt.Sprintf("%s: %.400s", name, scanner.Text())}
		}
		counted.LineCount++
		d[key] = counted
	}
	return scanner.Err()
}

// DigestLogs implements Controller.
func (l *Local) DigestLogs() ([]history.LogMessage, error) {
	entries, err := os.ReadDir(l.config.LogDirectory)
	digest := logDigest{}
	for _, entry := range entries {
		name, isLog := strings.CutSuffix(entry.Name(), ".log")
		if node, err := l.getNode(name); !isLog || err != nil || node.isRemote {
			continue // An earlier drill may have left it.
		}
		file, openErr := os.Open(filepath.Join(l.config.LogDirectory, entry.Name()))
		if err = errors.Join(err, openErr); openErr == nil {
			err = errors.Join(err, digest.addLog(name, file), file.Close())
		}
	}
	return slices.Collect(maps.Values(digest)), err
}
