package cli

import (
	"bytes"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"evac/internal/testing/s3server"
)

func TestInitTestsTheObjectStoreBeforeItCreatesTheCluster(t *testing.T) {
	handler, err := s3server.NewHandler(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	server, directory := httptest.NewServer(handler), t.TempDir()
	defer server.Close()
	url, keyPath := server.URL+"/"+s3server.BucketName, filepath.Join(directory, "key")
	runInit := func(dataName, url string, expectedStatus int, expectedText string) {
		t.Helper()
		var output bytes.Buffer
		dataDirectory := filepath.Join(directory, dataName)
		status := Execute([]string{"init", "--data-dir", dataDirectory, "--object-store", url, "--object-store-key", keyPath}, &output, &output)
		if _, err := os.Stat(dataDirectory); status != expectedStatus || !strings.Contains(output.String(), expectedText) || (err == nil) != (status == 0) {
			t.Fatalf("exit status %d, expected %d and %q; data directory: %v\n%s", status, expectedStatus, expectedText, err, &output)
		}
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_SESSION_TOKEN", "")
	runInit("first", url, exitUsage, "AWS_ACCESS_KEY_ID")
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	runInit("first", "bucket", exitUsage, "expected s3://")
	runInit("first", url+"-missing", exitFailed, "bucket does not exist")
	key, _ := os.ReadFile(keyPath)
	if err := os.WriteFile(keyPath, []byte("\ufeff"+strings.TrimSpace(string(key))+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	runInit("first", url, 0, "Created cluster")
	runInit("second", url, exitFailed, "a new cluster needs a new key file")
}
