// Package units parses and formats byte counts and data rates, and parses durations.
//
// Decimal prefixes (kB, MB, Gbit) are powers of 1000 and binary prefixes (KiB, MiB) are powers of
// 1024. Case is ignored, except that spellings which could mean two things are errors: a bare
// decimal prefix ("4G"), a lowercase b after an uppercase prefix ("4Gb") and "bps", which means bits in
// networking but bytes in tc(8).
package units

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
)

const (
	prefixLetters    = "kmgtp"
	maxTextLength    = 64
	numberCharacters = "0123456789."
)

// ParseBytes parses a byte count such as "4 GiB", "4Gi", "1.5GB" or "4096". It rounds down.
func ParseBytes(text string) (int64, error) {
	value, err := parseQuantity(text, false)
	if err != nil {
		return 0, fmt.Errorf("size %q: %w", text, err)
	}
	return value, nil
}

// ParseBytesWithUnit is ParseBytes for a size that other systems state in KiB, MiB or GiB. Only zero may omit the unit.
func ParseBytesWithUnit(text string) (int64, error) {
	value, err := ParseBytes(text)
	if number := strings.TrimSpace(text); value != 0 && strings.Trim(number, numberCharacters) == "" {
		return 0, fmt.Errorf("size %q: the unit is missing: write %sMiB, %[2]sGiB, or %[2]sB for bytes", text, number)
	}
	return value, err
}

// ParseRate parses a rate such as "25Gbit", "25Gbit/s" or "10MiB/s" and returns bytes per second.
// Only zero may omit the unit.
func ParseRate(text string) (int64, error) {
	value, err := parseQuantity(strings.TrimSuffix(strings.TrimSpace(text), "/s"), true)
	if err != nil {
		return 0, fmt.Errorf("rate %q: %w", text, err)
	}
	return value, nil
}

func parseQuantity(text string, isRate bool) (int64, error) {
	if len(text) > maxTextLength {
		return 0, fmt.Errorf("length %d exceeds %d characters", len(text), maxTextLength)
	}
	text = strings.TrimSpace(text)
	suffix := strings.TrimLeft(text, numberCharacters)
	number, unit := text[:len(text)-len(suffix)], strings.TrimSpace(suffix)
	value, ok := new(big.Rat).SetString(number)
	if !ok {
		return 0, fmt.Errorf("expected a non-negative number followed by a unit such as %s", getExampleUnits(isRate))
	}
	if unit == "" && isRate && value.Sign() != 0 {
		return 0, fmt.Errorf("the unit is missing: write %sbit/s or %sB/s", number, number)
	}
	unitBits, err := parseUnit(unit, isRate)
	if err != nil {
		return 0, err
	}
	value.Mul(value, big.NewRat(unitBits, 8))
	result := new(big.Int).Quo(value.Num(), value.Denom())
	if !result.IsInt64() {
		return 0, fmt.Errorf("the value exceeds %d bytes", int64(math.MaxInt64))
	}
	if result.Sign() == 0 && value.Sign() != 0 {
		return 0, fmt.Errorf("%s %s is less than one byte", number, unit)
	}
	return result.Int64(), nil
}

// parseUnit returns the size of unit in bits.
func parseUnit(unit string, isRate bool) (int64, error) {
	if unit == "" {
		return 8, nil
	}
	base, multiplier, prefix := strings.ToLower(unit), int64(1), ""
	if index := strings.IndexByte(prefixLetters, base[0]); index >= 0 {
		prefix, base = strings.ToUpper(base[:1]), base[1:]
		radix := int64(1000)
		if remainder, isBinary := strings.CutPrefix(base, "i"); isBinary {
			radix, base = 1024, remainder
			if base == "" && !isRate {
				return 8 << (10 * (index + 1)), nil
			}
		}
		for range index + 1 {
			multiplier *= radix
		}
	}
	hasMixedCase := strings.HasSuffix(unit, "b") && unit != strings.ToLower(unit)
	switch {
	case base == "b" && !hasMixedCase && (!isRate || strings.HasSuffix(unit, "B") || strings.Contains(unit, "i")):
		return 8 * multiplier, nil
	case isRate && (base == "bit" || base == "bits"):
		return multiplier, nil
	case isRate && (base == "" || base == "b" || base == "bps"):
		return 0, fmt.Errorf("unit %q is ambiguous: write %sbit/s for bits or %sB/s for bytes", unit, prefix, prefix)
	case base == "" || base == "b":
		return 0, fmt.Errorf("unit %q is ambiguous: write %siB for powers of 1024 or %sB for powers of 1000", unit, prefix, prefix)
	}
	return 0, fmt.Errorf("unit %q is unknown: expected a unit such as %s", unit, getExampleUnits(isRate))
}

func getExampleUnits(isRate bool) string {
	if isRate {
		return "Gbit/s, Mbit/s or MiB/s"
	}
	return "MiB, GiB or GB"
}

// FormatBytes formats a byte count with a binary prefix and at most two decimals: "1.5 GiB".
func FormatBytes(byteCount int64) string {
	return formatQuantity(float64(byteCount), 1024, []string{"B", "KiB", "MiB", "GiB", "TiB", "PiB"})
}

// FormatRate formats a rate in bits per second with at most two decimals: "25 Gbit/s".
func FormatRate(bytesPerSecond int64) string {
	return formatQuantity(8*float64(bytesPerSecond), 1000, []string{"bit/s", "kbit/s", "Mbit/s", "Gbit/s", "Tbit/s"})
}

func formatQuantity(value, radix float64, unitNames []string) string {
	index := 0
	for ; math.Abs(value) >= radix && index < len(unitNames)-1; index++ {
		value /= radix
	}
	return strconv.FormatFloat(math.Round(value*100)/100, 'f', -1, 64) + " " + unitNames[index]
}
