// Small words for the page and for its server. Text from the fleet only ever becomes text, never markup.

export const $ = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const PATIENCE_MS = 20_000;
const STAMP = "Skerry-Stamp";
const STAMP_TRIES = 4;
const WRITE_LIFE_MS = 5000;
const SAID_MS = 15_000;
const shown = new WeakMap();

/** Fills a list, unless it shows these items already: a list that is replaced under the pointer loses clicks. */
export function list(parent, items, render) {
  const key = JSON.stringify(items);
  if (shown.get(parent) === key) return;
  shown.set(parent, key);
  parent.replaceChildren(...items.map(render));
}

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
export const count = (number) => Math.round(number).toLocaleString("en");
/** The length of a list, which the server cuts short at `most`. */
export const lengthOf = ({ length }, most) => (length >= most ? `${count(length)} or more` : length ? count(length) : "");
export const some = (names) => names.slice(0, 5).join(", ") + (names.length > 5 ? ` and ${names.length - 5} more` : "");
export const seconds = (s) => (s == null ? "–" : `${s.toFixed(s < 100 ? 1 : 0)} s`);

export function duration(s) {
  if (s < 120) return `${Math.round(s)} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${Math.round(s / 3600)} h`;
}

/** A site's times are Unix times, shown as the time of day. A run's are counted from its start. */
export function clock(t, decimals = 0) {
  if (document.body.classList.contains("site")) return new Date(1000 * t).toLocaleTimeString("en-GB");
  const whole = Math.floor(Math.max(0, t) * 10 ** decimals) / 10 ** decimals;
  return `${Math.floor(whole / 60)}:${(whole % 60).toFixed(decimals).padStart(decimals ? 3 + decimals : 2, "0")}`;
}

export async function ask(path, query = {}, { stamp, ...options } = {}) {
  const given = Object.entries(query).filter(([, value]) => value != null);
  const token = $("token").value.replace(/[^!-~]/g, "");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  if (sessionStorage.view) headers["Skerry-View-Key"] = sessionStorage.view;
  if (stamp) headers[STAMP] = stamp;
  const answer = await fetch(`api/${path}?${new URLSearchParams(given)}`, {
    headers,
    signal: AbortSignal.timeout(PATIENCE_MS),
    ...options,
  });
  if (answer.ok) return answer.json();
  // A proxy's own error is no word of the server's, so like silence it has no status.
  if (!answer.headers.get("Content-Type")?.includes("problem+json")) throw new Error(`a proxy answered ${answer.status}`);
  throw Object.assign(new Error((await answer.json()).detail), { status: answer.status, stamp: answer.headers.get(STAMP) });
}

/** The link that a command printed has a token or a view key (#token=... or #view=...). The tab keeps them. */
function readLink() {
  const linked = new URLSearchParams(location.hash.slice(1));
  for (const name of ["token", "view"].filter((name) => linked.get(name))) {
    sessionStorage[name] = linked.get(name).replace(/[^!-~]/g, "");
    history.replaceState(null, "", location.pathname);
  }
  $("token").value = sessionStorage.token ?? "";
}

/** The token comes from the link, or from its field. */
export function keepToken() {
  readLink();
  addEventListener("hashchange", readLink); // a console that has restarted prints another key
  $("token").addEventListener("input", () => (sessionStorage.token = $("token").value));
}

let unsay;

/** Carries out a command, and shows for a while the words that it returns, or why it failed. */
export async function attempt(command) {
  let said;
  try {
    said = { textContent: await command(), className: "" };
  } catch (error) {
    const textContent =
      error.status === 401 && $("token").value.trim() ? "The token above is not one of the fleet's."
      : error.status === 401 ? "That needs the fleet's token. Enter it above."
      : error.status ? error.message
      : `No answer came (${error.message}). It may or may not have been done.`;
    said = { textContent, className: "error" };
  }
  Object.assign($("said"), said);
  clearTimeout(unsay);
  unsay = setTimeout(() => ($("said").textContent = ""), SAID_MS);
}

export const send = (method, path, body) => ask(path, {}, { method, body: JSON.stringify(body) });

/** The first try fetches the station's stamp. A late copy gets the same answer, but nobody repeats that. */
async function sendStamped(command) {
  for (let tries = 1, stamp; ; tries++) {
    try {
      return (await ask("commands", {}, { method: "POST", body: JSON.stringify(command), stamp })).detail;
    } catch (error) {
      if (!error.stamp || tries === STAMP_TRIES) throw error;
      stamp = error.stamp;
    }
  }
}

let turn = Promise.resolve();

/** Commands go one at a time. After one that may still be on its way, the next waits until it has expired. */
export function inTurn(command) {
  const done = turn.then(() => sendStamped(command));
  turn = done.catch((error) => error.status < 500 || new Promise((then) => setTimeout(then, WRITE_LIFE_MS)));
  return done;
}

export const operate = (command) => attempt(() => inTurn(command));

/** Does a chore again and again while the page is in sight, whether or not the server answered. */
export async function keepOn(chore, gapMs) {
  for (;;) {
    try {
      if (document.hidden) await sleep(500);
      else await chore();
    } catch (error) {
      console.warn(error);
      await sleep(1000);
    }
    await sleep(gapMs);
  }
}
