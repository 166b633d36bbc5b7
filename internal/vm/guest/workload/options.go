package workload

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"evac/internal/base/units"
	"evac/internal/vm/guest/arena"
)

const maximumDirtySkew = 16

// Load holds the options that can change while the guest runs.
type Load struct {
	// DirtyBytesPerSecond is the rate of page writes, each of which counts as a whole page.
	DirtyBytesPerSecond int64
	// Each page write changes a number of bytes between these inclusive bounds, at a random offset.
	MinimumWriteBytes, MaximumWriteBytes int64
	// WorkingSet is the fraction of all pages that writes and reads fall in.
	WorkingSet float64
	// DirtySkew is the Zipf exponent inside the working set; 0 is uniform.
	DirtySkew float64
	// DriftPerMinute is the fraction of all pages by which the working set moves.
	DriftPerMinute float64
}

// Options describes a workload. It has a fixed size and no pointers.
type Options struct {
	Seed uint64
	// Compressible and Random are fractions of all pages. The other pages are zero.
	Compressible, Random float64
	Load                 Load
}

var errUnknownOption = errors.New("unknown option")

// ParseOptions parses driver options. Content fractions that are absent share the remainder in
// the default proportion zero 1 : compressible 3 : random 6.
func ParseOptions(values map[string]string) (Options, error) {
	options := Options{Load: Load{MinimumWriteBytes: arena.PageSize, MaximumWriteBytes: arena.PageSize, WorkingSet: 0.15, DirtySkew: 0.9, DriftPerMinute: 0.01}}
	fractions := map[string]float64{"zero": 0.1, "compressible": 0.3, "random": 0.6}
	givenSum, absentWeight := 0.0, 1.0
	for key, value := range values {
		var err error
		switch weight, isFraction := fractions[key]; {
		case isFraction:
			fractions[key], err = parseNumber(key, value, 1)
			givenSum, absentWeight = givenSum+fractions[key], absentWeight-weight
		case key == "seed":
			options.Seed, err = parseSeed(value)
		default:
			if err = options.Load.SetOption(key, value); errors.Is(err, errUnknownOption) {
				err = fmt.Errorf("%w; the process driver has seed, zero, compressible, random, dirty_rate, write_size, working_set, dirty_skew and working_set_drift", err)
			}
		}
		if err != nil {
			return Options{}, err
		}
	}
	const tolerance = 1e-3
	if givenSum > 1+tolerance || absentWeight < tolerance && givenSum < 1-tolerance {
		return Options{}, fmt.Errorf("options zero, compressible and random add up to %g, expected 1", givenSum)
	}
	for key := range fractions {
		if _, isGiven := values[key]; !isGiven {
			fractions[key] *= max(1-givenSum, 0) / absentWeight
		}
	}
	options.Compressible, options.Random = fractions["compressible"], fractions["random"]
	return options, nil
}

// SetOption sets dirty_rate, write_size, working_set, dirty_skew or working_set_drift.
func (l *Load) SetOption(key, value string) (err error) {
	switch key {
	case "dirty_rate":
		l.DirtyBytesPerSecond, err = parseDirtyRate(value)
	case "write_size":
		l.MinimumWriteBytes, l.MaximumWriteBytes, err = parseWriteSize(value)
	case "working_set":
		l.WorkingSet, err = parseNumber(key, value, 1)
	case "dirty_skew":
		l.DirtySkew, err = parseNumber(key, value, maximumDirtySkew)
	case "working_set_drift":
		l.DriftPerMinute, err = parseNumber(key, value, 1000)
	default:
		err = fmt.Errorf("%w %.64q", errUnknownOption, key)
	}
	return err
}

func parseDirtyRate(value string) (int64, error) {
	if rate, err := strconv.ParseUint(value, 10, 63); err == nil {
		return int64(rate), nil
	}
	rate, err := units.ParseRate(value)
	if err != nil {
		return 0, fmt.Errorf("option dirty_rate: %w", err)
	}
	return rate, nil
}

func parseWriteSize(value string) (minimum, maximum int64, err error) {
	minimumText, maximumText, isRange := strings.Cut(value, "..")
	if !isRange {
		maximumText = minimumText
	}
	minimum, minimumErr := units.ParseBytes(minimumText)
	maximum, maximumErr := units.ParseBytes(maximumText)
	if minimumErr != nil || maximumErr != nil || minimum < 1 || minimum > maximum || maximum > arena.PageSize {
		return 0, 0, fmt.Errorf("option write_size is %.64q, expected a size from 1B to 4KiB or a range such as 64B..512B", value)
	}
	return minimum, maximum, nil
}

func parseSeed(value string) (uint64, error) {
	if seed, err := strconv.ParseInt(value, 10, 64); err == nil {
		return uint64(seed), nil
	}
	seed, err := strconv.ParseUint(value, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("option seed is %.64q, expected a 64-bit integer", value)
	}
	return seed, nil
}

func parseNumber(key, value string, maximum float64) (float64, error) {
	number, err := strconv.ParseFloat(value, 64)
	if err != nil || math.IsNaN(number) || number < 0 || number > maximum {
		return 0, fmt.Errorf("option %s is %.64q, expected a number from 0 to %g", key, value, maximum)
	}
	return number, nil
}
