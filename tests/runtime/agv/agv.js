// Usage: node agv.js BROKER_URL VERSION X Y [OPTIONS_AS_JSON]. Prints what the vehicle does, one JSON object a line.
const { AgvController, VirtualAgvAdapter } = require("vda-5050-lib");

const [brokerUrl, vdaVersion, x, y, options = "{}"] = process.argv.slice(2);
let charging = false;

class WatchedAgv extends AgvController {
  onStateChanged(changes) {
    const { agvPosition, driving, batteryState } = this.currentState;
    const charge = batteryState?.batteryCharge;
    const say = (ev, more) => console.log(JSON.stringify({ ev, x: agvPosition?.x, y: agvPosition?.y, charge, ...more }));
    const parameters = this.currentOrder?.nodes.flatMap((node) => node.actions).flatMap((action) => action.actionParameters ?? []);
    const station = parameters?.find(({ key }) => key === "stationName")?.value;
    if (changes.loads) say(changes.loads.length ? "picked" : "dropped", { station });
    if ("driving" in changes) say(driving ? "drives" : "stands");
    if (Boolean(batteryState?.charging) !== charging) say((charging = !charging) ? "charges" : "unplugged");
    if (changes.orderId) say("order", { id: changes.orderId });
    if (changes.errors?.length) say("errors", { errors: changes.errors });
    const last = changes.actionStates?.at(-1);
    if (last?.actionType === "cancelOrder" && last.actionStatus === "RUNNING") say("cancel");
  }
}

new WatchedAgv(
  { manufacturer: "virtual", serialNumber: "agv-1" },
  { interfaceName: "uagv", vdaVersion, transport: { brokerUrl } },
  { agvAdapterType: VirtualAgvAdapter },
  {
    initialPosition: { mapId: "hall", x: Number(x), y: Number(y), theta: 0, lastNodeId: "0" },
    tickRate: 20,
    ...JSON.parse(options),
  },
).start();
