// The card of the node that was chosen, with the operator's commands about it.

import { $, ask, attempt, count, element, list, operateOnEach, search } from "./page.js";

export class Card {
  #name = null;

  constructor(plan, nodes) {
    Object.assign(this, { plan, nodes });
    const areas = Object.keys(plan.areas).map((value) => element("option", { value }, `Park in ${value}`));
    $("area").replaceChildren(element("option", { value: "" }, "Park nearby"), ...areas);
    $("unchoose").addEventListener("click", () => nodes.choose(null));
    $("its-parcels").addEventListener("click", () => {
      search(nodes.label(this.#name));
      $("search-section").scrollIntoView({ block: "nearest" });
    });
    for (const [form, command] of [["drain-form", () => this.#drain()], ["divert-form", () => this.#divert()]]) {
      $(form).addEventListener("submit", (event) => {
        event.preventDefault();
        attempt(command);
      });
    }
  }

  show(name) {
    const { nodes, plan } = this;
    if (name !== this.#name) for (const form of ["drain-form", "divert-form"]) $(form).reset();
    this.#name = name;
    $("node").hidden = !name;
    if (!name || !nodes.frame) return;
    const [site, isRobot, isChute, drained] = [plan.mode === "site", nodes.robots.has(name), nodes.ejects.has(name), nodes.isDrained(name)];
    $("node-name").textContent = nodes.both(name);
    $("chute-count").hidden = $("divert-form").hidden = !(site && isChute);
    $("chute-count").firstChild.textContent = nodes.deliveries ? count(nodes.deliveries.get(name) ?? 0) : "–";
    list($("node-facts"), nodes.facts(name), (fact) => element("li", {}, fact));
    $("drain-form").hidden = !site || nodes.mirrors.has(name);
    $("reason").hidden = drained || !(isRobot || isChute);
    $("more-robots").hidden = !isRobot;
    $("area").hidden = drained || !isRobot || $("area").length < 2;
    $("drain").textContent = drained ? "Put back in service" : "Drain";
  }

  #drain() {
    const [{ nodes }, name] = [this, this.#name];
    const on = !nodes.isDrained(name);
    if (on && nodes.inducts.has(name) && !confirm(`Drain ${nodes.both(name)}? It will take no new task.`)) return "";
    if (on && nodes.ejects.has(name) && !confirm(`Drain ${nodes.both(name)}? Parcels with no other chute wait, and are given up in the end.`)) return "";
    const more = $("more-robots").value.match(/[^\s,;]+/g) ?? [];
    const unknown = more.filter((text) => !nodes.robots.has(nodes.named(text)));
    if (unknown.length) throw new Error(`There is no robot ${unknown.join(", ")}. Nothing was changed.`);
    const order = on ? { reason: $("reason").value, to: $("area").value || null } : {};
    const all = [...new Set([name, ...more.map((text) => nodes.named(text))])];
    const commands = all.map((node) => [nodes.both(node), { command: "drain", node, on, ...order }]);
    return operateOnEach(commands, (done) => (done.length > 3 ? `${done.length} robots are ${on ? "drained" : "back in service"}.` : done.join(" ")));
  }

  async #divert() {
    const [chute, eject] = [this.nodes.both(this.#name), $("divert-to").value.trim()];
    const { found } = await ask("stranded", { eject: this.#name });
    if (!found.length) return `No parcel has ${chute} as its only chute.`;
    if (!confirm(`Parcels that have only ${chute}: ${found.length}. Redirect them to ${eject}?`)) return "";
    const commands = found.map(({ id: uid, barcode, induct, attempt, destination }) => [
      barcode,
      { command: "redirect", uid, barcode, induct, attempt, destination, eject },
    ]);
    return operateOnEach(commands, (done) => `Redirected ${done.length} of ${found.length}.`);
  }
}
