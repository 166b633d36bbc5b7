// @ts-check
// The tiles below the problems, and the page's title.
/** @import { Host, Status } from "./data.js" */
import { formatBytes, formatCount, formatEnum, sumValues } from "./data.js";
import { createElement, getElement, patchChildren } from "./dom.js";
import { isLeaving, listMigrations } from "./hosts.js";

/**
 * @param {string} title
 * @param {number | string} value
 * @param {string} detail
 * @param {string | false} severity
 * @returns {HTMLElement}
 */
function createTile(title, value, detail, severity) {
  return createElement("div", "", title, createElement("b", severity || "", String(value)), createElement("span", "muted", detail));
}

/**
 * @param {Host[]} hosts
 * @returns {HTMLElement[]}
 */
function createHostTiles(hosts) {
  /** @type {(members: Host[], state: string) => Host[]} */
  const selectState = (members, state) => members.filter((host) => formatEnum(host.state) === state);
  /** @type {(title: string, members: Host[]) => HTMLElement} */
  const createReadyTile = (title, members) => {
    const readyCount = selectState(members, "ready").length;
    const states = ["unreachable", "degraded", "cordoned", "down"].filter((state) => selectState(members, state).length > 0);
    const detail = states.map((state) => `${selectState(members, state).length} ${state}`).join(", ") || "0 unreachable";
    const severity = readyCount === 0 ? "bad" : states.some((state) => state !== "down") && "warning";
    return createTile(title, `${readyCount} / ${members.length - selectState(members, "down").length}`, detail, severity);
  };
  const agents = hosts.filter((host) => host.role !== "gateway");
  const leaving = agents.filter(isLeaving);
  const freeBytes = sumValues(selectState(agents, "ready"), (host) => Number(host.memoryBytes) - Number(host.memoryUsedBytes));
  const leavingBytes = sumValues(leaving, (host) => host.memoryUsedBytes);
  const leavingVMCount = sumValues(leaving, (host) => host.vmCount);
  return [
    createReadyTile("Hosts ready", agents),
    createReadyTile("Gateways ready", hosts.filter((host) => host.role === "gateway")),
    createTile("Hosts leaving", leaving.length, `${formatCount(leavingVMCount, "VM")}, ${listMigrations(hosts).length} migrating`, leaving.length > 0 && "warning"),
    createTile("Free on ready hosts", formatBytes(freeBytes), `${formatBytes(leavingBytes)} must move`, freeBytes < leavingBytes && "bad"),
  ];
}

/**
 * @param {Status} status
 * @returns {HTMLElement[]}
 */
function createStatusTiles(status) {
  const { running = 0, migrating = 0, pending = 0, disk_lost: lost = 0 } = status.vmCounts;
  const { availableCatalogShardCount: availableCount, catalogShardCount: shardCount, degradedDisks } = status;
  const vmCount = sumValues(Object.values(status.vmCounts), Number);
  const quarantinedCount = sumValues(Object.values(status.quarantinedReplicaCounts), Number);
  const isIncomplete = availableCount < shardCount;
  return [
    createTile("VMs running", `${running + migrating} / ${vmCount}`, `${pending} pending, ${formatCount(lost, "disk")} lost`, pending + lost > 0 && "bad"),
    createTile("Disks short of copies", degradedDisks.length, `${status.atRiskDisks.length} too large for a notice, ${quarantinedCount} quarantined`, degradedDisks.length > 0 && "warning"),
    createTile("Catalog shards", `${availableCount} / ${shardCount}`, isIncomplete ? "counts are incomplete" : "available", isIncomplete && "bad"),
  ];
}

/**
 * @param {Host[] | undefined} hosts
 * @param {Status | undefined} status
 * @returns {void}
 */
export function renderSummary(hosts, status) {
  patchChildren(getElement("summary"), [...(hosts ? createHostTiles(hosts) : []), ...(status ? createStatusTiles(status) : [])]);
  if (status) patchChildren(getElement("cluster"), [document.createTextNode(`cluster ${status.clusterId}`)]);
}

/**
 * @param {Host[] | undefined} hosts
 * @param {Status | undefined} status
 * @param {boolean} isOutdated
 * @returns {void}
 */
export function renderTitle(hosts, status, isOutdated) {
  const problemCount = sumValues(Object.values(status?.problemCounts ?? {}), Number);
  const leavingCount = hosts?.filter(isLeaving).length;
  const news = [isOutdated && "out of date", problemCount && formatCount(problemCount, "problem"), leavingCount && `${leavingCount} leaving`].filter(Boolean);
  document.title = news.length > 0 ? `evac: ${news.join(", ")}` : "evac";
}
