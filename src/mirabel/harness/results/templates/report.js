// Draws the report's charts from the JSON in #data.
"use strict";

const data = JSON.parse(document.getElementById("data").textContent);
const OUTCOME_COLORS = {
  correct: "good",
  wrong: "series-1",
  refused: "series-0",
  late: "bad",
  lost: "series-4",
  unreachable: "series-3",
};
const INJECTION_COLORS = { surge: "series-0", drift: "series-1", crash: "bad", pause: "bad", partition: "bad" };
const RESOURCE_TITLES = {
  memory_bytes: "Memory per node, MB",
  descriptor_count: "File descriptors per node",
  disk_bytes: "Disk per node, MB",
  cpu_cores: "CPU per node, cores",
};
const LANE_COUNT_MAX = 10;

function createLanes() {
  const rounds = data.rounds.filter(({ time_s }) => time_s <= data.duration_s).map(({ time_s, status, version, round }) => ({
    start: time_s,
    labels: status === "committed" ? [`v${version}`] : [`round ${round} skipped`, "skipped"],
    color: getColor(status === "committed" ? "good" : "warning"),
  }));
  const lanes = Array.from({ length: Math.min(data.injections.length, LANE_COUNT_MAX) }, () => []);
  data.injections.forEach((injection, index) => {
    const color = getColor(INJECTION_COLORS[injection.kind] ?? "series-3");
    lanes[index % lanes.length].push({ ...injection, labels: [injection.label, injection.kind], color });
  });
  return [rounds, ...lanes];
}

function createNamedSeries(columns, colors) {
  return Object.entries(columns).map(([name, values]) => ({ name, values, color: getColor(colors[name]) }));
}

function drawReport() {
  const axis = new TimeAxis({
    times: data.times_s,
    start: 0,
    end: data.duration_s,
    markers: data.rounds.filter(({ status }) => status === "committed").map(({ time_s, version }) => ({ time: time_s, label: `v${version}` })),
  });
  const charts = document.getElementById("charts");
  const appendContainer = () => charts.appendChild(createElement("div", { class: "chart" }));
  const drawChart = (title, series, options) => {
    if (series.every(({ values }) => values.every((value) => value === null))) return;
    axis.drawChart(appendContainer(), { title, series, format: formatPercent, ...options });
  };
  const describeGroup = ({ name, box_count }) => `${name} boxes (${formatCount(box_count)})`;
  charts.replaceChildren();

  axis.drawLanes(appendContainer(), "Rounds and faults", createLanes());
  const { refused, late, lost, unreachable } = data.outcomes;
  const asRates = { stacked: true, format: formatCompact };
  drawChart("Outcomes, requests a second", createNamedSeries(data.outcomes, OUTCOME_COLORS), asRates);
  // Each has its own scale, since a few late requests would vanish under the refusals.
  for (const [title, columns] of Object.entries({ "Late or lost": { late, lost }, Unreachable: { unreachable }, Refused: { refused } })) {
    if (!Object.values(columns).some((values) => values.some(Boolean))) continue;
    drawChart(`${title}, requests a second`, createNamedSeries(columns, OUTCOME_COLORS), { ...asRates, height: 100 });
  }
  for (const group of data.groups) {
    drawChart(`Accuracy, ${describeGroup(group)}`, createTaskSeries(data.task_names, group.accuracy), { top: 1 });
  }
  const latencyColors = { p50: "series-0", p99: "series-3", max: "neutral" };
  drawChart("Latency of admitted requests, ms", createNamedSeries(data.latencies_ms, latencyColors), {
    format: formatCompact,
    limit: { name: "deadline", value: data.deadline_ms },
  });
  const asShares = { ...STACKED_SHARES, height: 100 };
  drawChart("Task weights", createTaskSeries(data.task_names, data.task_weights), asShares);
  for (const group of data.groups) {
    drawChart(`Device time, ${describeGroup(group)}`, createComputeSeries(group), asShares);
  }
  const resourceGrid = document.getElementById("resources");
  resourceGrid.replaceChildren(...Object.keys(data.resources).map(() => createElement("div", { class: "card chart" })));
  Object.entries(data.resources).forEach(([name, columns], index) => {
    const unit = name.endsWith("_bytes") ? 1e6 : 1;
    const series = createNamedSeries(columns, { box: "series-0", coordinator: "series-1" });
    const format = (value) => formatCompact(value / unit);
    axis.drawChart(resourceGrid.children[index], { title: RESOURCE_TITLES[name], series, format });
  });
  axis.restoreCursor();
}

addEventListener("resize", drawReport);
drawReport();
