// @ts-check
// Connects the polled documents and the user's selection to the sections.
/** @import { Host, Status, VM, VMDetail } from "./data.js" */
/** @import { HostPool } from "./pools.js" */
/** @import { PageSelection } from "./selection.js" */
import { PolledDocument } from "./data.js";
import { createElement, getElement, patchChildren } from "./dom.js";
import { EventTable } from "./events.js";
import { describeHost, renderEvacuations, renderFleet, renderMigrations } from "./hosts.js";
import { renderHostPools } from "./pools.js";
import { renderProblems } from "./problems.js";
import { HOST_FILTER_PREFIX, loadSelection, parseHostFilter, saveSelection } from "./selection.js";
import { renderSummary, renderTitle } from "./summary.js";
import { renderDisks, renderVMDetail, renderVMs } from "./vms.js";

const CLOCK_INTERVAL_MS = 250;

/** @type {PolledDocument<{hosts: Host[]}>} */
const hostDocument = new PolledDocument("hosts");
/** @type {PolledDocument<Status>} */
const statusDocument = new PolledDocument("status");
/** @type {PolledDocument<{pools: HostPool[]}>} */
const poolDocument = new PolledDocument("pools");
/** @type {PolledDocument<VM[]>} */
const vmDocument = new PolledDocument("vms");
/** @type {PolledDocument<VMDetail>} */
const detailDocument = new PolledDocument("vm", { needsParameters: true });
const eventTable = new EventTable("events");
const historyTable = new EventTable("vm-events");
const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));
/** @type {PageSelection} */
let selection = { filter: "", vm: "" };

/** @returns {void} */
function renderOverview() {
  renderSummary(hostDocument.value?.hosts, statusDocument.value);
  if (statusDocument.value) renderDisks(statusDocument.value, hostDocument.value?.hosts ?? [], vmDocument.value ?? []);
}

/** @returns {void} */
function renderSelectedHost() {
  const host = hostDocument.value?.hosts.find((candidate) => candidate.name === parseHostFilter(selection.filter));
  patchChildren(getElement("selected-host"), host ? [document.createTextNode(describeHost(host))] : []);
}

/** @returns {void} */
function renderBanner() {
  const poolDocuments = poolDocument.value?.pools.length ? [poolDocument] : [];
  const outdated = [statusDocument, hostDocument, vmDocument, eventTable.polledDocument, ...poolDocuments].filter((polled) => polled.isOutdated());
  const seconds = Math.round(Math.max(...outdated.map((polled) => polled.getAgeSeconds())));
  const age = seconds < 120 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`;
  const text = `${outdated.some((polled) => polled.value) ? `Out of date: the data is ${age} old` : `No data for ${age}`} (${outdated.map((polled) => polled.name).join(", ")}). `;
  const cause = outdated.find((polled) => polled.error)?.error ?? "The server does not answer.";
  patchChildren(getElement("errors"), outdated.length > 0 ? [createElement("p", "", createElement("b", "", text), cause)] : []);
  getElement("problems").classList.toggle("outdated", statusDocument.isOutdated());
  for (const { id, polledDocument } of [{ id: "vms", polledDocument: vmDocument }, eventTable, historyTable]) getElement(`${id}-partial`).hidden = !polledDocument.isPartial;
  renderTitle(hostDocument.value?.hosts, statusDocument.value, outdated.length > 0);
}

/**
 * Renders what changes between polls. Ages and countdowns use the monotonic clock, so the browser's wall
 * clock may be wrong.
 * @returns {void}
 */
function renderClocks() {
  if (hostDocument.value) renderEvacuations(hostDocument.value.hosts, hostDocument.getAgeSeconds(), eventTable.polledDocument.value);
  renderBanner();
}

/**
 * Drops the data of the previous VM first.
 * @param {string} name "" closes the details.
 * @returns {void}
 */
function openVM(name) {
  detailDocument.setParameters(undefined);
  historyTable.setQuery(undefined);
  const section = getElement("vm-detail");
  section.hidden = !name;
  if (!name) return;
  detailDocument.setParameters({ name });
  historyTable.setQuery({ vm: name });
  getElement("vm-name").textContent = name;
  renderVMDetail(undefined);
  section.focus({ preventScroll: true });
}

/**
 * @param {Partial<PageSelection>} change
 * @returns {void}
 */
function updateSelection(change) {
  if (change.vm !== undefined && change.vm !== selection.vm) openVM(change.vm);
  selection = { ...selection, ...change };
  filterInput.value = selection.filter;
  eventTable.setQuery({ filter: selection.filter });
  renderSelectedHost();
  if (vmDocument.value) renderVMs(vmDocument.value, selection.filter);
  saveSelection(selection);
}

/**
 * A click anywhere in a row of the VM table counts as one on the VM's name.
 * @param {MouseEvent} event
 * @returns {void}
 */
function handleClick(event) {
  if (!(event.target instanceof Element) || event.ctrlKey || event.metaKey) return;
  const isSelectingText = !getSelection()?.isCollapsed;
  const target = event.target.closest("[data-host], [data-vm]") ?? (isSelectingText || event.target.closest("#vms tr")?.querySelector("[data-vm]"));
  if (!(target instanceof HTMLElement)) return;
  event.preventDefault();
  const { host, vm } = target.dataset;
  updateSelection(host === undefined ? { vm } : { filter: HOST_FILTER_PREFIX + host });
  getElement(vm ? "vm-detail" : "vms").scrollIntoView({ block: vm ? "start" : "nearest" });
}

filterInput.addEventListener("input", () => updateSelection({ filter: filterInput.value }));
addEventListener("hashchange", () => updateSelection(loadSelection()));
addEventListener("click", handleClick);
updateSelection(loadSelection());
setInterval(renderClocks, CLOCK_INTERVAL_MS);
hostDocument.runPolling(() => {
  const hosts = hostDocument.value?.hosts ?? [];
  renderOverview();
  renderClocks();
  renderMigrations(hosts);
  renderFleet(hosts);
  renderSelectedHost();
});
statusDocument.runPolling(() => {
  if (statusDocument.value) renderProblems(statusDocument.value);
  renderOverview();
});
poolDocument.runPolling(() => renderHostPools(poolDocument.value?.pools ?? []));
vmDocument.runPolling(() => {
  renderVMs(vmDocument.value ?? [], selection.filter);
  renderOverview();
});
detailDocument.runPolling(() => renderVMDetail(detailDocument.value));
for (const table of [eventTable, historyTable]) table.polledDocument.runPolling(() => table.renderRows());
