// @ts-check
// The sections about hosts.
/** @import { EventSelection, Host, Loss, Migration } from "./data.js" */
import { formatBytes, formatCount, formatEnum, formatSeconds, formatTime, parseSeconds, sumValues } from "./data.js";
import { createBar, createElement, getElement, patchChildren, renderTable } from "./dom.js";
import { createHostLink, createVMLink, createVMLinks } from "./selection.js";

/** A fleet with more hosts gets one-line tiles. */
const DENSE_HOST_COUNT = 60;
const nameCollator = new Intl.Collator("en", { numeric: true });

/**
 * @param {Host} host
 * @returns {boolean}
 */
export function isLeaving(host) {
  return ["revoked", "draining"].includes(formatEnum(host.state));
}

/**
 * Both ends report a migration. The source's report is preferred, because it knows what remains.
 * @param {Host[]} hosts
 * @returns {Migration[]}
 */
export function listMigrations(hosts) {
  /** @type {Map<string, Migration>} */
  const migrations = new Map();
  for (const host of hosts) {
    for (const migration of host.migrations) {
      const key = `${migration.epoch}/${migration.vm}`;
      if (migration.source === host.name || !migrations.has(key)) migrations.set(key, migration);
    }
  }
  return [...migrations.values()].sort((a, b) => nameCollator.compare(a.source, b.source) || nameCollator.compare(a.vm, b.vm));
}

/**
 * @param {Host[]} hosts
 * @returns {void}
 */
export function renderMigrations(hosts) {
  renderTable("migrations", { VM: 3, From: 2, To: 2, Phase: 2, Progress: 2, Sent: 2, Remaining: 2 }, listMigrations(hosts), (migration) => {
    const sentBytes = Number(migration.sentBytes);
    const isFromSource = hosts.some((host) => host.name === migration.source && host.migrations.includes(migration));
    const progress = isFromSource ? [createBar(sentBytes / (sentBytes + Number(migration.remainingBytes))), formatBytes(sentBytes), formatBytes(migration.remainingBytes)]
      : ["unknown", "unknown", "unknown"];
    return [createVMLink(migration.vm), createHostLink(migration.source), createHostLink(migration.target), formatEnum(migration.phase), ...progress];
  }, "No VM is migrating.");
}

/**
 * @param {Host} host
 * @param {number} ageSeconds
 * @returns {HTMLElement}
 */
