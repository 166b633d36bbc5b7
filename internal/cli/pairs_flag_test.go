package cli

import (
	"maps"
	"strings"
	"testing"
)

func TestPairsKeepTheirValues(t *testing.T) {
	for text, expected := range map[string]map[string]string{
		`motd=say "hello"`: {"motd": `say "hello"`}, `zones=a,b`: {"zones": "a,b"}, `a=1,b=2`: {"a": "1", "b": "2"},
		`"append=console=ttyS0,115200"`: {"append": "console=ttyS0,115200"}, `"a=1"`: {"a": "1"},
		"a=5\r\nb=6\n": {"a": "5", "b": "6"}, "a=x \"y\"\nb=6": {"a": `x "y"`, "b": "6"},
	} {
		var pairs map[string]string
		if err := newPairsFlag(&pairs).Set(text); err != nil || !maps.Equal(pairs, expected) {
			t.Errorf("%s yields %v and the error %v, expected %v", text, pairs, err, expected)
		}
	}
}

func TestSelectorWithTwoValuesOfOneLabelIsRefused(t *testing.T) {
	for _, command := range []string{"list", "stop"} {
		if _, stderr := runCommand(t, 2, "vm", command, "-l", "app=x", "-l", "app=y"); !strings.Contains(stderr, "cannot be both") {
			t.Errorf("vm %s printed %q", command, stderr)
		}
	}
}

func FuzzPairsFlag(f *testing.F) {
	f.Add(`a=1,"b=2,3"`)
	f.Fuzz(func(t *testing.T, text string) {
		var pairs map[string]string
		if newSelectorFlag(&pairs).Set(text) == nil && len(pairs) == 0 {
			t.Errorf("%q is accepted as a selector of every VM", text)
		}
	})
}

func TestOptionValueKeepsItsCommas(t *testing.T) {
	for text, expected := range map[string]map[string]string{
		"append=console=ttyS0,115200 root=/dev/vda": {"append": "console=ttyS0,115200 root=/dev/vda"},
		"append=console=ttyS0,115200n8,cpus=2":      {"append": "console=ttyS0,115200n8", "cpus": "2"},
		`"append=a=b,c",cpus=2`:                     {"append": "a=b,c", "cpus": "2"},
		`"append=a=b,c=d",cpus=2`:                   {"append": "a=b,c=d", "cpus": "2"},
	} {
		var pairs map[string]string
		if err := newOptionsFlag(&pairs).Set(text); err != nil || !maps.Equal(pairs, expected) {
			t.Errorf("%q gives %v with error %v, expected %v", text, pairs, err, expected)
		}
	}
}

func TestOptionValueKeepsItsQuotes(t *testing.T) {
	for text, expected := range map[string]map[string]string{
		`append=console=ttyS0 acpi_osi="Windows 2020"`: {"append": `console=ttyS0 acpi_osi="Windows 2020"`},
		`append=dyndbg="file a,module=b",cpus=2`:       {"append": `dyndbg="file a,module=b"`, "cpus": "2"},
		`append=a=1,"b",,c`:                            {"append": `a=1,"b",,c`},
		`append=size=5",cpus=2`:                        {"append": `size=5"`, "cpus": "2"},
		`cpus=2,"append=a=b,c=""d"""`:                  {"append": `a=b,c="d"`, "cpus": "2"},
	} {
		var pairs map[string]string
		if err := newOptionsFlag(&pairs).Set(text); err != nil || !maps.Equal(pairs, expected) {
			t.Errorf("%q gives %v with error %v, expected %v", text, pairs, err, expected)
		}
	}
}
