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
 */

/**
 * @typedef {object} Status
 * @property {string} clusterId
 * @property {Record<string, number>} vmCounts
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

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 20000;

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
  #text = "";

  /** @param {string} name */
  constructor(name) {
    this.name = name;
  }

  /**
   * Polls while the page is visible.
   * @param {() => void} onChange Called when value has changed.
   * @returns {Promise<never>}
   */
  async runPolling(onChange) {
    for (;;) {
      if (!document.hidden && (await this.#fetchValue())) requestAnimationFrame(onChange);
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
  }

  /** @returns {Promise<boolean>} Whether value has changed. */
  async #fetchValue() {
    try {
      const response = await fetch(`data/${this.name}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      const text = await response.text();
      if (!response.ok) throw new Error(text.trim());
      const hasChanged = text !== this.#text;
      if (hasChanged) this.value = JSON.parse(text);
      this.#text = text;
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
