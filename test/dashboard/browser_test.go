//go:build cluster

package dashboard

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

const waitTimeout = time.Minute

type parameters = map[string]any

// browser drives one page through the DevTools protocol: NUL-terminated JSON on descriptors 3 and 4.
type browser struct {
	t                 *testing.T
	commands, replies *os.File
	reader            *bufio.Reader
	lastID            int
	sessionID         string
	// problems holds the page's exceptions and log entries, which include policy violations.
	problems []string
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openPage(t *testing.T, url string) *browser {
	profileDirectory, err := os.MkdirTemp("", "evac-browser-") //nolint:usetesting // Chromium's socket paths must be short.
	requireNoError(t, err)
	command := exec.Command(cmp.Or(os.Getenv("EVAC_TEST_BROWSER"), "chromium"), "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--no-proxy-server", "--hide-scrollbars",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--remote-debugging-pipe", "--user-data-dir="+profileDirectory)
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox") // Chromium does not start as root otherwise.
	}
	commandReader, commandWriter, err := os.Pipe()
	requireNoError(t, err)
	defer commandReader.Close()
	replyReader, replyWriter, err := os.Pipe()
	requireNoError(t, err)
	defer replyWriter.Close()
	command.Env = append(os.Environ(), "TMPDIR="+profileDirectory)
	command.ExtraFiles, command.SysProcAttr = []*os.File{commandReader, replyWriter}, &syscall.SysProcAttr{Setpgid: true}
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
		commandWriter.Close()
		replyReader.Close()
		os.RemoveAll(profileDirectory)
	})
	b := &browser{t: t, commands: commandWriter, replies: replyReader, reader: bufio.NewReader(replyReader)}
	var target struct{ TargetID, SessionID string }
	b.callMethod("Target.createTarget", parameters{"url": "about:blank"}, &target)
	b.callMethod("Target.attachToTarget", parameters{"targetId": target.TargetID, "flatten": true}, &target)
	b.sessionID = target.SessionID
	b.callMethod("Runtime.enable", nil, nil)
	b.callMethod("Log.enable", nil, nil)
	b.setViewport(1440, 900)
	b.callMethod("Page.navigate", parameters{"url": url}, nil)
	return b
}

func (b *browser) callMethod(method string, arguments parameters, result any) {
	b.t.Helper()
	b.lastID++
	request := parameters{"id": b.lastID, "method": method}
	if arguments != nil {
		request["params"] = arguments
	}
	if b.sessionID != "" {
		request["sessionId"] = b.sessionID
	}
	data, err := json.Marshal(request)
	requireNoError(b.t, err)
	_, err = b.commands.Write(append(data, 0))
	requireNoError(b.t, err)
	requireNoError(b.t, b.replies.SetReadDeadline(time.Now().Add(waitTimeout)))
	for {
		data, err := b.reader.ReadBytes(0)
		requireNoError(b.t, err)
		var message struct {
			ID                    int
			Method                string
			Params, Result, Error json.RawMessage
		}
		requireNoError(b.t, json.Unmarshal(bytes.TrimSuffix(data, []byte{0}), &message))
		if message.Method == "Runtime.exceptionThrown" || message.Method == "Log.entryAdded" {
			b.problems = append(b.problems, string(message.Params))
		}
		if message.ID != b.lastID {
			continue
		}
		if message.Error != nil {
			b.t.Fatalf("%s: %s", method, message.Error)
		}
		if result != nil {
			requireNoError(b.t, json.Unmarshal(message.Result, result))
		}
		return
	}
}

func (b *browser) setViewport(width, height int) {
	b.callMethod("Emulation.setDeviceMetricsOverride", parameters{"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false}, nil)
}

// evaluateScript returns the value of expression as text.
func (b *browser) evaluateScript(expression string) string {
	b.t.Helper()
	var reply struct {
		Result struct {
			Value       any
			Description string
		}
	}
	b.callMethod("Runtime.evaluate", parameters{"expression": expression, "returnByValue": true, "awaitPromise": true}, &reply)
	if reply.Result.Value == nil {
		return reply.Result.Description
	}
	return fmt.Sprint(reply.Result.Value)
}

// waitUntilEqual waits until expression has the expected value.
func (b *browser) waitUntilEqual(expression string, expected any) {
	b.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		actual := b.evaluateScript(expression)
		if actual == fmt.Sprint(expected) {
			return
		}
		if time.Now().After(deadline) {
			b.saveScreenshot("failure")
			b.t.Fatalf("%s is %q, expected %v; problems: %v", expression, actual, expected, b.problems)
		}
	}
}

func (b *browser) waitUntilCount(selector string, expected int) {
	b.t.Helper()
	b.waitUntilEqual(fmt.Sprintf("document.querySelectorAll(%q).length", selector), expected)
}

func (b *browser) waitUntilContains(selector, text string) {
	b.t.Helper()
	b.waitUntilEqual(fmt.Sprintf("document.querySelector(%q).textContent.includes(%q)", selector, text), true)
}

func (b *browser) requireNoProblems() {
	b.t.Helper()
	if len(b.problems) > 0 {
		b.t.Fatalf("the page reported: %v", b.problems)
	}
}

func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	var screenshot struct{ Data []byte }
	b.callMethod("Page.captureScreenshot", parameters{"captureBeyondViewport": true}, &screenshot)
	requireNoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), screenshot.Data, 0o600))
}