function createCountdown(host, ageSeconds) {
  if (host.timeToDeadline === undefined) return createElement("span", "muted", "drain");
  const seconds = Math.floor(parseSeconds(host.timeToDeadline) - ageSeconds);
  const text = seconds < 0 ? "passed" : `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
  return createElement("span", "countdown", text);
}

/**
 * @param {Host} host
 * @returns {boolean}
 */
function isLate(host) {
  return host.timeToDeadline !== undefined && !host.vmsEvacuated && (parseSeconds(host.slack) < 0 || host.vmsAtRisk.length > 0);
}

/**
 * @param {string[]} stoppedVMs
 * @param {string[]} causes
 * @returns {HTMLElement}
 */
function createLoss(stoppedVMs, causes) {
  return createElement("span", "bad", createElement("b", "", `${causes.join(", ").replaceAll("_", " ")}: `), ...createVMLinks(stoppedVMs));
}

/**
 * @param {Host} host
 * @param {Loss | undefined} loss
 * @returns {HTMLElement}
 */
function createOutlook(host, loss) {
  if (loss) return createLoss([...new Set([...loss.vms, ...host.stoppedVms])], loss.causes);
  if (host.stoppedVms.length > 0) return createLoss(host.stoppedVms, ["missed_deadline"]);
  if (host.released) return createElement("span", "good", "released");
  if (host.vmsEvacuated) return createElement("span", "good", "VMs evacuated");
  if (host.timeToDeadline === undefined) return createElement("span", "", "draining");
  const slack = formatSeconds(Math.abs(parseSeconds(host.slack)));
  if (!isLate(host)) return createElement("span", "", `${slack} of slack`);
  const risks = [parseSeconds(host.slack) < 0 && `${slack} late`, host.vmsAtRisk.length > 0 && `${formatCount(host.vmsAtRisk.length, "VM")} at risk`];
  return createElement("b", "bad", risks.filter(Boolean).join(", "));
}

/**
 * Lists the hosts that have missed or will miss their deadline first, and those without VMs last.
 * @param {Host[]} hosts
 * @param {number} ageSeconds The age of hosts.
 * @param {EventSelection | undefined} history It covers the hosts that do not answer, and what a host cannot know.
 * @returns {void}
 */
export function renderEvacuations(hosts, ageSeconds, history) {
  const { losses = [], leavingHosts = [] } = history ?? {};
  /** @type {(host: Host) => Loss | undefined} */
  const findLoss = (host) => losses.find((loss) => loss.isCurrent && loss.host === host.name);
  /** @type {(host: Host) => number} */
  const getRank = (host) => (isLate(host) || host.stoppedVms.length > 0 || findLoss(host) ? 0 : 1 + Number(host.vmsEvacuated) + Number(host.released));
  /** @type {(host: Host) => number} */
  const getDeadline = (host) => (host.timeToDeadline === undefined ? Number.MAX_VALUE : parseSeconds(host.timeToDeadline));
  const leaving = hosts.filter(isLeaving).sort((a, b) => getRank(a) - getRank(b) || getDeadline(a) - getDeadline(b));
  const leavingRows = leaving.map((host) => [
    createHostLink(host.name), createOutlook(host, findLoss(host)), createCountdown(host, ageSeconds), host.zone, String(host.vmCount), String(host.diskReplicaCount),
    host.vmsEvacuated ? "" : formatSeconds(parseSeconds(host.projectedEvacuationTime)),
  ]);
  const endedRows = losses.filter((loss) => !loss.isCurrent || !leaving.some((host) => host.name === loss.host))
    .map((loss) => [createHostLink(loss.host), createLoss(loss.vms, loss.causes), formatTime(loss.time), "", "", "", ""]);
  const silentRows = hosts.filter((host) => formatEnum(host.state) === "unreachable" && leavingHosts.includes(host.name) && !findLoss(host))
    .map((host) => [createHostLink(host.name), createElement("b", "bad", "does not answer"), "", host.zone, "", "", ""]);
  const urgentCount = leaving.filter((host) => getRank(host) === 0).length;
  const rows = [...leavingRows.slice(0, urgentCount), ...silentRows, ...endedRows, ...leavingRows.slice(urgentCount)];
  renderTable("evacuations", { Host: 3, Outlook: 4.5, Deadline: 2, Zone: 2.5, "VMs left": 2, "Disks left": 2, Needs: 1.5 }, rows, (cells) => cells, "No host is under notice or draining.");
}

/**
 * @param {Host} host
 * @returns {string}
 */
export function describeHost(host) {
  const state = formatEnum(host.state);
  if (host.downTime) return `${host.name}: ${host.role}, down since ${formatTime(host.downTime)}`;
  if (host.role === "gateway" || state === "unreachable") return `${host.name}: ${host.role}, ${state}`;
  return `${host.name}: ${state}, ${host.lifecycle}, ${formatCount(host.vmCount, "VM")}, ${formatBytes(host.memoryUsedBytes)} of ${formatBytes(host.memoryBytes)}, ` +
    `${formatCount(host.diskReplicaCount, "disk replica")}, evacuation needs ${formatSeconds(parseSeconds(host.projectedEvacuationTime))}, slack ${formatSeconds(parseSeconds(host.slack))}` +
    host.conditions.map((condition) => `; ${condition.message}`).join("");
}

/**
 * @param {Host} host
 * @returns {HTMLElement}
 */
function createHostTile(host) {
  const state = formatEnum(host.state);
  const tile = createElement("button", `host ${state === "ready" && parseSeconds(host.slack) < 0 ? "slow" : state}`,
    createElement("span", "", host.lifecycle === "on-demand" ? `◆${host.name}` : host.name));
  if (host.role === "gateway" || ["unreachable", "down"].includes(state)) {
    tile.append(createElement("span", "detail muted", state));
  } else {
    tile.append(createElement("span", "detail muted", `${state}, ${formatCount(host.vmCount, "VM")}`), createBar(Number(host.memoryUsedBytes) / Number(host.memoryBytes)));
  }
  tile.title = describeHost(host);
  tile.dataset.host = host.name;
  return tile;
}

/**
 * @param {string} title
 * @param {string} detail
 * @param {Host[]} hosts
 * @returns {HTMLElement}
 */
function createHostGroup(title, detail, hosts) {
  const tiles = hosts.sort((a, b) => nameCollator.compare(a.name, b.name)).map(createHostTile);
  const heading = createElement("h3", "", createElement("bdi", "", title), " ", createElement("span", "muted", detail));
  return createElement("div", "", heading, createElement("div", "hosts", ...tiles));
}

/**
 * @param {Host[]} hosts
 * @returns {void}
 */
export function renderFleet(hosts) {
  const agents = hosts.filter((host) => host.role !== "gateway");
  const gateways = hosts.filter((host) => host.role === "gateway");
  const groups = [...new Set(agents.map((host) => host.zone))].sort(nameCollator.compare).map((zone) => {
    const members = agents.filter((host) => host.zone === zone);
    const memory = `${formatBytes(sumValues(members, (host) => host.memoryUsedBytes))} of ${formatBytes(sumValues(members, (host) => host.memoryBytes))}`;
    const vms = formatCount(sumValues(members, (host) => host.vmCount), "VM");
    return createHostGroup(`Zone ${zone}`, `${formatCount(members.length, "host")}, ${members.filter(isLeaving).length} leaving, ${vms}, ${memory}`, members);
  });
  groups.push(createHostGroup("Gateways", String(gateways.length), gateways));
  // The tiles fit nine of ten names, so that one long name does not widen all of them.
  const nameLength = hosts.map((host) => host.name.length).sort((a, b) => a - b)[Math.floor(0.9 * hosts.length)] ?? 0;
  const isDense = hosts.length > DENSE_HOST_COUNT;
  const fleet = getElement("fleet");
  fleet.className = isDense ? "dense" : "";
  fleet.style.setProperty("--tile-width", `${Math.min(Math.max(nameLength + 3, isDense ? 0 : 20), 28)}ch`);
  patchChildren(fleet, groups);
}
