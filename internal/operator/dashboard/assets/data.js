// @ts-check
// The documents under data/. In the API's JSON, 64-bit integers and durations ("1.5s") are strings.

/**
 * @typedef {object} Migration
 * @property {string} vm
 * @property {string} source
 * @property {string} target
 * @property {string} phase
 * @property {string} epoch
 * @property {string} sentBytes
 * @property {string} remainingBytes
 */

/**
 * @typedef {object} Host
 * @property {string} name
 * @property {string} zone
 * @property {string} role
 * @property {string} lifecycle
 * @property {string} state
 * @property {string} memoryBytes
 * @property {string} memoryUsedBytes
 * @property {number} vmCount
 * @property {number} diskReplicaCount
 * @property {string} [timeToDeadline]
 * @property {string} [projectedEvacuationTime]
 * @property {string} [slack]
 * @property {boolean} vmsEvacuated
 * @property {boolean} released
 * @property {Migration[]} migrations
 * @property {string[]} vmsAtRisk
 * @property {string[]} stoppedVms
 * @property {{message: string}[]} conditions
 * @property {string} [downTime]
 */

/** @typedef {Record<"kind" | "severity" | "subjectType" | "subject" | "cause" | "remedy", string>} Problem */

/**
 * @typedef {object} Status
 * @property {string} clusterId
 * @property {Record<string, number>} vmCounts
 * @property {Problem[]} problems
 * @property {Record<string, number>} problemCounts
 * @property {number} gatewayCount
 * @property {Record<string, number>} quarantinedReplicaCounts
 * @property {string[]} atRiskDisks
 * @property {string[]} degradedDisks
 * @property {string[]} degradedGroups
 * @property {number} availableCatalogShardCount
 * @property {number} catalogShardCount
 */

/**
 * @typedef {object} VM
 * @property {string} name
 * @property {string} state
 * @property {string} [reason]
 * @property {string} host
 * @property {string} address
 * @property {number} memoryBytes
 * @property {Record<string, string>} [labels]
 * @property {string[]} [copies] Hosts of the complete disk replicas.
 * @property {string[]} [rebuilds] Hosts of the other replicas.
 */

/** @typedef {Record<"time" | "type" | "vm" | "host" | "previousHost" | "cause" | "message", string>} ClusterEvent */

/**
 * @typedef {object} EventSelection
 * @property {ClusterEvent[]} events The newest of the matches, newest first.
 * @property {number} matchCount
 * @property {Loss[]} losses
 * @property {string[]} leavingHosts The hosts with a notice or a drain that have not been released.
 */

/**
 * The VMs that one evacuation has recently failed to save.
 * @typedef {object} Loss
 * @property {string} host
 * @property {string} time
 * @property {string[]} causes
 * @property {string[]} vms
 * @property {boolean} isCurrent Whether it belongs to the present notice or drain of the host.
 */

/**
 * @typedef {object} VMSpec
 * @property {string} memoryBytes
 * @property {string} diskBytes
 * @property {number} priority
 * @property {Record<string, string>} labels
 * @property {string} antiAffinityGroup
 * @property {string} driver
 */

/**
 * It has no spec if no VM has the requested name.
 * @typedef {Record<"cpuTime" | "sentBytes" | "receivedBytes" | "diskReadBytes" | "diskWrittenBytes" | "diskRequestCount" | "diskTime", string>} VMCounters
 * @typedef {{probe: string, recent?: VMCounters, interval?: string}} VMActivity
 * @typedef {Record<"id" | "address" | "state" | "stateReason" | "host" | "epoch" | "bootId" | "migrationTarget" | "standbyHolder" | "createTime", string>
 *   & {spec?: VMSpec, activity?: VMActivity, diskReplicas: {host: string, zone: string, complete: boolean}[], groups: {voters: string[]}[]}} VMDetail
 */

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 20000;
/** An older value is outdated even if no request has failed. The server caches for at most 5 s. */
const MAX_AGE_SECONDS = 10;

/**
 * Keeps the last good value of one document.
 * @template T
 */
