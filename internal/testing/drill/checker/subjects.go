package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"evac/internal/testing/drill/history"
)

// maxNamedSubjectCount bounds the hosts or VMs that one failed expectation names.
const maxNamedSubjectCount = 10

// subjectSample is what one host or VM contributes to a measure.
type subjectSample struct {
	subject string
	value   float64
}

// describeExcesses returns the samples above limit, the highest first.
func describeExcesses(samples []subjectSample, unit string, limit float64) (subjects []string) {
	slices.SortFunc(samples, func(a, b subjectSample) int {
		return cmp.Or(cmp.Compare(b.value, a.value), cmp.Compare(a.subject, b.subject))
	})
	for _, sample := range samples {
		if sample.value > limit {
			subjects = append(subjects, fmt.Sprintf("%s (%.5g%s)", sample.subject, sample.value, unit))
		}
	}
	return subjects
}

// formatSubjects returns the suffix of a failed expectation.
func formatSubjects(subjects []string) string {
	if len(subjects) == 0 {
		return ""
	}
	text := "; caused by " + strings.Join(subjects[:min(len(subjects), maxNamedSubjectCount)], ", ")
	if len(subjects) > maxNamedSubjectCount {
		text += fmt.Sprintf(" and %d more", len(subjects)-maxNamedSubjectCount)
	}
	return text
}

// listLostVMs covers all VM groups if group is empty.
func (c *checker) listLostVMs(group string) (subjects []string) {
	for _, evacuation := range c.result.Evacuations {
		for _, name := range evacuation.LostVMs {
			if create := c.vms[name].create; group == "" || create != nil && create.Group == group {
				subjects = append(subjects, fmt.Sprintf("VM %s on %s", name, evacuation.Host))
			}
		}
	}
	return subjects
}

func (c *checker) listRefusedVMs() (subjects []string) {
	for _, create := range c.history.Creates {
		if create.Outcome == history.CreateRefused {
			subjects = append(subjects, "VM "+create.VM)
		}
	}
	return subjects
}

func (c *checker) listEvacuationSamples() (times, ratios []subjectSample) {
	for _, evacuation := range c.result.Evacuations {
		if times = append(times, subjectSample{"host " + evacuation.Host, evacuation.Seconds}); evacuation.Ratio != nil {
			ratios = append(ratios, subjectSample{"host " + evacuation.Host, *evacuation.Ratio})
		}
	}
	return times, ratios
}

func (c *checker) listPauseSamples() (samples []subjectSample) {
	for _, m := range c.result.Migrations {
		if m.PauseMS != nil && m.Fault == "" {
			samples = append(samples, subjectSample{fmt.Sprintf("VM %s from %s to %s", m.VM, m.Source, m.Target), *m.PauseMS})
		}
	}
	return samples
}

func (c *checker) listLatencySamples() (samples []subjectSample) {
	for name, vm := range c.vms {
		samples = append(samples, subjectSample{"VM " + name, vm.latencyP99MS})
	}
	return samples
}

func (c *checker) listRestartSamples() (samples []subjectSample) {
	for _, restart := range c.result.Restarts {
		samples = append(samples, subjectSample{"VM " + restart.VM, restart.Seconds})
	}
	return samples
}
