// @ts-check
// The list of evac status. The page knows no kind of problem, so it shows every one.
/** @import { Problem, Status } from "./data.js" */
import { createElement, getElement, patchChildren } from "./dom.js";
import { createHostLink, createVMLink } from "./selection.js";

/** The number of subjects that a kind shows until it is expanded. */
const COLLAPSED_SUBJECT_COUNT = 2;

/**
 * @param {Problem} problem
 * @returns {HTMLElement}
 */
function createSubject({ subjectType, subject, cause }) {
  if (!subject) return createElement("li", "", cause);
  const name = subjectType === "vm" ? createVMLink(subject) : subjectType === "host" ? createHostLink(subject) : `${subjectType.replaceAll("_", " ")} ${subject}`;
  return createElement("li", "", createElement("b", "", name), `: ${cause}`);
}

/**
 * @param {Problem[]} problems The listed problems of one kind.
 * @param {number} count The number of all problems of that kind.
 * @param {boolean} isExpanded
 * @returns {HTMLElement}
 */
function createProblemGroup(problems, count, isExpanded) {
  const { kind, severity, remedy } = problems[0];
  const subjects = problems.map(createSubject);
  if (count > problems.length) subjects.push(createElement("li", "muted", `${count - problems.length} more are not listed.`));
  const group = createElement("div", `problem ${severity === "critical" ? "bad" : "warning"}`,
    createElement("h3", "", `${kind} (${severity}): ${count}`), createElement("ul", "", ...subjects.slice(0, COLLAPSED_SUBJECT_COUNT)));
  if (subjects.length > COLLAPSED_SUBJECT_COUNT) {
    const details = createElement("details", "", createElement("summary", "muted", `${count - COLLAPSED_SUBJECT_COUNT} more`), createElement("ul", "", ...subjects.slice(COLLAPSED_SUBJECT_COUNT)));
    details.toggleAttribute("open", isExpanded);
    group.append(details);
  }
  group.append(createElement("p", "muted", `Remedy: ${remedy}`));
  group.dataset.kind = kind;
  return group;
}

/**
 * @param {Status} status
 * @returns {void}
 */
export function renderProblems(status) {
  const section = getElement("problems");
  const expandedKinds = [...section.querySelectorAll("details[open]")].map((details) => details.parentElement?.dataset.kind);
  const groups = [...new Set(status.problems.map((problem) => problem.kind))].map((kind) =>
    createProblemGroup(status.problems.filter((problem) => problem.kind === kind), status.problemCounts[kind], expandedKinds.includes(kind)));
  patchChildren(section, groups.length > 0 ? groups : [createElement("b", "good", "No problems")]);
}
