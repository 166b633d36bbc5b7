// Package yamlfile reads the YAML files that users write: scenarios, VM manifests and node
// configuration. Unknown and repeated keys are errors, and every error names the file, the line and
// the cause.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// MaxFileBytes has room for a manifest of 15,000 VMs.
const MaxFileBytes = 8 << 20

// ReadFile reads enough of the file at path for ParseDocument.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(file)
}

// Read is like ReadFile for an open file.
func Read(reader io.Reader) ([]byte, error) {
	return io.ReadAll(io.LimitReader(reader, MaxFileBytes+1))
}

// ParseDocument returns the root of the only document in data. Errors call it rootName. The root is
// null if data is empty or invalid.
func (p *Parser) ParseDocument(data []byte, rootName string) Value {
	root := newValue(rootName, &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null", Line: 1})
	if len(data) > MaxFileBytes {
		p.Err = fmt.Errorf("%s: the file is larger than the limit of %d bytes", p.File, MaxFileBytes)
		return root
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	for p.Err == nil {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return root
		case err != nil:
			p.recordSyntaxError(data, err)
		case newValue(rootName, document.Content[0]).IsNull():
		case root.IsNull():
			root = newValue(rootName, document.Content[0])
			p.rejectTags(root.Node)
		default:
			p.RecordError(document.Line, "a second YAML document starts here; %s must be one document", rootName)
		}
	}
	return root
}

// literalTags are those whose text is their value.
var literalTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!null", "!!timestamp", "!!map", "!!seq", "!!merge"}

func (p *Parser) rejectTags(node *yaml.Node) {
	if node.Style&yaml.TaggedStyle != 0 && !slices.Contains(literalTags, node.Tag) {
		p.RecordError(node.Line, "the tag %q is not supported; write the value itself, and quote one that starts with !", node.Tag)
	}
	for _, child := range node.Content {
		p.rejectTags(child)
	}
}

var syntaxErrorPattern = regexp.MustCompile(`^yaml: line (\d+): (.*)$`)

// recordSyntaxError names the cause of the errors that text pasted from a web page gives. The YAML
// library reports them in terms of its tokens.
func (p *Parser) recordSyntaxError(data []byte, err error) {
	for index, line := range strings.Split(string(data), "\n") {
		code, _, _ := strings.Cut(line, "#")
		switch {
		case strings.HasPrefix(code, "```"):
			p.RecordError(index+1, "remove the Markdown code fence")
		case strings.Contains(code, ":\u00a0") || strings.HasPrefix(code, "\u00a0"):
			p.RecordError(index+1, "replace the no-break space (U+00A0) by a space")
		case strings.HasPrefix(code, "\t") && strings.TrimSpace(code) != "":
			p.RecordError(index+1, "indent with spaces, not tabs")
		}
	}
	if match := syntaxErrorPattern.FindStringSubmatch(err.Error()); match != nil {
		line, _ := strconv.Atoi(match[1]) // The pattern admits digits only.
		p.RecordError(line, "%s", match[2])
	} else if p.Err == nil {
		p.Err = fmt.Errorf("%s: %w", p.File, err)
	}
}
