//go:build cluster

package dashboard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/problems"
)

// countClippedElements counts the elements that cut off or scroll their text, or that leave the viewport sideways.
const countClippedElements = `[...document.querySelectorAll("body *")].filter((element) =>
	element.getBoundingClientRect().right > innerWidth || element.getBoundingClientRect().left < 0 ||
	element instanceof HTMLElement && element.clientWidth > 0 && element.scrollWidth > element.clientWidth + 1 && element.tagName !== "INPUT").length`

const longNamePrefix = "matchmaking-session-broker-production-europe-west-shard-"

func TestEveryKindOfProblemIsShownAtTheTop(t *testing.T) {
	cluster := &fakeCluster{status: &evacv1.GetStatusResponse{}}
	for _, definition := range problems.Definitions {
		cluster.addProblem(definition.Kind, problems.SubjectHost, "subject-of-"+string(definition.Kind), "cause of "+string(definition.Kind))
	}
	page := cluster.openDashboard(t)
	page.waitUntilCount("main > #problems:first-child .problem", len(problems.Definitions))
	for _, problem := range cluster.status.Problems {
		class := map[string]string{"critical": "bad", "warning": "warning"}[problem.Severity]
		for _, text := range []string{problem.Subject, problem.Cause, problem.Remedy} {
			page.waitUntilEqual(fmt.Sprintf(`document.querySelector(".%s[data-kind=%s]").innerText.includes(%q)`, class, problem.Kind, text), true)
		}
	}
	page.saveScreenshot("problems")
	page.requireNoProblems()
}

// newIncidentCluster has long names, a host that has missed its deadline, and another that is gone since.
func newIncidentCluster() *fakeCluster {
	f := &fakeCluster{status: &evacv1.GetStatusResponse{VmCounts: map[string]int32{"running": 3, "pending": 1}, AvailableCatalogShardCount: 16, CatalogShardCount: 16}}
	for index := range 4 {
		host := &evacv1.Host{
			Name: fmt.Sprintf("ip-10-20-30-40.spot-pool.eu-west-1.compute.internal-%d", index), Zone: "eu-west-1a", Role: "agent",
			State: evacv1.HostState_HOST_STATE_READY, MemoryBytes: 180 << 30,
		}
		f.hosts, f.vms = append(f.hosts, host), append(f.vms, &evacv1.VM{
			Spec:  &evacv1.VMSpec{Name: fmt.Sprint(longNamePrefix, index), MemoryBytes: 8 << 30},
			State: evacv1.VMState_VM_STATE_RUNNING, Host: host.Name, Address: fmt.Sprint("10.200.0.", index+1),
		})
	}
	late, gone, pending := f.hosts[0], f.hosts[1], f.vms[3]
	late.State, late.TimeToDeadline, late.VmsEvacuated, late.StoppedVms = evacv1.HostState_HOST_STATE_REVOKED, durationpb.New(-time.Second), true, []string{f.vms[0].Spec.Name}
	gone.State, gone.DownTime = evacv1.HostState_HOST_STATE_DOWN, timestamppb.Now()
	f.events = []*evacv1.Event{{Time: timestamppb.Now(), Type: "evicted", Cause: "missed_deadline", Vm: f.vms[1].Spec.Name, PreviousHost: gone.Name}}
	pending.State, pending.StateReason = evacv1.VMState_VM_STATE_PENDING, "no host has 8 GiB of free memory"
	f.hosts = append(f.hosts, &evacv1.Host{Name: "gateway-0", Role: "gateway", State: evacv1.HostState_HOST_STATE_UNREACHABLE})
	f.addProblem(problems.KindNoGateway, problems.SubjectCluster, "", "no gateway answers and forwards packets, so clients cannot reach VMs")
	f.addProblem(problems.KindVMPending, problems.SubjectVM, pending.Spec.Name, pending.StateReason)
	return f
}

