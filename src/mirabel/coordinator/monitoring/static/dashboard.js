// Polls dashboard/data.json and redraws the page.
"use strict";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const PARTICIPANT_ROWS_MAX = 100;
const LAG_STYLES = {
  0: ["current", "good"],
  1: ["1 behind", "series-0"],
  2: ["2 behind", "warning"],
  "3+": ["3 or more", "bad"],
  not_serving: ["not serving", "series-3"],
};

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const createBadge = (text, kind) => createElement("span", { class: `badge ${kind}` }, text);
let snapshot = null;
let selectedRound = null;

async function fetchJson(path, headers = {}) {
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.json();
  const reply = await response.json().catch(() => ({}));
  throw new Error(reply.error ?? `HTTP status ${response.status}`);
}

function fillTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((c) => createElement(tag, {}, c)));
  const header = rows.length ? [createRow("th", headings)] : [];
  getElement(id).replaceChildren(...header, ...rows.map((cells) => createRow("td", cells)));
}

function createBar(parts) {
  const total = sumValues(parts.map(({ value }) => value));
  const segments = parts
    .filter(({ value }) => value > 0)
    .map(({ name, value, color }) => {
      const style = { flexGrow: (100 * value) / total, background: color };
      return createElement("div", { title: `${name} ${formatPercent(value / total)}`, style });
    });
  return createElement("div", { class: "bar" }, ...segments);
}

function drawDistribution(id, parts) {
  const present = parts.filter(({ value }) => value > 0);
  const legend = createLegend(present.map((part) => ({ ...part, text: formatCount(part.value) })));
  if (!present.length) legend.append("none yet");
  getElement(id).replaceChildren(createBar(present), legend);
}

