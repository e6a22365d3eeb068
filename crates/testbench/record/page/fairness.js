// What each solar plant of the chosen tree lost over the run. See ../src/report/fairness.rs.

const RULES = { least_cost: "shared at the least cost", proportional: "shared in proportion", evened: "evened out over the days" };

function lostPercent({ available_kwh, curtailed_kwh }) {
  return available_kwh > 0 ? (100 * curtailed_kwh) / available_kwh : 0;
}

/** The `losses` come with the worst first. */
function spreadOfLosses(losses) {
  const total = losses.reduce((sum, { curtailed_kwh }) => sum + curtailed_kwh, 0);
  const [worst, median] = [0, losses.length >> 1].map((place) => lostPercent(losses[place]).toFixed(1));
  return `${worst}% of its sun, the median ${median}%, and all together ${figure(total)} kWh`;
}

function showFairness(tree) {
  const { rule, plants, otherwise } = DATA.sharing.find(({ source }) => source === tree.source);
  $("fairness-part").hidden = plants.length === 0;
  if (plants.length === 0) return;
  const without = otherwise?.[1].length ? ` The rule cost ${figure(otherwise[0])}. At the least cost, the worst would have lost ${spreadOfLosses(otherwise[1])}.` : "";
  $("fairness-story").textContent = `Curtailment is ${RULES[rule]}. The worst plant lost ${spreadOfLosses(plants.map(([, , loss]) => loss))}.${without}`;
  $("fairness-note").textContent = plants.length > DEVICE_ROWS_MAX ? `the worst ${DEVICE_ROWS_MAX}; curtailment.csv has all` : count(plants.length, "plant");
  const columns = {
    "Device": ([device]) => device,
    "Bus": ([, bus]) => bus,
    "Sun, kWh": ([, , loss]) => figure(loss.available_kwh),
    "Lost, kWh": ([, , loss]) => figure(loss.curtailed_kwh),
    "Lost, %": ([, , loss]) => lostPercent(loss).toFixed(1),
  };
  showRows("fairness", columns, plants.slice(0, DEVICE_ROWS_MAX), ([device]) => showDeviceCurves(DATA.devices.findIndex(([id]) => id === device)));
}
