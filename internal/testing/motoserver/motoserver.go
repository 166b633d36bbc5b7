// Package motoserver runs moto, an emulator of the AWS APIs, on the loopback interface.
package motoserver

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

var endpointPattern = regexp.MustCompile(`Running on (http://127\.0\.0\.1:\d+)`)

// Start returns the URL of an empty emulator, and the environment with which an AWS client uses nothing but that URL.
// It skips the test unless EVAC_TEST_AWS is set, as by make aws-test.
func Start(t *testing.T) (endpoint string, environment []string) {
	t.Helper()
	if os.Getenv("EVAC_TEST_AWS") == "" {
		t.Skip("make aws-test installs moto and runs this test")
	}
	environment = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_REGION=us-east-1", "AWS_DEFAULT_REGION=us-east-1",
	}
	server := exec.CommandContext(t.Context(), "moto_server", "--host", "127.0.0.1", "--port", "0")
	server.Env = environment
	log, err := server.StderrPipe()
	if err == nil {
		err = server.Start()
	}
	if err != nil {
		t.Fatalf("start moto_server: %v", err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // The end of the context has killed it.
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if match := endpointPattern.FindStringSubmatch(lines.Text()); match != nil {
			go func() { _, _ = io.Copy(io.Discard, log) }()
			return match[1], append(environment, "AWS_ENDPOINT_URL="+match[1])
		}
	}
	t.Fatal("moto_server ended without printing its URL")
	return "", nil
}