func TestMissedDeadlinesAndLongNamesAreReadable(t *testing.T) {
	page := newIncidentCluster().openDashboard(t)
	for index := range 2 {
		page.waitUntilContains(fmt.Sprintf("#evacuations tr:nth-child(%d) .bad", index+1), fmt.Sprint("missed deadline: ", longNamePrefix, index))
	}
	page.waitUntilCount("#evacuations .good", 0)
	page.waitUntilCount("#vms tbody tr, .problem", 6)
	page.evaluateScript(`document.querySelector("#problems a").click(); scrollTo(0, 0)`)
	page.waitUntilContains("#vm-fields", "pending: no host has")
	for _, text := range []string{"25.0% of a core", "2 KiB/s received", "1.50 ms", "passing"} {
		page.waitUntilContains("#vm-fields", text)
	}
	for _, width := range []int{1440, 700, 390} {
		page.setViewport(width, 900)
		page.waitUntilEqual(countClippedElements, 0)
		page.saveScreenshot(fmt.Sprint("incident-", width))
	}
	page.requireNoProblems()
}

func TestVMOpensWithItsHistoryAndSurvivesAReload(t *testing.T) {
	cluster := newLargeCluster()
	// The VM's only event is far older than the first page of events.
	vm, event := cluster.vms[1], cluster.events[1]
	vm.BootId, vm.Spec.DriverOptions = "00000000b007b007", map[string]string{"append": "password=secret"}
	page := cluster.openDashboard(t)
	page.callMethod("Emulation.setTimezoneOverride", parameters{"timezoneId": "Asia/Tokyo"}, nil)
	page.waitUntilContains("#events-footer", "200 of 6040 events")
	page.evaluateScript(`document.querySelector("#events-footer button").click()`)
	page.waitUntilCount("#events tbody tr", 400)
	for _, step := range []struct {
		filter     string
		matchCount int
	}{{"team=t07", 120}, {"host:spot-b1", largeVMsPerHost}, {vm.Spec.Name, 1}} {
		page.evaluateScript(fmt.Sprintf(`{ const input = document.getElementById("filter"); input.value = %q; input.dispatchEvent(new Event("input")) }`, step.filter))
		page.waitUntilCount("#vms tbody tr", step.matchCount)
		page.waitUntilCount("#events tbody tr", step.matchCount)
	}
	page.evaluateScript(`document.querySelector("#vms tbody tr").click()`)
	for range 2 {
		page.waitUntilContains("#vm-detail:not([hidden])", vm.BootId)
		page.waitUntilContains("#vm-events", event.Time.AsTime().Format(time.DateTime)+" UTC")
		page.waitUntilEqual(`document.getElementById("filter").value`, vm.Spec.Name)
		page.waitUntilCount("#vms tbody tr", 1)
		if detail := page.evaluateScript(fmt.Sprintf(`fetch("data/vm?name=%s").then((response) => response.text())`, vm.Spec.Name)); strings.Contains(detail, "secret") {
			t.Errorf("the browser receives driver options: %s", detail)
		}
		page.evaluateScript("window.isReloading = true; location.reload()")
		page.waitUntilEqual("window.isReloading === undefined", true)
	}
}

func TestBannerStaysVisibleWithTheAgeOfTheData(t *testing.T) {
	cluster := newLargeCluster()
	page := cluster.openDashboard(t)
	page.waitUntilCount("#vms tbody tr", 200)
	page.waitUntilCount(".host.revoked", largeRevokedCount)
	cluster.isDown.Store(true)
	page.evaluateScript("scrollTo(0, document.body.scrollHeight)")
	page.waitUntilEqual(`Number(/the data is (\d+) s old/.exec(document.getElementById("errors").textContent)?.[1]) >= 3`, true)
	page.waitUntilEqual(`scrollY > 500 && document.elementFromPoint(100, 10).closest("#errors") !== null`, true)
	page.waitUntilCount("#problems.outdated", 1)
}
