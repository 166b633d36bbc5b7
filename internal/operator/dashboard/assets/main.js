// @ts-check
/** @import { ClusterEvent, Host, Status, VM } from "./data.js" */
import { PolledDocument, formatBytes, formatCount, formatEnum, sumValues } from "./data.js";
import { createElement, getElement, patchChildren, renderTable } from "./dom.js";
import { describeHost, isLeaving, listMigrations, renderEvacuations, renderFleet, renderMigrations } from "./hosts.js";

const CLOCK_INTERVAL_MS = 250;
const HOST_FILTER_PREFIX = "host:";
/** The class of each event type and VM state that needs attention. */
const SEVERITIES = new Map([
  ["disk_lost", "bad"], ["capacity_needed", "bad"], ["evicted", "bad"], ["pending", "bad"],
  ["restarted", "warning"], ["recovered", "warning"], ["host_revoked", "warning"], ["migration_aborted", "warning"],
]);
/** The VM table starts with these states. */
const STATE_ORDER = ["disk_lost", "pending", "starting", "migrating"];

/** @type {PolledDocument<{hosts: Host[]}>} */
const hostDocument = new PolledDocument("hosts");
/** @type {PolledDocument<Status>} */
const statusDocument = new PolledDocument("status");
/** @type {PolledDocument<VM[]>} */
const vmDocument = new PolledDocument("vms");
/** @type {PolledDocument<{events: ClusterEvent[]}>} */
const eventDocument = new PolledDocument("events");
const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));
const timeFormat = new Intl.DateTimeFormat("en-GB", { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit" });

/**
 * @param {string} title
 * @param {number | string} value
 * @param {string} detail
 * @param {string | false} severity
 * @returns {HTMLElement}
 */
function createSummaryTile(title, value, detail, severity) {
  return createElement("div", "", title, createElement("b", severity || "", String(value)), createElement("span", "muted", detail));
}

/** @returns {void} */
function renderSummary() {
  const hosts = hostDocument.value?.hosts;
  const status = statusDocument.value;
  const tiles = [];
  if (hosts) {
    const agents = hosts.filter((host) => host.role !== "gateway");
    const ready = agents.filter((host) => formatEnum(host.state) === "ready");
    const unreachableCount = hosts.filter((host) => formatEnum(host.state) === "unreachable").length;
    const leaving = agents.filter(isLeaving);
    const freeBytes = sumValues(ready, (host) => Number(host.memoryBytes) - Number(host.memoryUsedBytes));
    const leavingBytes = sumValues(leaving, (host) => host.memoryUsedBytes);
    const leavingVMCount = sumValues(leaving, (host) => host.vmCount);
    tiles.push(
      createSummaryTile("Hosts ready", `${ready.length} / ${agents.length}`, `${unreachableCount} unreachable`, unreachableCount > 0 && "warning"),
      createSummaryTile("Hosts leaving", leaving.length, `${formatCount(leavingVMCount, "VM")}, ${listMigrations(hosts).length} migrating`, leaving.length > 0 && "warning"),
      createSummaryTile("Free on ready hosts", formatBytes(freeBytes), `${formatBytes(leavingBytes)} must move`, freeBytes < leavingBytes && "bad"),
    );
    document.title = leaving.length > 0 ? `evac: ${leaving.length} leaving` : "evac";
  }
  if (status) {
    const { running = 0, migrating = 0, pending = 0, disk_lost: lost = 0 } = status.vmCounts;
    const { availableCatalogShardCount: availableCount, catalogShardCount: shardCount, degradedDisks } = status;
    const vmCount = sumValues(Object.values(status.vmCounts), (count) => count);
    const isIncomplete = availableCount < shardCount;
    tiles.push(
      createSummaryTile("VMs running", `${running + migrating} / ${vmCount}`, `${pending} pending, ${formatCount(lost, "disk")} lost`, pending + lost > 0 && "bad"),
      createSummaryTile("Disks short of copies", degradedDisks.length, `${formatCount(status.degradedGroups.length, "VM")} short of voters`, degradedDisks.length > 0 && "warning"),
      createSummaryTile("Catalog shards", `${availableCount} / ${shardCount}`, isIncomplete ? "counts are incomplete" : "available", isIncomplete && "bad"),
    );
    patchChildren(getElement("cluster"), [document.createTextNode(`cluster ${status.clusterId}`)]);
  }
  patchChildren(getElement("summary"), tiles);
}

/** @returns {void} */
function renderDisks() {
  if (!statusDocument.value) return;
  const stayingHosts = new Set(hostDocument.value?.hosts.filter((host) => ["ready", "cordoned"].includes(formatEnum(host.state))).map((host) => host.name));
  const vmsByName = new Map(vmDocument.value?.map((vm) => [vm.name, vm]));
  const disks = statusDocument.value.degradedDisks.map((name) => {
    const vm = vmsByName.get(name);
    const copies = vm?.copies ?? [];
    return { name, vm, safe: copies.filter((host) => stayingHosts.has(host)), unsafe: copies.filter((host) => !stayingHosts.has(host)) };
  }).sort((a, b) => a.safe.length - b.safe.length);
  renderTable("disks", { VM: 3, "Safe copies": 2.2, On: 3, "Leaving or down": 3, "Copying to": 2.5 }, disks, ({ name, vm, safe, unsafe }) => [
    name, vm ? createElement("b", safe.length < 2 ? "bad" : "", vm.state === "disk_lost" ? "lost" : String(safe.length)) : "unknown",
    safe.join(", "), unsafe.join(", "), vm?.rebuilds?.join(", ") ?? "",
  ], "No disk is short of copies.");
}

/** @returns {void} */
function renderEvents() {
  renderTable("events", { Time: 3, Event: 3, VM: 2.5, Host: 3.3, Detail: 3.5 }, eventDocument.value?.events ?? [], (event) => [
    timeFormat.format(Date.parse(event.time) || 0), createElement("span", SEVERITIES.get(event.type) ?? "", event.type), event.vm,
    [event.previousHost, event.host].filter(Boolean).join(" → "), [event.cause, event.message].filter(Boolean).join(": "),
  ], "No event has been recorded.");
}

/**
 * @param {VM} vm
 * @returns {string}
 */
function formatLabels(vm) {
  return Object.entries(vm.labels ?? {}).map(([key, value]) => `${key}=${value}`).join(" ");
}

/** @returns {string | undefined} */
function getSelectedHostName() {
  return filterInput.value.startsWith(HOST_FILTER_PREFIX) ? filterInput.value.slice(HOST_FILTER_PREFIX.length).trim() : undefined;
}

/** @returns {void} */
function renderSelectedHost() {
  const name = getSelectedHostName();
  const host = hostDocument.value?.hosts.find((candidate) => candidate.name === name);
  patchChildren(getElement("selected-host"), host ? [document.createTextNode(describeHost(host))] : []);
}

/** @returns {void} */
function renderVMs() {
  if (!vmDocument.value) return;
  const hostName = getSelectedHostName();
  const text = filterInput.value.trim().toLowerCase();
  /** @type {(vm: VM) => boolean} */
  const matchesFilter = (vm) => hostName !== undefined ? vm.host === hostName
    : !text || `${vm.name} ${vm.state} ${vm.host} ${vm.address} ${formatLabels(vm)}`.toLowerCase().includes(text);
  /** @type {(vm: VM) => number} */
  const getRank = (vm) => (STATE_ORDER.includes(vm.state) ? STATE_ORDER.indexOf(vm.state) : STATE_ORDER.length);
  const vms = vmDocument.value.filter(matchesFilter).sort((a, b) => getRank(a) - getRank(b));
  renderTable("vms", { Name: 3, State: 3, Host: 2, Address: 2, Memory: 1.5, "Disk copies": 3, Labels: 5 }, vms, (vm) => [
    vm.name, createElement("span", SEVERITIES.get(vm.state) ?? "", vm.reason ? `${vm.state}: ${vm.reason}` : vm.state),
    vm.host, vm.address, formatBytes(vm.memoryBytes), vm.copies?.join(", ") ?? "", formatLabels(vm),
  ], text ? "No VM matches the filter." : "The cluster has no VMs.");
}

/**
 * Renders what changes between polls. The countdowns use the monotonic clock, so the browser's wall
 * clock may be wrong.
 * @returns {void}
 */
function renderClocks() {
  if (hostDocument.value) renderEvacuations(hostDocument.value.hosts, (performance.now() - hostDocument.fetchTime) / 1000);
  const failed = [hostDocument, statusDocument, vmDocument, eventDocument].filter((polled) => polled.error);
  const names = failed.map((polled) => polled.name).join(", ");
  patchChildren(getElement("errors"), failed.length > 0 ? [createElement("p", "", `Out of date (${names}): ${failed[0].error}`)] : []);
}

/** @returns {void} */
function renderFilterResults() {
  renderSelectedHost();
  renderVMs();
}

filterInput.addEventListener("input", renderFilterResults);
getElement("fleet").addEventListener("click", (event) => {
  const tile = event.target instanceof Element && event.target.closest(".host");
  if (!(tile instanceof HTMLElement)) return;
  filterInput.value = HOST_FILTER_PREFIX + tile.dataset.host;
  renderFilterResults();
  getElement("vms").scrollIntoView({ block: "nearest" });
});
setInterval(renderClocks, CLOCK_INTERVAL_MS);
hostDocument.runPolling(() => {
  const hosts = hostDocument.value?.hosts ?? [];
  renderSummary();
  renderClocks();
  renderMigrations(hosts);
  renderFleet(hosts);
  renderDisks();
  renderSelectedHost();
});
statusDocument.runPolling(() => {
  renderSummary();
  renderDisks();
});
vmDocument.runPolling(() => {
  renderVMs();
  renderDisks();
});
eventDocument.runPolling(renderEvents);
