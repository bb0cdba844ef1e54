// The side panel's parcels: the search, one parcel's story with its commands, and the parcels in trouble.

import { $, ask, attempt, clock, duration, element, inTurn, lengthOf, list, operate, some } from "./page.js";

const HIGHEST = 9;
const HAS_LEFT = [404, 409, 410];

const words = (text) => text.replaceAll("_", " ");
const title = ({ id, barcode, attempt }) => (barcode ? barcode + (attempt > 1 ? ` (attempt ${attempt})` : "") : id);
const cutoff = (s) => (s < 0 ? `cutoff missed by ${duration(-s)}` : `cutoff in ${duration(s)}`);
const expected = (s) => (s == null ? "delivery time unknown" : `expected in ${duration(Math.max(s, 0))}`);
const named = ({ id, barcode, induct, attempt }) => ({ uid: id, barcode, induct, attempt });
const raising = (parcel) => ({ command: "prioritise", ...named(parcel), priority: HIGHEST });

/** Each parcel gets a command of its own, so that none can act as a late copy. A station that fails is left. */
async function raiseAll(destination) {
  const { parcels, silent } = await ask("waiting", { destination });
  const unsure = new Set(silent);
  let raised = 0;
  for (const parcel of parcels.filter(({ priority }) => priority < HIGHEST)) {
    if (unsure.has(parcel.induct)) continue;
    try {
      await inTurn(raising(parcel));
      raised++;
    } catch (error) {
      if (error.status >= 500) unsure.add(parcel.induct);
      else if (!HAS_LEFT.includes(error.status)) throw error;
    }
  }
  const more = unsure.size ? ` ${some([...unsure])} may have more, so try again.` : "";
  return `Parcels for ${destination} that were raised to priority ${HIGHEST}: ${raised}.${more}`;
}

/** The archive has parcels of other days. */
function day(t) {
  const [then, today] = [new Date(1000 * t), new Date()].map((date) => date.toLocaleDateString("en-GB", { dateStyle: "medium" }));
  return then === today ? "" : `${then} `;
}

export class Parcels {
  #followed = null;
  #standing = null;
  #knowsAll = false; // every station's parcels have lately been listed

