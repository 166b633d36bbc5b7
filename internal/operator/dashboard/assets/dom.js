// @ts-check
// Strings become text nodes or attribute values only, never markup.

/** The most rows that a table shows by default. */
export const MAX_ROW_COUNT = 200;

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 * @returns {HTMLElement}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {number} fraction
 * @returns {HTMLElement}
 */
export function createBar(fraction) {
  const bar = createElement("span", "bar");
  bar.style.setProperty("--fraction", `${Math.round(100 * Math.min(fraction || 0, 1))}%`);
  return bar;
}

/**
 * Makes parent's children equal to children. It keeps the existing nodes where it can, so that
 * focus, text selection, tooltips and scroll positions survive a refresh. The focus follows its VM or host to another row.
 * @param {Node} parent
 * @param {Node[]} children
 * @returns {void}
 */
export function patchChildren(parent, children) {
  const focused = document.activeElement;
  const selector = parent.contains(focused) && getLinkSelector(focused);
  patchNodes(parent, children);
  if (!selector || getLinkSelector(document.activeElement) === selector) return;
  if (focused instanceof HTMLElement) focused.blur();
  const successor = parent instanceof Element && parent.querySelector(selector);
  if (successor instanceof HTMLElement) successor.focus({ preventScroll: true });
}

/**
 * @param {Element | null} element
 * @returns {string} A selector for the links to the same VM or host, or "".
 */
function getLinkSelector(element) {
  return ["data-vm", "data-host"].map((name) => (element?.hasAttribute(name) ? `[${name}="${CSS.escape(element.getAttribute(name) ?? "")}"]` : "")).join("");
}

/**
 * @param {Node} parent
 * @param {Node[]} children
 * @returns {void}
 */
function patchNodes(parent, children) {
  children.forEach((expected, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.appendChild(expected);
    } else if (current instanceof HTMLElement && expected instanceof HTMLElement && current.tagName === expected.tagName) {
      if (!current.isEqualNode(expected)) patchElement(current, expected);
    } else if (!current.isEqualNode(expected)) {
      parent.replaceChild(expected, current);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/**
 * @param {HTMLElement} current
 * @param {HTMLElement} expected
 * @returns {void}
 */
function patchElement(current, expected) {
  for (const name of current.getAttributeNames()) {
    if (!expected.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    // The content security policy allows styles only through the CSS object model.
    if (name === "style") current.style.cssText = value;
    else if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  patchNodes(current, [...expected.childNodes]);
}

/**
 * @template T
 * @param {string} id
 * @param {Record<string, number>} columns The relative width of each column, by heading.
 * @param {T[]} items
 * @param {(item: T) => (HTMLElement | string)[]} createCells
 * @param {string} emptyText
 * @param {number} [maxRowCount]
 * @returns {void}
 */
export function renderTable(id, columns, items, createCells, emptyText, maxRowCount = MAX_ROW_COUNT) {
  if (items.length === 0) {
    patchChildren(getElement(id), [createElement("p", "muted", emptyText)]);
    return;
  }
  const totalWidth = Object.values(columns).reduce((sum, width) => sum + width);
  const headings = Object.entries(columns).map(([text, width]) => {
    const heading = createElement("th", "", text);
    heading.style.width = `${(100 * width) / totalWidth}%`;
    return heading;
  });
  const labels = Object.keys(columns);
  const rows = items.slice(0, maxRowCount).map((item) => createElement("tr", "", ...createCells(item).map((content, index) => createCell(labels[index], content))));
  const children = [createElement("table", "", createElement("thead", "", createElement("tr", "", ...headings)), createElement("tbody", "", ...rows))];
  if (items.length > rows.length) children.push(createElement("p", "muted", `${rows.length} of ${items.length} rows are shown.`));
  patchChildren(getElement(id), children);
}

/**
 * @param {string} label It replaces the heading on a narrow screen.
 * @param {HTMLElement | string} content
 * @returns {HTMLElement}
 */
function createCell(label, content) {
  const cell = createElement("td", "", content);
  cell.dataset.label = label;
  return cell;
}
