package units

import (
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestParseAcceptsUnambiguousSpellings(t *testing.T) {
	for text, expected := range map[string]int64{"4 GiB": 4 << 30, "4gib": 4 << 30, "4Gi": 4 << 30, "512 mi": 512 << 20, "4GB": 4e9, "4096": 4096, "1.5KiB": 1536, "0": 0} {
		if actual, err := ParseBytes(text); err != nil || actual != expected {
			t.Errorf("ParseBytes(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for text, expected := range map[string]int64{"25Gbit": 3125e6, "25 Gbit/s": 3125e6, "10MiB/s": 10 << 20, "97656250bit": 12207031, "0": 0} {
		if actual, err := ParseRate(text); err != nil || actual != expected {
			t.Errorf("ParseRate(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
}

func TestParseExplainsInvalidSpellings(t *testing.T) {
	for text, expected := range map[string]string{
		"4G": "ambiguous", "4Gb": "ambiguous", "4Gbit": "unknown", "-1": "non-negative", "": "number", "9000PiB": "exceeds", "0.5": "less than one",
	} {
		if _, err := ParseBytes(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseBytes(%q) returned error %v, expected %q", text, err, expected)
		}
	}
	for text, expected := range map[string]string{"25": "missing", "25G": "ambiguous", "25Gi": "ambiguous", "25Gbps": "ambiguous", "25gb/s": "ambiguous"} {
		if _, err := ParseRate(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseRate(%q) returned error %v, expected %q", text, err, expected)
		}
	}
}

func TestParseBytesWithUnitRefusesBareNumber(t *testing.T) {
	for text, isValid := range map[string]bool{"20480": false, " 1.5 ": false, "20480B": true, "20Gi": true, "0": true, "4G": false} {
		if _, err := ParseBytesWithUnit(text); (err == nil) != isValid {
			t.Errorf("ParseBytesWithUnit(%q) returned error %v, expected valid=%t", text, err, isValid)
		}
	}
}

func TestParseInvertsFormatWithinRounding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Int64Range(0, 1<<60).Draw(t, "value")
		for text, parse := range map[string]func(string) (int64, error){FormatBytes(value): ParseBytes, FormatRate(value): ParseRate} {
			if actual, err := parse(text); err != nil || math.Abs(float64(actual-value)) > 1+0.005*float64(value) {
				t.Errorf("%q parsed as %d with error %v, expected about %d", text, actual, err, value)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add("1.5 GiB/s")
	f.Fuzz(func(t *testing.T, text string) {
		size, _ := ParseBytes(text)
		if rate, _ := ParseRate(text); size < 0 || rate < 0 {
			t.Errorf("%q parsed as size %d and rate %d", text, size, rate)
		}
	})
}
