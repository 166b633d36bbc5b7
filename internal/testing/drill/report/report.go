package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"evac/internal/testing/drill/checker"
)

// Names of the files that WriteFiles writes.
const (
	JSONFileName     = "report.json"
	HTMLFileName     = "report.html"
	MarkdownFileName = "report.md"
)

// FileNames lists them all.
var FileNames = []string{JSONFileName, HTMLFileName, MarkdownFileName}

// WriteFiles writes the report to outputDirectory, which must exist.
func WriteFiles(outputDirectory string, result *checker.Result) error {
	return errors.Join(
		writeFile(filepath.Join(outputDirectory, JSONFileName), result, WriteJSON),
		writeFile(filepath.Join(outputDirectory, HTMLFileName), result, WriteHTML),
		writeFile(filepath.Join(outputDirectory, MarkdownFileName), result, WriteMarkdown),
	)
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
