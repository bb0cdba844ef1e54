// The induct stations and mirrors by name, the list of what is wrong, and the card of the node that was chosen.

import { $, count, duration, element, lengthOf, list, operate } from "./page.js";
import { Orders } from "./orders.js";
import { StandForm } from "./stand.js";

const NAMED_IN_FULL = 20; // with more induct stations, their buttons show only their numbers
const CHUTES_LISTED = 200;
const DOWN = { crash: "crashed", pause: "paused", flat: "flat battery", towed: "towed off the floor", silent: "not heard lately" };
const ACTIVITIES = { handling: "loading or unloading", estopped: "under an emergency stop", flat: "", drained: "parked" };

export class Nodes {
  constructor(plan, floor) {
    Object.assign(this, { plan, floor });
    const numbered = (names) => new Map(names.map((name, number) => [name, number]));
    this.robots = numbered(plan.robots);
    this.inducts = numbered(Object.keys(plan.inducts));
    this.ejects = numbered(Object.keys(plan.ejects));
    this.mirrors = numbered(plan.mirrors);
    const names = [...plan.robots, ...this.inducts.keys(), ...this.ejects.keys(), ...plan.mirrors];
    this.names = new Map(names.flatMap((name) => [[name, name], [this.label(name).toLowerCase(), name]]));
    this.stand = new StandForm();
    this.orders = new Orders(floor);
    // These buttons are made once and then changed, since one that is replaced under the pointer loses clicks.
    const many = this.inducts.size > NAMED_IN_FULL && ![...this.inducts.keys()].some((name) => name in plan.labels);
    this.chips = [...this.inducts.keys(), ...plan.mirrors].map((name) => {
      const spans = [element("span", {}, many && this.inducts.has(name) ? name.split("-")[1] : this.label(name)), element("span", {})];
      return element("button", { onclick: () => this.choose(name), ariaLabel: this.both(name) }, ...spans);
    });
    $("stations").classList.toggle("many", many);
    $("stations").replaceChildren(...this.chips.map((chip) => element("li", {}, chip)));
    $("unchoose").addEventListener("click", () => this.choose(null));
    $("by-charge").addEventListener("change", () => (floor.colourByCharge = $("by-charge").checked));
    $("drain").addEventListener("click", () => {
      const [node, on] = [floor.chosen, !this.#isDrained(floor.chosen)];
      if (on && this.inducts.has(node) && !confirm(`Drain ${this.both(node)}? It will take no new task.`)) return;
      if (on && this.ejects.has(node) && !confirm(`Drain ${this.both(node)}? Parcels with no other chute wait, and are given up in the end.`)) return;
      operate({ command: "drain", node, on });
    });
  }

  /** The name of the node with this name or label, in any case. */
  named(text) {
    return this.names.get(text.toLowerCase());
  }

  label(name) {
    return this.plan.labels[name] ?? name;
  }

  /** Logs, files and services go by the name. */
  both(name) {
    return name in this.plan.labels ? `${this.label(name)} (${name})` : name;
  }

  choose(name) {
    this.floor.chosen = this.names.has(name) ? name : null; // an alarm may be about the whole fleet
    $("crash").textContent = `Crash ${this.robots.has(name) ? name : "a robot"}`;
    this.#showCard();
  }

  /** `frame` may be from the past. The lists and the Drain button go by `present`. */
  show(frame, present) {
    Object.assign(this, { frame, present });
    [...frame.stations, ...frame.mirrors].forEach(({ state, mood, detail }, number) => {
      const [chip, queue] = [this.chips[number], Math.max(0, frame.queues[number] ?? 0)];
      Object.assign(chip, { className: mood, title: [state, detail].filter(Boolean).join(": ") });
      chip.style.setProperty("--full", `${(100 * queue) / this.plan.queue}%`);
      chip.lastChild.textContent = mood === "good" || mood === "warn" ? queue || "" : state;
    });
    this.#showAlerts(present.alerts);
    this.#showWaits(present);
    this.orders.show(present.orders);
    const chutes = Object.entries(present.chutes);
    $("chutes-section").hidden = !chutes.length;
    list($("chutes"), chutes, ([name, { state }]) => {
      const spans = [element("span", {}, this.label(name)), " ", element("span", { className: "faint" }, state)];
      return element("li", {}, element("button", { onclick: () => this.choose(name) }, ...spans));
    });
    this.#showCard();
  }

  /** What is known of a node, in short phrases, the most telling first. */
  facts(name) {
    const { frame } = this;
    if (!frame) return [];
    const outOfService = this.ejects.has(name) ? frame.chutes[name]?.state : this.#isDrained(name, frame) && "drained";
    const heard = (age) => age != null && (age < 0 ? "not heard yet" : `heard ${duration(age)} ago`);
    const place = (cell) => cell >= 0 && `at x=${this.floor.place(cell).x}, y=${this.floor.place(cell).y}`;
    const zone = this.plan.zones[name] && `in zone ${this.plan.zones[name]}`;
    if (this.mirrors.has(name)) {
      const { state, detail } = frame.mirrors[this.mirrors.get(name)];
      return [state, "holds copies of tasks, and has no belt", zone, detail].filter(Boolean);
    }
    if (this.inducts.has(name)) {
      const number = this.inducts.get(name);
      const { state, detail } = frame.stations[number];
      return [state, frame.queues[number] < 0 ? "its queue is unknown" : `${frame.queues[number]} of ${this.plan.queue} waiting`, place(this.plan.inducts[name]), zone, detail].filter(Boolean);
    }
    const trouble = [DOWN[frame.down[name]], outOfService].filter(Boolean);
    if (this.ejects.has(name)) {
      const age = frame.eject_ages_s[this.ejects.get(name)];
      const delivered = this.deliveries?.has(name) && `${this.atLeast}${count(this.deliveries.get(name))} delivered in the last hour`;
      return [trouble.join(", "), delivered, heard(age), place(this.plan.ejects[name])].filter(Boolean);
    }
    const robot = this.robots.get(name);
    const [activity, charge, cell] = [frame.activities[robot], frame.charges[robot], frame.cells[robot]];
    const doing = [...trouble, ACTIVITIES[activity] ?? activity, cell >= 0 && (frame.loaded[robot] ? "loaded" : "empty")];
    const facts = [doing.filter(Boolean).join(", ").replace("lately, ", "lately; it was "), ...(frame.notes[name] ?? []), charge >= 0 && `${charge}% charge`, heard(frame.ages_s[robot]), place(cell)];
    return facts.filter(Boolean);
  }

  /** While some station's parcels are unread, each count is only a lower bound. */
  showDeliveries(byChute, byDestination, isWhole) {
    this.deliveries = new Map(byChute);
    this.atLeast = isWhole ? "" : "at least ";
    const search = (text) => Object.assign($("search"), { value: text }).dispatchEvent(new Event("input"));
    for (const [id, counts] of [["by-chute", byChute.slice(0, CHUTES_LISTED)], ["by-destination", byDestination]]) {
      list($(id), counts.map(([name]) => name), (name) => {
        const spans = [element("span", { title: name }, id === "by-chute" ? this.label(name) : name), element("span", { className: "faint" })];
        return element("li", {}, element("button", { onclick: () => search(name) }, ...spans));
      });
      $(id).querySelectorAll(".faint").forEach((span, number) => (span.textContent = this.atLeast + count(counts[number][1])));
      $(id).classList.toggle("partial", !isWhole);
    }
  }

  /** Only the nodes decide when the list is made anew. The texts hold ages, and change all the time. */
  #showAlerts(alerts) {
    $("alerts-count").textContent = lengthOf(alerts, this.plan.listed);
    list($("alerts"), alerts.map(({ node, severe }) => [node, severe]), ([node, severe]) => {
      const properties = { className: severe ? "severe" : "mild", onclick: () => this.choose(node) };
      const subject = node ? [element("span", {}, this.both(node)), " "] : [];
      const button = element("button", properties, ...subject, element("span", { className: node ? "text faint" : "text" }));
      return element("li", {}, button, element("p", { className: "remedy" }), element("div", { className: "details faint" }));
    });
    alerts.forEach(({ text, remedy, details }, number) => {
      const row = $("alerts").children[number];
      row.querySelector(".text").textContent = text;
      row.querySelector(".remedy").textContent = remedy;
      list(row.querySelector(".details"), details, (line) => element("p", {}, line));
    });
  }

