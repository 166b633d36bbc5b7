package cli

import (
	"encoding/csv"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// pairsFlag collects key=value pairs. Unlike pflag's type, it keeps the closing quote of a value.
type pairsFlag struct {
	pairs *map[string]string
	// isSelector refuses a second value for a key, which would otherwise replace the first.
	isSelector bool
	// hasCommaValues makes a comma a part of the value unless the name of a driver option follows it.
	hasCommaValues bool
}

var (
	optionPrefixPattern = regexp.MustCompile(`^[a-z_]+=`)
	// quotedPairPattern matches a pair that is quoted as a whole.
	quotedPairPattern = regexp.MustCompile(`(^|,)"[^"=]*=`)
	// fieldPattern matches the text between two commas or line ends outside of quotes.
	fieldPattern = regexp.MustCompile(`(?:"[^"]*"|[^,\n])*`)
)

func newPairsFlag(pairs *map[string]string) pairsFlag { return pairsFlag{pairs: pairs} }
func newOptionsFlag(pairs *map[string]string) pairsFlag {
	return pairsFlag{pairs: pairs, hasCommaValues: true}
}
func newSelectorFlag(pairs *map[string]string) pairsFlag {
	return pairsFlag{pairs: pairs, isSelector: true}
}

func (pairsFlag) Type() string { return "stringToString" }

func (f pairsFlag) String() string {
	var texts []string
	for _, key := range slices.Sorted(maps.Keys(*f.pairs)) {
		texts = append(texts, key+"="+(*f.pairs)[key])
	}
	return strings.Join(texts, ",")
}

// splitPairs reads text as CSV, except that quotes around less than a pair are a part of its value.
func splitPairs(text string) ([]string, error) {
	switch {
	case strings.Count(text, "=") <= 1 && !strings.HasPrefix(text, `"`):
		return []string{text}, nil
	case strings.Contains(text, `"`) && !quotedPairPattern.MatchString(text):
		return fieldPattern.FindAllString(text, -1), nil
	}
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	return slices.Concat(records...), err
}

func (f pairsFlag) Set(text string) error {
	fields, err := splitPairs(text)
	if err != nil {
		return err
	}
	if *f.pairs == nil {
		*f.pairs = map[string]string{}
	}
	if f.hasCommaValues {
		fields = joinValueParts(fields)
	}
	for _, field := range fields {
		key, value, ok := strings.Cut(field, "=")
		if key = strings.TrimSpace(key); !ok || strings.HasSuffix(key, "!") || f.isSelector && strings.HasPrefix(value, "=") {
			return fmt.Errorf("%s must be formatted as key=value", field)
		}
		if previous, exists := (*f.pairs)[key]; exists && previous != value && f.isSelector {
			return fmt.Errorf("a VM must have all selected labels, but label %s cannot be both %q and %q", key, previous, value)
		}
		(*f.pairs)[key] = value
	}
	return nil
}

// joinValueParts appends each field that does not begin an option to the field before it.
func joinValueParts(fields []string) (joined []string) {
	for _, field := range fields {
		if len(joined) == 0 || optionPrefixPattern.MatchString(field) {
			joined = append(joined, field)
		} else {
			joined[len(joined)-1] += "," + field
		}
	}
	return joined
}

// keysFlag collects the keys of pairs, which commas separate.
type keysFlag []string

func (*keysFlag) Type() string     { return "keys" }
func (f *keysFlag) String() string { return strings.Join(*f, ",") }

func (f *keysFlag) Set(text string) error {
	for key := range strings.SplitSeq(text, ",") {
		if strings.Contains(key, "=") {
			return fmt.Errorf("%s must be a key without a value", key)
		}
		*f = append(*f, strings.TrimSpace(key))
	}
	return nil
}
