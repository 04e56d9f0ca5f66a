// The list of runs. Each run keeps its row, so that a click or the focus survives an update.

import { COMPARED_MAX, address, comparedRuns } from "./address.js";
import { $, count, html, number, show } from "./dom.js";
import { phase } from "./run.js";

const WHEN = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

const rows = new Map();
let latest = null, pointing = false;

export function showQueue(listed, unlisted, shown, user) {
  latest = [listed, unlisted, shown, user];
  const extra = shown && !listed.some((run) => run.id === shown.id) ? [shown] : [];
  const words = $("find").value.toLowerCase().split(/\s+/);
  const matches = (run) => words.every((word) => [run.name, run.id, run.user, run.phase].join(" ").toLowerCase().includes(word));
  const runs = [...listed, ...extra].filter(matches).toSorted((a, b) => (b.user === user) - (a.user === user));
  for (const [id, row] of rows) {
    if (runs.some((run) => run.id === id)) continue;
    row.remove();
    rows.delete(id);
  }
  for (const run of runs) {
    if (!rows.has(run.id)) rows.set(run.id, $("queue").appendChild(html("tr", { "data-run": run.id })));
    fillRow(rows.get(run.id), run, run.id === shown?.id, run.user === user);
  }
  if (!pointing) arrange(runs.map((run) => rows.get(run.id)));
  // A row never shrinks, or those below it would hop about as its reason changes.
  const heights = [...rows.values()].map((row) => [row, row.offsetHeight]);
  for (const [row, height] of heights) row.style.minHeight = `${height}px`;
  $("unmatched").hidden = runs.length > 0 || !$("find").value;
  $("unlisted").hidden = unlisted <= extra.length;
  show($("older"), count(unlisted - extra.length, "older run"));
}

function fillRow(row, run, chosen, own) {
  row.classList.toggle("chosen", chosen);
  const link = html("a", { href: address(run.id), "aria-current": chosen }, run.name);
  const who = [own ? `${run.user} (you)` : run.user, run.submitted && WHEN.format(1000 * run.submitted), run.id.split("-").at(-1)];
  const cores = run.nodes ? ` · ${number(run.cores[0])} + ${number(run.cores[1])} cores` : "";
  const compared = comparedRuns().includes(run.id), mayCompare = !chosen && (compared || comparedRuns().length < COMPARED_MAX);
  const button = html("button", { "aria-pressed": compared, ...(mayCompare ? {} : { disabled: "" }) }, "Compare");
  const cells = [link, phase(run), html("div", {}, button, who.filter(Boolean).join(" · ")), `${number(run.published + 1)} / ${count(run.steps, "step")}${cores}`, run.reason];
  show(row, ...cells.map((cell) => html("td", {}, cell)));
}

function arrange(ordered) {
  const focused = document.activeElement;
  ordered.forEach((row, index) => {
    if ($("queue").children[index] !== row) $("queue").insertBefore(row, $("queue").children[index]);
  });
  if (focused !== document.activeElement) focused.focus({ preventScroll: true });
}

$("queue").onclick = ({ target }) => {
  const row = target.closest("tr");
  if (!row) return;
  const { run } = row.dataset, [, , shown] = latest, compared = comparedRuns();
  const toggled = compared.includes(run) ? compared.filter((id) => id !== run) : [...compared, run];
  location.hash = target.matches("button") && shown ? address(shown.id, toggled) : address(run);
};
$("queue").onpointerenter = () => (pointing = true);
$("queue").onpointerleave = () => (pointing = false);
$("find").oninput = () => latest && showQueue(...latest);
addEventListener("resize", () => rows.forEach((row) => (row.style.minHeight = "")));
