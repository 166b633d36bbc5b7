package cli

import (
	"context"
	"fmt"
	"io"

	evacv1 "evac/api/evac/v1"
)

// poolChangeReport is one row of the result of evac apply.
type poolChangeReport struct {
	Pool string `json:"pool"`
	// Action is "create", "update" or "none".
	Action string `json:"action"`
	// Result is "planned" or "done".
	Result string `json:"result"`
}

// planHostPools returns an error if the cluster would refuse one of specs.
func (s *session) planHostPools(ctx context.Context, specs []*evacv1.HostPoolSpec) (reports []poolChangeReport, err error) {
	for _, spec := range specs {
		response, err := s.PutHostPool(ctx, &evacv1.PutHostPoolRequest{Pool: spec, DryRun: true})
		if err != nil {
			return nil, fmt.Errorf("nothing was changed, because of host pool %s: %w", spec.Name, err)
		}
		reports = append(reports, poolChangeReport{spec.Name, response.Action, "planned"})
	}
	return reports, nil
}

// applyHostPools updates reports, which is the result of planHostPools for specs.
func (s *session) applyHostPools(ctx context.Context, specs []*evacv1.HostPoolSpec, reports []poolChangeReport) error {
	for index, spec := range specs {
		if _, err := s.PutHostPool(ctx, &evacv1.PutHostPoolRequest{Pool: spec}); err != nil {
			return fmt.Errorf("host pool %s: %w", spec.Name, err)
		}
		reports[index].Result = "done"
	}
	return nil
}

func printPoolChanges(table io.Writer, reports []poolChangeReport) {
	for _, report := range reports {
		if report.Action == "none" {
			printLine(table, "Host pool %s: unchanged", report.Pool)
		} else {
			printLine(table, "Host pool %s: %s %s", report.Pool, report.Action, report.Result)
		}
	}
}