  /** `time()` gives the time on show, or null for now. */
  constructor(plan, floor, nodes, time) {
    Object.assign(this, { plan, floor, nodes, time });
    $("search").addEventListener("input", () => {
      const node = nodes.named($("search").value.trim());
      if (node) nodes.choose(node);
      this.follow(null).catch(console.warn);
    });
    $("search").addEventListener("keydown", async ({ key }) => {
      if (key !== "Enter") return;
      const text = $("search").value;
      // A parcel whose barcode only contains the text is another parcel, and its buttons would act on it.
      const meant = (await this.#search()).find(({ id, barcode }) => (barcode ?? id) === text.trim());
      if (text === $("search").value && this.#followed == null) this.follow(meant?.id ?? null);
    });
    $("close").addEventListener("click", () => this.follow(null));
    $("eject-names").replaceChildren(...Object.keys(plan.ejects).map((name) => element("option", { value: nodes.label(name) })));
    const which = () => named(this.#standing);
    $("raise").addEventListener("click", () => operate(raising(this.#standing)));
    $("raise-all").addEventListener("click", () => {
      const { destination } = this.#standing;
      if (confirm(`Put every waiting parcel for ${destination} before all others?`)) attempt(() => raiseAll(destination));
    });
    $("cancel").addEventListener("click", () => {
      const task = which();
      if (confirm(`Cancel ${title(this.#standing)} at ${nodes.label(task.induct)}? There is no undo.`)) operate({ command: "cancel", ...task });
    });
    $("parcel-commands").addEventListener("submit", (event) => {
      event.preventDefault();
      const [task, eject, { destination, overflow }] = [which(), $("to").value.trim(), this.#standing];
      const lost = [destination && `destination ${destination}`, overflow && `overflow ${overflow}`].filter(Boolean);
      if (lost.length && !confirm(`Send ${title(this.#standing)} to ${eject}? It loses its ${lost.join(" and its ")}.`)) return;
      operate({ command: "redirect", ...task, eject });
    });
  }

  /** What was on show goes at once, with its buttons, since the answer may be slow to come. */
  follow(id) {
    this.#followed = id;
    $("to").value = "";
    this.#show(null, null);
    return this.refresh();
  }

  async refresh() {
    const [id, text, t] = [this.#followed, $("search").value, this.time()];
    const unlessForgotten = (error) => (error.status === 404 ? null : Promise.reject(error));
    const story = id == null ? null : await ask("parcel", { id, t }).catch(unlessForgotten);
    const found = story ? null : await this.#search();
    if (id !== this.#followed || text !== $("search").value) return; // overtaken by the visitor
    this.#show(story, found, t);
  }

  /** One parcel's story, or else what a search has found. Both are null until an answer has come. */
  #show(story, found, t) {
    $("story").hidden = !story;
    $("found").hidden = !!story;
    this.floor.followed = this.#standing = story?.standing;
    $("found").classList.toggle("partial", !found || !this.#knowsAll);
    const isCounted = found?.length > 1 && $("search").value.trim();
    $("found-count").textContent = isCounted ? `${lengthOf(found, this.plan.listed)} parcels` : "";
    if (!story) return this.#list($("found"), found ?? [], (parcel) => `${this.nodes.label(parcel.induct)}, ${words(parcel.state)}`);

    const { state, overdue, reason, induct, eject, robot, cutoff_in_s: cutoffIn, note } = story.standing;
    $("story-id").textContent = title(story.standing);
    $("state").textContent = overdue ? "overdue" : words(state) + (reason ? `: ${words(reason)}` : "");
    $("state").className = overdue ? "overdue" : state;
    const { ejects, overflow, destination, requires } = story.standing;
    const label = (name) => this.nodes.label(name);
    const terms = [destination, ejects.length > 1 && `any of ${ejects.map(label).join(", ")}`, overflow && `overflow ${label(overflow)}`, ...requires];
    const route = [eject && `${label(induct)} to ${label(eject)}`, ...terms, label(robot), cutoffIn != null && cutoff(cutoffIn)];
    const { priority, at_risk: atRisk, expected_in_s: expectedIn } = story.standing;
    const isOpenOnASite = this.plan.mode === "site" && ["waiting", "claimed", "picked_up"].includes(state);
    route.push(isOpenOnASite && expected(expectedIn), atRisk && "at risk", priority && `priority ${priority}`);
    $("route").textContent = route.filter(Boolean).join(" · ");
    $("tour").textContent = story.tour;
    $("note").textContent = note;
    $("parcel-commands").hidden = !isOpenOnASite;
    $("priority-commands").hidden = !isOpenOnASite;
    $("raise").hidden = state === "picked_up" || priority === HIGHEST;
    $("raise-all").hidden = !destination;
    $("cancel").hidden = state === "picked_up";
    const steps = story.steps.map((step) => ({ ...step, later: t != null && step.t > t }));
    list($("steps"), steps, (step) => {
      const time = element("time", { className: "faint" }, (this.plan.mode === "site" ? day(step.t) : "") + clock(step.t, 1));
      return element("li", { className: step.later ? "later" : "" }, time, step.text);
    });
  }

  showTroubles(troubles, silent) {
    this.floor.troubles = troubles;
    this.#knowsAll = !silent.length;
    const kindOf = (parcel) => (parcel.state === "undeliverable" ? "undeliverable" : parcel.overdue ? "overdue" : parcel.at_risk ? "at-risk" : "urgent");
    for (const kind of ["overdue", "at-risk", "urgent", "undeliverable"]) {
      const parcels = troubles.filter((parcel) => kindOf(parcel) === kind);
      $(`${kind}-count`).textContent = lengthOf(parcels, this.plan.listed);
      $(kind).classList.toggle("partial", !this.#knowsAll);
      this.#list($(kind), parcels, ({ state, robot, induct, last_seen: place, reason, cutoff_in_s: cutoffIn, expected_in_s: expectedIn }) => {
        if (kind === "at-risk") return `${words(state)}; ${cutoff(cutoffIn)}; ${expected(expectedIn)}`;
        if (kind === "urgent") return `${words(state)}; ${cutoff(cutoffIn)}`;
        const where = `${this.nodes.label(robot ?? induct)}${place ? ` at ${place.x}, ${place.y}` : ""}`;
        return reason ? `${words(reason)}; ${where}` : where;
      });
    }
    $("silent").textContent = silent.length ? `No news of the parcels of ${some(silent)}.` : "";
  }

  async #search() {
    return (await ask("parcels", { search: $("search").value.trim(), t: this.time() })).found;
  }

  #list(parent, parcels, describe) {
    list(parent, parcels.map((parcel) => [parcel.id, title(parcel)]), ([id, text]) => {
      const spans = [element("span", {}, text), element("span", { className: "faint" })];
      return element("li", {}, element("button", { onclick: () => this.follow(id) }, ...spans));
    });
    parent.querySelectorAll(".faint").forEach((span, number) => {
      span.textContent = describe(parcels[number]) + (parcels[number].is_stale ? " (old news)" : "");
    });
  }
}