export class PolledDocument {
  /** @type {T | undefined} */
  value;
  /** The performance.now() at which the server fetched value. */
  fetchTime = 0;
  /** The failure of the latest poll, or "". */
  error = "";
  /** Whether value lacks the part of an unavailable catalog shard. */
  isPartial = false;
  /** The parameters with which value was fetched. */
  valueParameters = new URLSearchParams();
  #text = "";
  /** @type {string | undefined} */
  #query;
  /** @type {(value?: unknown) => void} */
  #endDelay = () => {};

  /**
   * @param {string} name
   * @param {{needsParameters?: boolean}} [options]
   */
  constructor(name, { needsParameters } = {}) {
    this.name = name;
    this.#query = needsParameters ? undefined : "";
  }

  /** @returns {number} The age of value, or the time since the first request for it. */
  getAgeSeconds() {
    return (performance.now() - this.fetchTime) / 1000;
  }

  /** @returns {boolean} */
  isOutdated() {
    return this.#query !== undefined && (this.error !== "" || this.getAgeSeconds() > MAX_AGE_SECONDS);
  }

  /**
   * Polls at once if the parameters have changed. Without parameters, value is dropped and the polling stops.
   * @param {Record<string, string> | undefined} parameters
   * @returns {void}
   */
  setParameters(parameters) {
    const query = parameters && `?${new URLSearchParams(parameters)}`;
    if (query === this.#query) return;
    if (query === undefined || this.#query === undefined) {
      [this.value, this.#text, this.error, this.fetchTime] = [undefined, "", "", performance.now()];
    }
    this.#query = query;
    this.#endDelay();
  }

  /**
   * Polls while the page is visible.
   * @param {() => void} onChange Called when value has changed.
   * @returns {Promise<never>}
   */
  async runPolling(onChange) {
    for (;;) {
      const query = this.#query;
      if (!document.hidden && query !== undefined && (await this.#fetchValue(query))) requestAnimationFrame(onChange);
      if (query !== this.#query) continue;
      await new Promise((resolve) => {
        this.#endDelay = resolve;
        setTimeout(resolve, POLL_INTERVAL_MS);
      });
    }
  }

  /**
   * @param {string} query
   * @returns {Promise<boolean>} Whether value has changed.
   */
  async #fetchValue(query) {
    try {
      const response = await fetch(`data/${this.name}${query}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      const text = await response.text();
      if (query !== this.#query) return false;
      if (!response.ok) throw new Error(text.trim());
      const [isPartial, parameters] = [response.headers.has("Evac-Partial"), new URLSearchParams(query)];
      const hasChanged = text !== this.#text || isPartial !== this.isPartial || String(parameters) !== String(this.valueParameters);
      if (hasChanged) this.value = JSON.parse(text);
      [this.#text, this.isPartial, this.valueParameters] = [text, isPartial, parameters];
      this.fetchTime = performance.now() - Number(response.headers.get("Evac-Age-Milliseconds"));
      this.error = "";
      return hasChanged;
    } catch (error) {
      this.error = error instanceof Error ? error.message : String(error);
      return false;
    }
  }
}

/**
 * Turns HOST_STATE_READY into ready and MIGRATION_PHASE_PRECOPY into precopy.
 * @param {string} name
 * @returns {string}
 */
export function formatEnum(name) {
  return name.replace(/^[A-Z]+_[A-Z]+_/, "").toLowerCase();
}

/**
 * @param {string | undefined} duration
 * @returns {number}
 */
export function parseSeconds(duration) {
  return parseFloat(duration ?? "0");
}

/**
 * @param {number} seconds
 * @returns {string}
 */
export function formatSeconds(seconds) {
  return `${seconds.toFixed(Math.abs(seconds) < 10 ? 1 : 0)} s`;
}

/**
 * @param {number | string} byteCount
 * @returns {string}
 */
export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(Number(byteCount), 1)) / 10), units.length - 1);
  return `${Number((Number(byteCount) / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 * @returns {string}
 */
export function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => number | string} getValue
 * @returns {number}
 */
export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + Number(getValue(item)), 0);
}

/**
 * Uses UTC, as the command line does.
 * @param {string} time
 * @returns {string}
 */
export function formatTime(time) {
  return `${new Date(Date.parse(time) || 0).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/**
 * @param {Record<string, string> | undefined} labels
 * @returns {string}
 */
export function formatLabels(labels) {
  return Object.entries(labels ?? {}).map(([key, value]) => `${key}=${value}`).join(" ");
}