function showHealth(text, kind) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${kind}` });
}

function drawHeader({ fleet_id, policy, replica_id, replicas, state }) {
  getElement("subtitle").textContent = `${fleet_id} · policy ${policy} · seen from ${replica_id}`;
  const readyCount = replicas.filter(({ health }) => health === "ready").length;
  const text = `${readyCount} of ${replicas.length} replicas ready`;
  if (2 * readyCount <= replicas.length) showHealth(`No quorum: ${text}`, "bad");
  else if (state?.frozen) showHealth(`Rounds frozen · ${text}`, "warning");
  else showHealth(text, readyCount === replicas.length ? "good" : "warning");
}

function drawTiles({ state, current, reporting_count, silent_count, version_lag }) {
  const formatOptional = (value) => (value === null ? "–" : formatPercent(value));
  const describeRound = () => {
    if (state.frozen) return "frozen";
    return state.remaining_s < 0 ? "closing" : `ends in ${formatDuration(state.remaining_s)}`;
  };
  const currentShare = formatOptional(reporting_count ? version_lag[0] / reporting_count : null);
  const tiles = [
    ["Boxes reporting", formatCount(reporting_count), `${formatCount(silent_count)} silent`],
    ["Requests a second", formatCount(current.offered_per_s), "all tasks"],
    ["Refused", formatOptional(current.refusal_rate), "at admission"],
    ["Live accuracy", formatOptional(current.accuracy), "on returned labels"],
    ["Model version", state ? `${state.model.version}` : "–", state ? `on ${currentShare} of boxes` : "unknown"],
    ["Round", state ? `${state.round}` : "–", state ? describeRound() : "unknown"],
  ];
  getElement("tiles").replaceChildren(
    ...tiles.map(([name, value, note]) =>
      createElement("div", { class: "card tile" }, name, createElement("b", {}, value), note),
    ),
  );
}

function drawCharts({ task_names, series, rounds }) {
  const axis = new TimeAxis({
    times: series.times_s,
    start: Math.min(series.times_s[0], -30),
    end: 0,
    markers: rounds.filter(({ status }) => status === "committed").map(({ age_s }) => -age_s),
    restingIndex: series.times_s.length - 1,
  });
  const drawChart = (id, title, options) =>
    axis.drawChart(getElement(id), { title, format: formatPercent, height: 150, ...options });
  const selectSeries = (name) => createTaskSeries(task_names, series[name]);
  drawChart("demand", "Demand, requests a second", { series: selectSeries("offered_per_s"), format: formatCompact });
  drawChart("accuracy", "Live accuracy", { series: selectSeries("accuracy"), top: 1 });
  drawChart("weights", "Task weights", { series: selectSeries("task_weights"), ...STACKED_SHARES });
  drawChart("refusals", "Refused at admission", { series: selectSeries("refusal_rate"), top: 0.01 });
  drawChart("compute", "Share of device time", { series: createComputeSeries(series), ...STACKED_SHARES });
}

function drawFleet({ version_lag, silent_count, upload_results }) {
  const lags = Object.entries(LAG_STYLES).map(([key, [name, color]]) => ({
    name,
    color: getColor(color),
    value: version_lag[key],
  }));
  drawDistribution("lag", [...lags, { name: "silent", color: getColor("neutral"), value: silent_count }]);
  const uploads = upload_results.map(([name, value], index) => ({
    name: name.replaceAll("_", " "),
    color: name === "uploaded" ? getColor("good") : getTaskColor(index),
    value,
  }));
  drawDistribution("uploads", uploads);
}

function drawRounds({ rounds, task_names }) {
  const rows = rounds.toReversed().map((round) => {
    const button = createElement("button", {}, `${round.round}`);
    button.onclick = () => lookUpRound(round.round);
    const committed = round.status === "committed";
    const result = createElement("span", {}, createBadge(committed ? `version ${round.version}` : "skipped", committed ? "good" : "warning"));
    result.append(` ${round.reason ?? ""}`);
    const weights = task_names.map((name, index) => ({ name, value: round.task_weights[name] ?? 0, color: getTaskColor(index) }));
    const counts = [round.update_count, round.rejected_count].map(formatCount);
    return [button, result, ...counts, `${round.commit_delay_s.toFixed(2)} s`, createBar(weights)];
  });
  fillTable("rounds", ["Round", "Result", "Boxes", "Rejected", "Commit delay", "Task weights"], rows);
}

function drawReplicas({ replicas }) {
  const kinds = { ready: "good", waiting: "warning", unreachable: "bad" };
  const rows = replicas.map(({ id, health, leader, version, waiting_reason }) => [
    id,
    createBadge(health, kinds[health]),
    `${version ?? "–"}`,
    waiting_reason ?? (leader ? "leader" : ""),
  ]);
  fillTable("replicas", ["Replica", "Health", "Version", ""], rows);
}

// Box identities come from the operator's API. The credential stays in its input element.
async function lookUpRound(round) {
  selectedRound = round;
  const message = getElement("lookup-message");
  const [credential, boxId] = ["credential", "box"].map((id) => getElement(id).value.trim());
  const headers = { Authorization: `Bearer ${credential}` };
  fillTable("participants", [], []);
  try {
    if (round === undefined) throw new Error("no round has been decided yet");
    if (!credential) throw new Error("enter the operator's credential");
    if (boxId) {
      const reply = await fetchJson(`v1/boxes/${encodeURIComponent(boxId)}?round=${round}`, headers);
      message.textContent = `Round ${round}, ${reply.box_id}: ${reply.explanation}`;
    } else {
      const [manifest] = await fetchJson(`v1/manifests?after=${round - 1}&limit=1`, headers);
      message.textContent = drawParticipants(manifest);
    }
  } catch (error) {
    message.textContent = `Cannot look up ${round ? `round ${round}` : "a round"}: ${error.message}`;
  }
}

function drawParticipants({ round, updates, rejected }) {
  const rows = [
    ...rejected.map(({ box_id, reason }) => [box_id, `rejected: ${reason}`]),
    ...updates.toSorted((a, b) => b.weight - a.weight).map(({ box_id, weight }) => [box_id, weight.toPrecision(3)]),
  ];
  fillTable("participants", ["Box", "Weight in the average"], rows.slice(0, PARTICIPANT_ROWS_MAX));
  const suffix = rows.length > PARTICIPANT_ROWS_MAX ? `; the first ${PARTICIPANT_ROWS_MAX} are listed` : "";
  return `Round ${round}: ${formatCount(updates.length)} counted, ${formatCount(rejected.length)} rejected${suffix}`;
}

function drawPage() {
  for (const draw of [drawTiles, drawCharts, drawFleet, drawRounds, drawReplicas]) draw(snapshot);
}

async function pollSnapshot() {
  setTimeout(pollSnapshot, POLL_INTERVAL_MS);
  if (document.hidden) return;
  try {
    snapshot = await fetchJson("dashboard/data.json");
  } catch {
    showHealth("This replica does not answer; the figures are stale", "bad");
    return;
  }
  drawHeader(snapshot);
  drawPage();
}

getElement("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUpRound(selectedRound ?? snapshot?.rounds.at(-1)?.round);
};
addEventListener("resize", () => snapshot && drawPage());
pollSnapshot();
