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
const REPEAT_FOR_MS = 60_000;
const FAILURES_TOLD = 5;
const SAID_MS = 15_000;
const shown = new WeakMap();

/** Fills a list, unless it shows these items already: a list that is replaced under the pointer loses clicks. */
export function list(parent, items, render) {
  const key = JSON.stringify(items);
  if (shown.get(parent) === key) return;
  shown.set(parent, key);
  parent.replaceChildren(...items.map(render));
}

export const search = (text) => Object.assign($("search"), { value: text }).dispatchEvent(new Event("input"));
export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
export const count = (number) => Math.round(number).toLocaleString("en");
export const seconds = (s) => (s == null ? "–" : `${s.toFixed(s < 100 ? 1 : 0)} s`);

export function duration(s) {
  if (s < 120) return `${Math.round(s)} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${Math.round(s / 3600)} h`;
}

/** A site's times are Unix times, shown with their date unless that is today. A run's are counted from its start. */
export function clock(t, decimals = 0) {
  if (document.body.classList.contains("site")) {
    const time = new Date(1000 * t);
    const day = time.toDateString() === new Date().toDateString() ? "" : `${time.toLocaleDateString("en-GB", { dateStyle: "medium" })} `;
    return day + time.toLocaleTimeString("en-GB");
  }
  const whole = Math.floor(Math.max(0, t) * 10 ** decimals) / 10 ** decimals;
  return `${Math.floor(whole / 60)}:${(whole % 60).toFixed(decimals).padStart(decimals ? 3 + decimals : 2, "0")}`;
}

export async function ask(path, query = {}, { stamp, ...options } = {}) {
  const given = Object.entries(query).filter(([, value]) => value != null);
  const token = $("token").value.replace(/[^!-~]/g, "");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  if (stamp) headers[STAMP] = stamp;
  const answer = await fetch(`api/${path}?${new URLSearchParams(given)}`, {
    headers,
    signal: AbortSignal.timeout(PATIENCE_MS),
    ...options,
  });
  const body = await answer.json();
  if (!answer.ok) throw Object.assign(new Error(body.detail), { status: answer.status, why: body.why, stamp: answer.headers.get(STAMP) });
  return body;
}

/** The token comes from its field, or from the link that a command printed (#token=...). The tab keeps it. */
export function keepToken() {
  const linked = new URLSearchParams(location.hash.slice(1)).get("token");
  if (linked) {
    sessionStorage.token = linked;
    history.replaceState(null, "", location.pathname);
  }
  $("token").value = sessionStorage.token ?? "";
  $("token").addEventListener("input", () => (sessionStorage.token = $("token").value));
}

let unsay;

function say(textContent, className = "") {
  Object.assign($("said"), { textContent, className });
  clearTimeout(unsay);
  unsay = setTimeout(() => ($("said").textContent = ""), SAID_MS);
}

/** Carries out a command, and shows for a while the words that it returns, or why it failed. */
export async function attempt(command) {
  try {
    say(await command());
  } catch (error) {
    say(error.status === 401 ? "That needs the fleet's token. Enter it above." : error.message, "error");
  }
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
let newest;
const isRefusal = (error) => error.status < 500;

/** Repeats a command whose result is unknown, as the client does, but only until the operator gives another. */
async function sendPatiently(command) {
  const until = Date.now() + REPEAT_FOR_MS;
  for (let wasTried = false; ; wasTried = true) {
    try {
      return await sendStamped(command);
    } catch (error) {
      if (isRefusal(error)) throw wasTried ? afterADoubt(error) : error;
      const mayRepeat = () => command === newest && Date.now() < until;
      if (mayRepeat()) {
        say(`Trying again: ${error.why ?? error.message}.`);
        await sleep(WRITE_LIFE_MS);
      }
      if (!mayRepeat()) throw error;
    }
  }
}

function afterADoubt({ message, status }) {
  const error = new Error(`An earlier try may have taken effect, though the last was refused: ${message}`);
  return Object.assign(error, { status: status === 409 ? status : 503 });
}

/** Commands go one at a time. After one that may still be on its way, the next waits until it has expired. */
function inTurn(command) {
  newest = command;
  const done = turn.then(() => sendPatiently(command));
  turn = done.catch((error) => isRefusal(error) || sleep(WRITE_LIFE_MS));
  return done;
}

export const operate = (command) => attempt(() => inTurn(command));

/** Takes pairs of a subject and its command, and gives what came of them in words. It goes on after a conflict,
 * which concerns only that subject, and stops at any other failure. */
export async function operateOnEach(commands, inWords) {
  const [done, failures] = [[], []];
  for (const [subject, command] of commands) {
    try {
      done.push(await inTurn(command));
    } catch (error) {
      if (error.status === 401 && !done.length) throw error;
      failures.push(`${subject}: ${error.message}.`);
      if (error.status !== 409) break;
    }
  }
  const left = commands.length - done.length - failures.length;
  const words = [inWords(done), ...failures.slice(0, FAILURES_TOLD), left && `${left} more not tried.`].filter(Boolean).join(" ");
  if (failures.length) throw new Error(words);
  return words;
}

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
