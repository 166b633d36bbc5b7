package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern     = regexp.MustCompile("`[^`\n]*`")
	markdownLinkPattern = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	// anchorOmissionPattern matches what GitHub drops from a heading to form its anchor.
	anchorOmissionPattern = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
	// sourceLinkPattern matches a reference to a page from any other kind of file.
	sourceLinkPattern = regexp.MustCompile(`\b(?:docs|journal)/[\w/.-]+\.md(?:#[\w-]+)?`)
)

func readText(t *testing.T, name string) string {
	t.Helper()
	data, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// listFiles omits the directories that builds and tools create.
func listFiles(t *testing.T) (names []string) {
	ignored := strings.Fields(strings.ReplaceAll(readText(t, ".gitignore"), "/", "") + " .git")
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(ignored, name) {
			return fs.SkipDir
		} else if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

// listLinks returns the targets of the local links in text, relative to the repository's root.
func listLinks(name, text string) (targets []string) {
	if !utf8.ValidString(text) {
		return nil
	} else if path.Ext(name) != ".md" {
		return sourceLinkPattern.FindAllString(text, -1)
	}
	text = codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(text, ""), "")
	for _, match := range markdownLinkPattern.FindAllStringSubmatch(text, -1) {
		if target := match[1]; strings.HasPrefix(target, "#") {
			targets = append(targets, name+target)
		} else if !strings.Contains(target, "://") {
			targets = append(targets, path.Join(path.Dir(name), target))
		}
	}
	return targets
}

func listAnchors(text string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(text, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorOmissionPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksHaveTargets(t *testing.T) {
	linkCount := 0
	for _, name := range listFiles(t) {
		for _, target := range listLinks(name, readText(t, name)) {
			linkCount++
			file, anchor, hasAnchor := strings.Cut(target, "#")
			if _, err := fs.Stat(repository, file); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, file)
			} else if hasAnchor && path.Ext(file) == ".md" && !slices.Contains(listAnchors(readText(t, file)), anchor) {
				t.Errorf("%s links to %s, which has no heading with the anchor %q", name, file, anchor)
			}
		}
	}
	if linkCount == 0 {
		t.Error("the repository has no links, expected those of the README")
	}
}
