// The side panel: the search, one parcel's story, and the parcels in trouble.

import { $, ask, clock, element, list } from "./page.js";

const words = (text) => text.replaceAll("_", " ");

export class Parcels {
  #followed = null;

  /** `time()` gives the time on show, or null for now. */
  constructor(floor, time) {
    Object.assign(this, { floor, time });
    $("search").addEventListener("input", () => this.follow(null));
    $("search").addEventListener("keydown", async ({ key }) => {
      if (key === "Enter") this.follow((await this.#search())[0]?.id ?? null);
    });
    $("close").addEventListener("click", () => this.follow(null));
  }

  follow(id) {
    this.#followed = id;
    return this.refresh();
  }

  async refresh() {
    const [id, text, t] = [this.#followed, $("search").value, this.time()];
    const story = id == null ? null : await ask("parcel", { id, t });
    const found = story ? [] : await this.#search();
    if (id !== this.#followed || text !== $("search").value) return; // overtaken by the visitor
    $("story").hidden = !story;
    $("found").hidden = !!story;
    this.floor.followed = story?.standing;
    if (!story) return this.#list($("found"), found, (parcel) => `${parcel.induct}, ${words(parcel.state)}`);

    const { state, overdue, reason } = story.standing;
    $("story-id").textContent = id;
    $("state").textContent = overdue ? "overdue" : words(state) + (reason ? `: ${words(reason)}` : "");
    $("state").className = overdue ? "overdue" : state;
    const steps = story.steps.map((step) => ({ ...step, later: t != null && step.t > t }));
    list($("steps"), steps, (step) => {
      const time = element("time", { className: "faint" }, clock(step.t, 1));
      return element("li", { className: step.later ? "later" : "" }, time, step.text);
    });
  }

  showTroubles(troubles, silent) {
    this.floor.troubles = troubles;
    const lists = {
      overdue: troubles.filter((parcel) => parcel.state !== "undeliverable"),
      undeliverable: troubles.filter((parcel) => parcel.state === "undeliverable"),
    };
    for (const [name, parcels] of Object.entries(lists)) {
      $(`${name}-count`).textContent = parcels.length || "";
      this.#list($(name), parcels, ({ robot, induct, last_seen: place, reason }) => {
        const where = `${robot ?? induct}${place ? ` at ${place.x}, ${place.y}` : ""}`;
        return reason ? `${words(reason)}; ${where}` : where;
      });
    }
    $("silent").textContent = silent.length ? `No answer from ${silent.join(", ")}.` : "";
  }

  async #search() {
    return (await ask("parcels", { search: $("search").value.trim(), t: this.time() })).found;
  }

  #list(parent, parcels, describe) {
    list(parent, parcels.map((parcel) => [parcel.id, describe(parcel)]), ([id, text]) => {
      const spans = [element("span", {}, id), element("span", { className: "faint" }, text)];
      return element("li", {}, element("button", { onclick: () => this.follow(id) }, ...spans));
    });
  }
}
