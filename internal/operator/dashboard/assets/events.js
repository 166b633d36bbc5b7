// @ts-check
/** @import { EventSelection } from "./data.js" */
import { PolledDocument, formatCount, formatTime } from "./data.js";
import { MAX_ROW_COUNT, createElement, getElement, patchChildren, renderTable } from "./dom.js";
import { createVMLink } from "./selection.js";

/** The class of each event type that needs attention. */
const SEVERITIES = new Map([
  ["disk_lost", "bad"], ["capacity_needed", "bad"], ["evicted", "bad"], ["host_down", "bad"], ["conflict", "bad"],
  ["restarted", "warning"], ["recovered", "warning"], ["catalog_recovered", "warning"], ["host_revoked", "warning"],
  ["host_degraded", "warning"], ["disk_damaged", "warning"], ["migration_aborted", "warning"], ["host_launch_failed", "warning"],
]);

/** A table of the newest events that match a query, with a button that loads older ones. */
export class EventTable {
  /** @type {PolledDocument<EventSelection>} */
  polledDocument = new PolledDocument("events", { needsParameters: true });
  /** @type {Record<string, string> | undefined} */
  #query;
  #limit = MAX_ROW_COUNT;

  /** @param {string} id */
  constructor(id) {
    this.id = id;
    getElement(`${id}-footer`).addEventListener("click", (event) => {
      if (event.target instanceof HTMLButtonElement) this.#setLimit(this.#limit + MAX_ROW_COUNT);
    });
  }

  /**
   * @param {Record<string, string> | undefined} query Without one, nothing is polled.
   * @returns {void}
   */
  setQuery(query) {
    if (JSON.stringify(query) === JSON.stringify(this.#query)) return;
    this.#query = query;
    this.#setLimit(MAX_ROW_COUNT);
    this.renderRows();
  }

  /**
   * @param {number} limit
   * @returns {void}
   */
  #setLimit(limit) {
    this.#limit = limit;
    this.polledDocument.setParameters(this.#query && { ...this.#query, limit: String(limit) });
  }

  /** @returns {void} */
  renderRows() {
    const isForQuery = Object.entries(this.#query ?? {}).every(([name, value]) => this.polledDocument.valueParameters.get(name) === value);
    const selection = isForQuery ? this.polledDocument.value : undefined;
    const { events = [], matchCount = 0 } = selection ?? {};
    const emptyText = !selection ? "Loading…" : this.#query?.filter ? "No event matches the filter." : "No event has been recorded.";
    renderTable(this.id, { Time: 3, Event: 2.5, VM: 3, Host: 4, Detail: 7 }, events, (event) => [
      formatTime(event.time), createElement("span", SEVERITIES.get(event.type) ?? "", event.type), createVMLink(event.vm),
      [event.previousHost, event.host].filter(Boolean).join(" → "), [event.cause, event.message].filter(Boolean).join(": "),
    ], emptyText, events.length);
    const description = `The newest ${events.length} of ${formatCount(matchCount, this.#query?.filter ? "matching event" : "event")} are shown. `;
    patchChildren(getElement(`${this.id}-footer`), matchCount > events.length ? [document.createTextNode(description), createElement("button", "", "Show older events")] : []);
  }
}
