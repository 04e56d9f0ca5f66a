import { address, comparedRuns, namedRun } from "./address.js";
import { Denied, Missing, getJson, takePass } from "./api.js";
import { $, count, duration, number, percent, show } from "./dom.js";
import { showNodes } from "./nodes.js";
import { showQueue } from "./queue.js";
import { showRun } from "./run.js";

const POLL_MS = 500, OLD_S = 5;
const STOPPED = ["finished", "paused", "cancelled", "failed"];

let openedOn = null, user = null, wake = () => {};
let freshAt = null, trouble = "", doubt = "";

// The page never turns to another run by itself. A folder, though, has only one.
function choose({ folder, runs }) {
  const named = namedRun();
  const own = runs.filter((run) => run.user === user);
  const open = (own.length ? own : runs).filter((run) => !STOPPED.includes(run.phase));
  const likeliest = open.findLast((run) => run.phase === "running") ?? open.at(-1) ?? own[0] ?? runs[0];
  return folder ? likeliest?.id : named || (openedOn ??= likeliest?.id);
}

async function getRun(id) {
  try {
    return await getJson(`runs/${encodeURIComponent(id)}`);
  } catch (error) {
    if (error instanceof Missing) return null;
    throw error;
  }
}

function showCluster({ leader, nodes, runs, unlisted }, shown) {
  const up = nodes.filter((node) => node.state === "up");
  const cores = up.reduce((sum, node) => sum + node.cores, 0);
  const busy = up.reduce((sum, node) => sum + node.cores * node.busy, 0) / (cores || 1);
  const virtual = shown?.virtual || nodes.some((node) => node.virtual);
  const summary = `${number(up.length)} of ${count(nodes.length, "node")} up · ${count(cores, virtual ? "virtual core" : "core")} · ${percent(busy)} busy`;
  show($("cluster"), leader ? `${summary} · ${leader} leads` : `from the output folder${virtual ? " · virtual cores" : ""}`);
  $("runs").hidden = !leader;
  showQueue(runs, unlisted, shown, user);
  showNodes(nodes, shown?.id ?? null);
}

// It has a timer of its own, since a request that hangs reports nothing.
function showAge() {
  const age = (Date.now() - freshAt) / 1000;
  const why = trouble || (freshAt && age > OLD_S && !document.hidden ? "No answer" : "");
  const warning = why && freshAt ? `${why}: these figures are old (${duration(Math.round(age))})` : why || doubt;
  show($("trouble"), warning);
  document.body.classList.toggle("old", Boolean(why));
}

async function refresh() {
  user ??= await getJson("user");
  const find = $("find").value.trim();
  const cluster = await getJson(find ? `cluster?find=${encodeURIComponent(find)}` : "cluster"), surveyedAt = Date.now() - 1000 * cluster.age_s;
  const chosen = choose(cluster);
  const run = chosen && (await getRun(chosen));
  const ids = comparedRuns().filter((id) => id !== chosen), others = await Promise.all(ids.map(getRun));
  // A deleted run has no row with which to give up its place.
  const gone = run && !cluster.trouble ? ids.filter((id, at) => !others[at] && comparedRuns().includes(id)) : [];
  if (gone.length) history.replaceState(null, "", address(namedRun() ?? chosen, comparedRuns().filter((id) => !gone.includes(id))));
  freshAt = surveyedAt;
  trouble = cluster.trouble && (cluster.folder ? "The folder cannot be read" : "No controller leads");
  doubt = run?.doubtful ? "No controller answers: these figures are the folder’s, and may be old" : "";
  $("trouble").title = cluster.trouble;
  document.querySelector("main").hidden = false;
  $("login").hidden = true;
  $("run").hidden = !run;
  $("empty").hidden = Boolean(chosen);
  $("unknown").hidden = !chosen || Boolean(run);
  show($("unknown"), `There is no run “${chosen}” here. It may have been deleted.`);
  showCluster(cluster, run);
  if (run) showRun({ ...run, others: others.filter(Boolean) });
  else document.title = "Lockstep";
}

function showDenial({ message, isFolder }) {
  [user, freshAt, trouble, doubt] = [null, null, "", ""];
  document.querySelector("main").hidden = true;
  $("login").hidden = false;
  $("for-folder").hidden = !isFolder;
  $("for-cluster").hidden = isFolder;
  show($("denial"), message);
  show($("command"), `lockstep link ${location.origin}${location.pathname}`);
  show($("cluster"));
}

$("find").addEventListener("input", () => wake());
addEventListener("hashchange", () => wake());
document.addEventListener("visibilitychange", () => wake());
setInterval(showAge, POLL_MS);

for (;;) {
  if (takePass()) user = openedOn = null;
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    if (error instanceof Denied) showDenial(error);
    else [trouble, $("trouble").title] = ["The dashboard does not answer", error.message];
  }
  showAge();
  await new Promise((resolve) => setTimeout((wake = resolve), POLL_MS));
}
