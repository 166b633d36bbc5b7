// @ts-check
// The filter and the open VM are stored in the URL's fragment, so they survive a reload and can be shared.
import { createElement } from "./dom.js";

export const HOST_FILTER_PREFIX = "host:";

/** @typedef {{filter: string, vm: string}} PageSelection */

/** @returns {PageSelection} */
export function loadSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return { filter: parameters.get("filter") ?? "", vm: parameters.get("vm") ?? "" };
}

/**
 * @param {Partial<PageSelection>} selection
 * @returns {string}
 */
function formatFragment(selection) {
  return `#${new URLSearchParams(Object.entries(selection).filter(([, value]) => value))}`;
}

/**
 * @param {PageSelection} selection
 * @returns {void}
 */
export function saveSelection(selection) {
  history.replaceState(null, "", formatFragment(selection));
}

/**
 * @param {string} filter
 * @returns {string | undefined}
 */
export function parseHostFilter(filter) {
  return filter.startsWith(HOST_FILTER_PREFIX) ? filter.slice(HOST_FILTER_PREFIX.length).trim() : undefined;
}

/**
 * @param {"vm" | "host"} key The data attribute by which the page handles a click.
 * @param {string} name
 * @param {Partial<PageSelection>} selection What the link opens in a new tab.
 * @returns {HTMLElement | string}
 */
function createLink(key, name, selection) {
  if (!name) return "";
  const link = createElement("a", "link", name);
  link.setAttribute("href", formatFragment(selection));
  link.dataset[key] = name;
  return link;
}

/** @type {(name: string) => HTMLElement | string} */
export const createVMLink = (name) => createLink("vm", name, { vm: name });

/** @type {(name: string) => HTMLElement | string} */
export const createHostLink = (name) => createLink("host", name, { filter: HOST_FILTER_PREFIX + name });

/** @type {(names: string[]) => (HTMLElement | string)[]} */
export const createVMLinks = (names) => names.flatMap((name) => [", ", createVMLink(name)]).slice(1);
