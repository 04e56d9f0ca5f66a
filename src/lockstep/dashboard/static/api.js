// Takes the pass out of the address bar, keeps it for this origin only, and sends it along.

export class Denied extends Error {}
export class Missing extends Error {}

// Returns whether there was one.
export function takePass() {
  const fields = new URLSearchParams(location.hash.slice(1)), given = fields.get("pass");
  if (given) {
    localStorage.setItem("pass", given.replace(/[^\w-]/g, ""));
    fields.delete("pass");
    history.replaceState(null, "", location.pathname + (fields.size ? `#${fields}` : ""));
  }
  return Boolean(given);
}

export async function get(path) {
  const response = await fetch(`api/${path}`, {
    headers: { Authorization: `Bearer ${localStorage.getItem("pass") ?? ""}` },
    signal: AbortSignal.timeout(60_000),
  });
  if (response.ok) return response;
  const error = new ({ 401: Denied, 404: Missing }[response.status] ?? Error)(await response.text());
  throw Object.assign(error, { isFolder: response.headers.get("WWW-Authenticate")?.includes("folder") });
}

export const getJson = async (path) => (await get(path)).json();
