// @ts-check
// The host pools, their latest launches and what their spot instances save.
import { formatTime } from "./data.js";
import { createElement, getElement, renderTable } from "./dom.js";

const MAX_LAUNCH_COUNT = 20;

/**
 * @typedef {object} PoolLaunch
 * @property {string} time
 * @property {string} reason
 * @property {string} zone
 * @property {string} lifecycle
 * @property {number} requestedCount
 * @property {number} launchedCount
 * @property {boolean} pending
 * @property {string[]} failures
 */

/**
 * @typedef {object} HostPool
 * @property {{name: string, maxHosts: number}} spec
 * @property {string} state
 * @property {{lifecycle: string}[]} instances
 * @property {PoolLaunch[]} launches
 * @property {number} plannedHostCount
 * @property {number} readyHostCount
 * @property {string[]} plan
 * @property {number} dollarsPerHour
 * @property {number} onDemandDollarsPerHour
 */

/**
 * @param {HostPool} pool
 * @returns {string}
 */
function describeSaving({ dollarsPerHour, onDemandDollarsPerHour }) {
  if (onDemandDollarsPerHour === 0) return "no prices";
  const saving = Math.round(100 * (1 - dollarsPerHour / onDemandDollarsPerHour));
  return `$${(24 * dollarsPerHour).toFixed(2)} per day, ${saving > 0 ? `${saving}% less than` : "no less than"} these hosts on demand`;
}

/**
 * @param {HostPool[]} pools
 * @returns {void}
 */
export function renderHostPools(pools) {
  getElement("host-pools").hidden = pools.length === 0;
  renderTable("pools", { Pool: 2, State: 1.5, Ready: 2, Instances: 4, Cost: 5 }, pools, (pool) => {
    const spotCount = pool.instances.filter((instance) => instance.lifecycle === "spot").length;
    const ready = pool.plan.length === 0 ? "no controller" : `${pool.readyHostCount} of ${pool.plannedHostCount}`;
    return [
      pool.spec.name, pool.state, createElement("span", pool.plan.length === 0 || pool.readyHostCount < pool.plannedHostCount ? "warning" : "", ready),
      `${spotCount} spot, ${pool.instances.length - spotCount} on-demand, limit ${pool.spec.maxHosts}`, describeSaving(pool),
    ];
  }, "");
  const launches = pools.flatMap((pool) => pool.launches.map((launch) => ({ ...launch, pool: pool.spec.name })));
  launches.sort((a, b) => Date.parse(b.time) - Date.parse(a.time));
  renderTable("launches", { Time: 3, Pool: 2, Reason: 2.5, Request: 3.5, Result: 6 }, launches.slice(0, MAX_LAUNCH_COUNT), (launch) => [
    formatTime(launch.time), launch.pool, launch.reason, `${launch.requestedCount} ${launch.lifecycle} in ${launch.zone}`,
    createElement("span", launch.failures.length > 0 ? "warning" : "", launch.pending ? "no answer yet" : [`${launch.launchedCount} launched`, ...launch.failures].join("; ")),
  ], "No host has been launched.");
}
