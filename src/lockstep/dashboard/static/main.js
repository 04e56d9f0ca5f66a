import { Denied, Missing, getJson, takePass } from "./api.js";
import { $, count, html, number, percent, show } from "./dom.js";
import { showNodes } from "./nodes.js";
import { phase, showRun } from "./run.js";

const POLL_MS = 500;

let chosen = null, wake = () => {};

// The page never turns to another run by itself. A folder, though, has only one.
function choose({ leader, runs }) {
  const named = new URLSearchParams(location.hash.slice(1)).get("run");
  return named || (leader && chosen) || (runs.find((run) => run.phase === "running") ?? runs[0])?.id;
}

async function getRun(id) {
  try {
    return await getJson(`runs/${encodeURIComponent(id)}`);
  } catch (error) {
    if (error instanceof Missing) return null;
    throw error;
  }
}

function showCluster({ leader, trouble, nodes, runs, unlisted }, shown) {
  const up = nodes.filter((node) => node.state === "up");
  const cores = up.reduce((sum, node) => sum + node.cores, 0);
  const busy = up.reduce((sum, node) => sum + node.cores * node.busy, 0) / (cores || 1);
  const summary = `${number(up.length)} of ${count(nodes.length, "node")} up · ${count(cores, "core")} · ${percent(busy)} busy`;
  show($("cluster"), leader ? `${summary} · ${leader} leads` : "from the output folder");
  show($("trouble"), trouble && "No controller leads: these figures are old");
  $("trouble").title = trouble;
  $("shared").hidden = !leader;
  const extra = shown && !runs.some((run) => run.id === shown.id) ? [shown] : [];
  show($("queue"), ...[...runs, ...extra].map(queueRow));
  $("unlisted").hidden = unlisted <= extra.length;
  show($("older"), count(unlisted - extra.length, "older run"));
  showNodes(nodes, shown?.id ?? null);
}

function queueRow(run) {
  const cells = [
    html("a", { href: `#run=${run.id}`, title: run.id }, run.name),
    run.user,
    phase(run),
    `${number(run.published + 1)} / ${number(run.steps)}`,
    run.nodes ? `${number(run.cores[0])} + ${number(run.cores[1])}` : "",
    html("span", { title: run.reason }, run.reason),
  ];
  return html("tr", { class: run.id === chosen ? "chosen" : "" }, ...cells.map((cell) => html("td", {}, cell)));
}

async function refresh() {
  const cluster = await getJson("cluster");
  chosen = choose(cluster);
  const run = chosen && (await getRun(chosen));
  document.querySelector("main").hidden = false;
  $("login").hidden = true;
  $("run").hidden = !run;
  $("empty").hidden = Boolean(chosen);
  $("unknown").hidden = !chosen || Boolean(run);
  show($("unknown"), `There is no run “${chosen}” here. It may have been deleted.`);
  showCluster(cluster, run);
  if (run) showRun(run);
  else document.title = "Lockstep";
}

function showDenial(why) {
  document.querySelector("main").hidden = true;
  $("login").hidden = false;
  show($("denial"), why);
  show($("command"), `lockstep link ${location.origin}${location.pathname}`);
  for (const id of ["cluster", "trouble"]) show($(id));
}

$("queue").onclick = ({ target }) => {
  location.hash = target.closest("tr").querySelector("a").hash;
  scrollTo({ top: 0, behavior: "smooth" });
};
addEventListener("hashchange", () => wake());

for (;;) {
  takePass();
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    if (error instanceof Denied) showDenial(error.message);
    else show($("trouble"), `No update: ${error.message}`);
  }
  await new Promise((resolve) => setTimeout((wake = resolve), POLL_MS));
}
