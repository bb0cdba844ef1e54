// Small words for the page and for its server. Text from the fleet only ever becomes text, never markup.

export const $ = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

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
export const seconds = (s) => (s == null ? "–" : `${s.toFixed(s < 100 ? 1 : 0)} s`);

export function clock(t, decimals = 0) {
  const whole = Math.floor(Math.max(0, t) * 10 ** decimals) / 10 ** decimals;
  return `${Math.floor(whole / 60)}:${(whole % 60).toFixed(decimals).padStart(decimals ? 3 + decimals : 2, "0")}`;
}

export async function ask(path, query = {}, options = {}) {
  const given = Object.entries(query).filter(([, value]) => value != null);
  const answer = await fetch(`api/${path}?${new URLSearchParams(given)}`, options);
  const body = await answer.json();
  if (!answer.ok) throw Object.assign(new Error(body.detail), { status: answer.status });
  return body;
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
