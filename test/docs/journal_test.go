package docs

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

const (
	indexPath = "journal/README.md"
	// indexMarker ends the part of the index that is written by hand.
	indexMarker = "<!-- Generated from here on by: go test ./test/docs -update -->\n"
)

var updatesIndex = flag.Bool("update", false, "rewrite "+indexPath)

func formatIndex(t *testing.T) string {
	if misplaced, _ := fs.Glob(repository, "journal/*.md"); len(misplaced) != 1 {
		t.Errorf("journal/ has the files %q, expected only its index beside the directories of the subjects", misplaced)
	}
	names, _ := fs.Glob(repository, "journal/*/*.md") // The pattern is valid.
	var index strings.Builder
	previousSubject := ""
	for _, name := range names {
		link := strings.TrimPrefix(name, "journal/")
		if subject := path.Dir(link); subject != previousSubject {
			fmt.Fprintf(&index, "\n## %s%s\n\n", strings.ToUpper(subject[:1]), subject[1:])
			previousSubject = subject
		}
		firstLine, _, _ := strings.Cut(readText(t, name), "\n")
		title, hasTitle := strings.CutPrefix(firstLine, "# ")
		if !hasTitle {
			t.Errorf("%s begins with %q, expected a title", name, firstLine)
		}
		fmt.Fprintf(&index, "- [%s](%s)\n", title, link)
	}
	return index.String()
}

func TestJournalIndexIsCurrent(t *testing.T) {
	stored := readText(t, indexPath)
	introduction, _, _ := strings.Cut(stored, indexMarker)
	if expected := introduction + indexMarker + formatIndex(t); *updatesIndex {
		if err := os.WriteFile("../../"+indexPath, []byte(expected), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if stored != expected {
		t.Errorf("%s differs from the entries; run go test ./test/docs -update", indexPath)
	}
}
