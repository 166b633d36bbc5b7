// @ts-check
// The sections about VMs and their disks.
/** @import { Host, Status, VM, VMActivity, VMDetail } from "./data.js" */
import { formatBytes, formatEnum, formatLabels, formatTime, parseSeconds } from "./data.js";
import { createElement, getElement, patchChildren, renderTable } from "./dom.js";
import { createHostLink, createVMLink, parseHostFilter } from "./selection.js";

const FAILED_STATES = ["disk_lost", "pending", "suspended"];
/** The VM table starts with these states. */
const STATE_ORDER = [...FAILED_STATES, "starting", "migrating"];

/**
 * @param {string} state
 * @param {string | undefined} reason
 * @returns {HTMLElement}
 */
function createState(state, reason) {
  return createElement("span", FAILED_STATES.includes(state) ? "bad" : "", reason ? `${state}: ${reason}` : state);
}

/**
 * @param {VM[]} vms
 * @param {string} filter
 * @returns {void}
 */
export function renderVMs(vms, filter) {
  const hostName = parseHostFilter(filter);
  const text = filter.trim().toLowerCase();
  /** @type {(vm: VM) => boolean} */
  const matchesFilter = (vm) => hostName !== undefined ? vm.host === hostName
    : !text || `${vm.name} ${vm.state} ${vm.host} ${vm.address} ${formatLabels(vm.labels)}`.toLowerCase().includes(text);
  /** @type {(vm: VM) => number} */
  const getRank = (vm) => (STATE_ORDER.includes(vm.state) ? STATE_ORDER.indexOf(vm.state) : STATE_ORDER.length);
  const matches = vms.filter(matchesFilter).sort((a, b) => getRank(a) - getRank(b));
  renderTable("vms", { Name: 3, State: 3.5, Host: 3, Address: 2, Memory: 1.5, "Disk copies": 4, Labels: 3 }, matches, (vm) => [
    createVMLink(vm.name), createState(vm.state, vm.reason), createHostLink(vm.host), vm.address, formatBytes(vm.memoryBytes), vm.copies?.join(", ") ?? "", formatLabels(vm.labels),
  ], text ? "No VM matches the filter." : "No VM is listed.");
}

/**
 * @param {VMActivity | undefined} activity
 * @returns {Record<string, string>}
 */
function listActivityFields(activity) {
  if (!activity?.recent) return {};
  const { recent } = activity;
  const seconds = parseSeconds(activity.interval);
  /** @type {(byteCount: string) => string} */
  const formatRate = (byteCount) => `${formatBytes(Number(byteCount) / seconds)}/s`;
  const requestCount = Number(recent.diskRequestCount);
  return {
    Probe: formatEnum(activity.probe), CPU: `${(100 * parseSeconds(recent.cpuTime) / seconds).toFixed(1)}% of a core`,
    Network: `${formatRate(recent.receivedBytes)} received, ${formatRate(recent.sentBytes)} sent`,
    "Disk traffic": `${formatRate(recent.diskReadBytes)} read, ${formatRate(recent.diskWrittenBytes)} written`,
    "Disk latency": requestCount > 0 ? `${(1000 * parseSeconds(recent.diskTime) / requestCount).toFixed(2)} ms` : "no requests",
  };
}

/**
 * @param {VMDetail | undefined} vm It is undefined until the first answer.
 * @returns {void}
 */
export function renderVMDetail(vm) {
  const fields = !vm?.spec ? { State: vm ? "not listed: it was deleted, or its catalog shard is unavailable" : "loading…" } : {
    State: createState(formatEnum(vm.state), vm.stateReason), Host: createHostLink(vm.host), "Migrating to": createHostLink(vm.migrationTarget),
    Address: vm.address, Memory: formatBytes(vm.spec.memoryBytes), Disk: formatBytes(vm.spec.diskBytes), Priority: String(vm.spec.priority), Driver: vm.spec.driver,
    ...listActivityFields(vm.activity),
    "Disk copies": vm.diskReplicas.map((replica) => `${replica.host} (${replica.complete ? replica.zone || "zone unknown" : "rebuilding"})`).join(", "),
    Voters: vm.groups[0]?.voters.join(", "), "Standby host": createHostLink(vm.standbyHolder), Labels: formatLabels(vm.spec.labels),
    "Anti-affinity group": vm.spec.antiAffinityGroup, Created: formatTime(vm.createTime), ID: vm.id, Epoch: vm.epoch, "Boot ID": vm.bootId,
  };
  patchChildren(getElement("vm-fields"), Object.entries(fields).flatMap(([label, value]) =>
    (value ? [createElement("div", "", createElement("dt", "muted", label), createElement("dd", "", value))] : [])));
}

/**
 * @param {Status} status
 * @param {Host[]} hosts
 * @param {VM[]} vms
 * @returns {void}
 */
export function renderDisks(status, hosts, vms) {
  const stayingHosts = new Set(hosts.filter((host) => ["ready", "cordoned", "degraded"].includes(formatEnum(host.state))).map((host) => host.name));
  const vmsByName = new Map(vms.map((vm) => [vm.name, vm]));
  const disks = status.degradedDisks.map((name) => {
    const vm = vmsByName.get(name);
    const copies = vm?.copies ?? [];
    return { name, vm, safe: copies.filter((host) => stayingHosts.has(host)), unsafe: copies.filter((host) => !stayingHosts.has(host)) };
  }).sort((a, b) => a.safe.length - b.safe.length);
  renderTable("disks", { VM: 3, "Safe copies": 2.2, On: 3, "Leaving or down": 3, "Copying to": 2.5 }, disks, ({ name, vm, safe, unsafe }) => [
    createVMLink(name), vm ? createElement("b", safe.length < 2 ? "bad" : "", vm.state === "disk_lost" ? "lost" : String(safe.length)) : "unknown",
    safe.join(", "), unsafe.join(", "), vm?.rebuilds?.join(", ") ?? "",
  ], status.availableCatalogShardCount < status.catalogShardCount ? "Not known for the VMs of the unavailable catalog shards." : "No disk is short of copies.");
}
