//go:build cluster

package dashboard

import (
	"fmt"
	"path/filepath"
	"testing"

	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/report"
)

func TestReportOfAFailedDrillStartsWithItsFailures(t *testing.T) {
	const host, lostVM = "a-0", longNamePrefix + "9"
	result := &checker.Result{
		Scenario: "missed-deadline", Scale: 256, LiveFraction: new(0.8), PauseMS: checker.Distribution{P50: 20, P99: 35, Max: 35, Count: 4},
		Violations:         []string{checker.PromiseDurability + ": VM " + lostVM + ": block 7 returned a value older than its last acknowledged write"},
		FailedExpectations: []string{"min_live_fraction: measured 0.8, expected at least 1; caused by VM " + lostVM + " on " + host},
		Warnings:           []string{"VM " + lostVM + " is down at the end, so its disk was not read back"},
		Promises: []checker.PromiseResult{
			{Name: checker.PromiseDurability, ViolationCount: 1, Checked: "1200 writes, 900 reads (300 final)"},
			{Name: checker.PromiseConnections, Passed: true, Checked: "52000 requests on 400 connections"},
		},
		Evacuations: []checker.EvacuationResult{{
			Host: host, Zone: "a", DeadlineAtSeconds: 10, GoneAtSeconds: 10, Seconds: 9.4, VMCount: 5, LostVMs: []string{lostVM}, MissedDeadline: true,
			LinkUse: []checker.LinkUse{{EndAtSeconds: 9.4, Fraction: 0.9}},
		}},
		Restarts: []checker.RestartResult{{VM: lostVM, Fault: "deadline of a-0 at t=10.000s", Seconds: 0.4}},
	}
	for index := range 4 {
		result.Migrations = append(result.Migrations, checker.MigrationResult{
			VM: fmt.Sprint(longNamePrefix, index), Source: host, Target: "b-0", Completed: true,
			StartAtSeconds: 2 * float64(index), EndAtSeconds: 2 * float64(index+1), PauseMS: new(20 + 5*float64(index)),
		})
	}
	directory := t.TempDir()
	requireNoError(t, report.WriteFiles(directory, result))
	page := openPage(t, "file://"+filepath.Join(directory, report.HTMLFileName))
	for _, failure := range append(result.Violations, result.FailedExpectations...) {
		page.waitUntilContains("h1 + p + #failures", failure)
	}
	page.waitUntilCount(".measures .FAILED, td.FAILED", 2)
	page.waitUntilContains("h3 .FAILED", "missed deadline: "+lostVM)
	page.waitUntilEqual(`document.body.textContent.includes("evacuated")`, false)
	for _, migration := range result.Migrations {
		page.waitUntilEqual(fmt.Sprintf(`[...document.querySelectorAll("svg text")].map((text) => text.textContent).join("").includes(%q)`, migration.VM), true)
	}
	for _, width := range []int{1440, 390} {
		page.setViewport(width, 900)
		page.waitUntilEqual(countClippedElements, 0)
		page.waitUntilEqual(`[...document.querySelectorAll("svg text")].every((text) => text.getBoundingClientRect().height >= 11)`, true)
		page.saveScreenshot(fmt.Sprint("report-", width))
	}
	page.requireNoProblems()
}