  #showWaits({ waits, notes }) {
    $("waits-section").hidden = !waits.length;
    $("waits-count").textContent = count(waits.length);
    list($("robot-waits"), waits.slice(0, this.plan.listed).map(([name]) => [name, notes[name][0]]), ([name, text]) => {
      const spans = [element("span", {}, this.label(name)), " ", element("span", { className: "faint" }, text)];
      return element("li", {}, element("button", { onclick: () => this.choose(name) }, ...spans));
    });
  }

  #isDrained(name, frame = this.present) {
    return this.ejects.has(name) ? !!frame.chutes[name]?.drained : frame.out_of_service.includes(name);
  }

  #showCard() {
    const name = this.floor.chosen;
    $("node").hidden = !name;
    if (!name || !this.frame) return;
    $("node-name").textContent = this.both(name);
    $("drain").hidden = this.plan.mode !== "site" || this.mirrors.has(name);
    const isSent = this.present.orders?.sent.some(({ robot }) => robot === name);
    $("drain").textContent = isSent ? "Release" : this.#isDrained(name) ? "Put back in service" : "Drain";
    $("dispatch").hidden = !this.robots.has(name) || !$("send-to").length;
    this.stand.show(name, this.present.stations[this.inducts.get(name)]?.stand_stop);
    list($("node-facts"), this.facts(name), (fact) => element("li", {}, fact));
  }
}
