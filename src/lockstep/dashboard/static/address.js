// The address names the chosen run and those that it is compared with, so a link shows the same page.

export const COMPARED_MAX = 6;

const fields = () => new URLSearchParams(location.hash.slice(1));

export const namedRun = () => fields().get("run");
export const comparedRuns = () => [...new Set(fields().getAll("with"))].slice(0, COMPARED_MAX);
export const address = (run, compared = comparedRuns()) =>
  `#${new URLSearchParams([["run", run], ...compared.filter((id) => id !== run).map((id) => ["with", id])])}`;
