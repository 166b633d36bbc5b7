// Package report presents the result of a drill: as report.json for programs, as a verdict for the
// terminal, and as report.html, a single file without scripts or external resources. Names and
// messages come from scenarios and from the cluster, so every format escapes them.
package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"evac/internal/testing/drill/checker"
)

// Names of the files that WriteFiles writes.
const (
	JSONFileName = "report.json"
	HTMLFileName = "report.html"
)

// WriteFiles writes report.json and report.html to outputDirectory, which must exist.
func WriteFiles(outputDirectory string, result *checker.Result) error {
	if err := writeFile(filepath.Join(outputDirectory, JSONFileName), result, WriteJSON); err != nil {
		return err
	}
	return writeFile(filepath.Join(outputDirectory, HTMLFileName), result, WriteHTML)
}

func writeFile(path string, result *checker.Result, write func(io.Writer, *checker.Result) error) error {
	var content bytes.Buffer
	err := write(&content, result)
	if err == nil {
		err = os.WriteFile(path, content.Bytes(), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write report %s: %w", path, err)
	}
	return nil
}

// WriteJSON writes the content of report.json.
func WriteJSON(w io.Writer, result *checker.Result) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}
