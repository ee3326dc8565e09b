// Polls dashboard/data.json and redraws the page.
"use strict";

const POLL_INTERVAL_MS = 2000;
const STALE_AFTER_MS = 3 * POLL_INTERVAL_MS;
const LABEL_COUNT_MIN = 30; // fewer labels than this say little about a model's error
const LAG_STYLES = {
  0: ["current", "good"],
  1: ["1 behind", "series-0"],
  2: ["2 behind", "warning"],
  "3+": ["3 or more", "bad"],
  not_serving: ["not serving", "series-3"],
};
const TROUBLE_STATES = ["hung", "not_serving", "late", "silent", "behind", "not_learning", "drifting", "refusing", "camera_fault"];
const NODE_COLORS = { ready: "good", waiting: "warning", faulty: "bad", unreachable: "bad", silent: "bad", unknown: "muted", revoked: "muted" };

let snapshot = null;
let receivedAt = 0;
let failure = null; // why the last poll failed

function showHealth(text, kind) {
  showMessage("health", text, `badge ${kind}`);
}

const isFleetSilent = ({ is_live, reporting_count, box_states }) => is_live && !reporting_count && box_states.silent > 0;

// Says what is wrong with the fleet or with the figures. Old figures are dimmed.
function drawHealth() {
  const isAnswering = !failure && Date.now() - receivedAt < STALE_AFTER_MS;
  let [notice, warnings] = ["", []];
  if (isRefusal(failure)) {
    showHealth("Not signed in", "muted");
    notice = credential ? `The credential was refused: ${failure.message}.` : "Sign in with the operator's or the viewer's credential.";
  } else if (!isAnswering) {
    const isWaiting = failure?.status === 503;
    showHealth(isWaiting ? "This replica has no quorum" : "This replica does not answer", "bad");
    if (isWaiting) notice = `${failure.message}. `;
    notice += `Open another replica's page.${snapshot ? ` The figures below are ${formatAge((Date.now() - receivedAt) / 1000)} old.` : ""}`;
  } else {
    const { replicas, state, blocked_reason, is_live, figures_age_s } = snapshot;
    const [readyCount, unreachableCount] = ["ready", "unreachable"].map((name) => replicas.filter(({ health }) => health === name).length);
    const isMajority = (count) => 2 * count > replicas.length;
    const mayBeIsolated = !is_live && !isMajority(readyCount) && isMajority(readyCount + unreachableCount);
    const text = `${readyCount} of ${replicas.length} replicas ready`;
    if (mayBeIsolated) showHealth(`Cannot tell whether rounds commit · ${unreachableCount} of ${replicas.length} replicas unreachable from this one`, "bad");
    else if (!isMajority(readyCount) || (blocked_reason && is_live)) showHealth(`Rounds have stopped · ${text}`, "bad");
    else if (isFleetSilent(snapshot)) showHealth(`No box reports · ${text}`, "bad");
    else if (state?.frozen) showHealth(`Rounds frozen · ${text}`, "warning");
    else showHealth(text, readyCount === replicas.length ? "good" : "warning");
    if (blocked_reason) notice = `This replica cannot commit a round: ${blocked_reason}. Running boxes keep serving.`;
    if (!is_live) notice += figures_age_s === null ? " It has no current figures about them." : ` Its figures about them are ${formatAge(figures_age_s)} old.`;
    if (isFleetSilent(snapshot)) notice += " No box reports: each is stopped, or cannot reach the replicas.";
    warnings = [...new Set([...snapshot.page_warnings, ...(operatorWarnings ?? snapshot.warnings)])];
  }
  showMessage("notice-text", notice);
  fillTable("warnings", [isOperator() ? "Warnings" : "Warnings (the operator sees their details)"], warnings.map((text) => [text]));
  Object.assign(getElement("notice"), { hidden: !notice && !warnings.length, className: `card notice ${notice ? "bad" : "warning"}` });
  getElement("figures").classList.toggle("stale", !isAnswering || !snapshot.is_live);
  if (snapshot) drawReplicas(snapshot.replicas, isAnswering);
}

function drawReplicas(replicas, isAnswering) {
  const rows = replicas.map(({ id, health, leader, software_version, reason }) => {
    if (!isAnswering) [health, leader, reason] = [id === snapshot.replica_id && !failure?.status ? "unreachable" : "unknown", false, null];
    return [id, createBadge(health, NODE_COLORS[health]), reason ?? (leader ? "leader" : ""), software_version ?? ""];
  });
  fillTable("replicas", ["Replica", "Health", "", "Software"], rows);
}

function drawGateways({ gateways }) {
  const rows = gateways.map(({ id, state, box_count, last_contact_age_s, software_version }) => [
    id,
    createBadge(state, NODE_COLORS[state]),
    formatOptional(state === "silent" ? null : box_count, formatCount),
    formatOptional(last_contact_age_s, (age) => `${formatAge(age)} ago`),
    software_version ?? "",
  ]);
  fillTable("gateways", ["Gateway", "State", "Boxes", "Last contact", "Software"], rows);
  getElement("no-gateways").hidden = rows.length > 0;
}

function drawTiles({ state, is_live, current, recently_late, reporting_count, box_states, version_lag }) {
  const describeRound = () => {
    if (state.frozen) return "frozen";
    if (!is_live) return "as last known";
    return state.remaining_s < 0 ? "closing" : `ends in ${formatDuration(state.remaining_s)}`;
  };
  const formatLiveCount = (count) => (is_live ? formatCount(count) : "–");
  const currentShare = formatOptional(is_live && reporting_count ? version_lag[0] / reporting_count : null);
  const troubleCount = sumValues(TROUBLE_STATES.map((name) => box_states[name]));
  const formatBoxCount = (count) => `${formatLiveCount(count)} ${count === 1 ? "box" : "boxes"}`;
  const [lateCount, lateBoxCount] = [is_live ? recently_late.request_count : null, recently_late.box_count];
  const lateNote = `in 5 minutes, on ${formatBoxCount(lateBoxCount)}${box_states.hung ? `; unknown on ${formatBoxCount(box_states.hung)} that hung` : ""}`;
  const unknownNote = box_states.unknown ? `; ${formatLiveCount(box_states.unknown)} unknown` : "";
  const tiles = [
    ["Boxes reporting", formatLiveCount(reporting_count - box_states.unknown), `${formatLiveCount(troubleCount)} in trouble, ${formatLiveCount(box_states.silent)} of them silent${unknownNote}`, isFleetSilent(snapshot) || (is_live && box_states.hung)],
    ["Requests a second", formatOptional(current.offered_per_s, formatCount), "all tasks"],
    ["Refused", formatOptional(current.refusal_rate), "at admission"],
    ["Late requests", formatOptional(lateCount, formatCount), lateNote, is_live && (lateBoxCount || box_states.hung)],
    ["Live accuracy", formatOptional(current.accuracy), "on returned labels"],
    ["Model version", state ? `${state.model.version}` : "–", state ? `on ${currentShare} of boxes` : "unknown"],
    ["Round", state ? `${state.round}` : "–", state ? describeRound() : "unknown"],
  ];
  getElement("tiles").replaceChildren(
    ...tiles.map(([name, value, note, isBad]) =>
      createElement("div", { class: `card tile${isBad ? " bad" : ""}` }, name, createElement("b", {}, value), note),
    ),
  );
}

function drawCharts({ task_names, series, rounds }) {
  const start = Math.min(series.times_s[0], -30);
  const commits = rounds.filter(({ status, age_s }) => status === "committed" && age_s !== null && -age_s >= start);
  const axis = new TimeAxis({
    times: series.times_s,
    start,
    end: 0,
    markers: commits.map(({ age_s, version }) => ({ time: -age_s, label: `v${version}` })),
    restingIndex: series.times_s.length - 1,
  });
  const drawChart = (id, title, options) =>
    axis.drawChart(getElement(id), { title, format: formatPercent, height: 150, ...options });
  const selectSeries = (name) => createTaskSeries(task_names, series[name]);
  const late = [{ name: "late", color: getColor("bad"), values: series.late_per_s }];
  drawChart("demand", "Demand, requests a second", { series: selectSeries("offered_per_s"), format: formatCompact });
  drawChart("refusals", "Refused at admission", { series: selectSeries("refusal_rate"), top: 0.01 });
  drawChart("late", "Late, requests a second", { series: late, format: formatCompact, top: 1 });
  drawChart("accuracy", "Live accuracy", { series: selectSeries("accuracy"), top: 1 });
  drawChart("weights", "Task weights", { series: selectSeries("task_weights"), ...STACKED_SHARES });
  drawChart("compute", "Share of device time", { series: createComputeSeries(series), ...STACKED_SHARES });
  axis.restoreCursor();
}

function drawFleet({ version_lag, box_states, upload_results, cameras }) {
  const states = Object.entries(BOX_STATE_COLORS).map(([name, color]) => ({ name: formatCode(name), color: getColor(color), value: box_states[name] }));
  drawDistribution("states", states);
  const lags = Object.entries(LAG_STYLES).map(([key, [name, color]]) => ({ name, color: getColor(color), value: version_lag[key] }));
  drawDistribution("lag", lags);
  const uploads = upload_results.map(([name, value], index) => ({
    name: formatCode(name),
    color: name === "uploaded" ? getColor("good") : getTaskColor(index),
    value,
  }));
  drawDistribution("uploads", uploads);
  drawDistribution("cameras", Object.entries(CAMERA_STATE_COLORS).map(([name, color]) => ({ name, color: getColor(color), value: cameras[name] })));
}

const formatError = (wrong, labelled) => (labelled >= LABEL_COUNT_MIN ? `${formatPercent(wrong / labelled)} of ${formatCompact(labelled)}` : "–");

function drawModels({ state, task_names, variant_errors, box_counts_by_variant }) {
  const describeVariant = (variant) => {
    const isCanary = state.model.variants.some((item) => item.variant === variant && item.canary);
    return variant ? `${isCanary ? "canary" : "variant"} ${variant}` : "stable";
  };
  const labelledTasks = variant_errors.flatMap(({ labelled }) => Object.keys(labelled).filter((task) => labelled[task]));
  const rows = [
    ...[...new Set([...task_names, ...labelledTasks])].map((task) => [task, ...variant_errors.map(({ wrong, labelled }) => formatError(wrong[task], labelled[task]))]),
    ["Boxes", ...variant_errors.map(({ variant }) => formatCount(box_counts_by_variant[variant] ?? 0))],
    ["Since version", ...variant_errors.map(({ version }) => `${version}`)],
  ];
  fillTable("models", ["Task", ...variant_errors.map(({ variant }) => describeVariant(variant))], state ? rows : []);
}

function drawRounds({ rounds, task_names, live_errors, state }) {
  const rows = rounds.toReversed().map((round) => {
    const committed = round.status === "committed";
    const result = createElement("span", {}, createBadge(committed ? `version ${round.version}` : "skipped", committed ? "good" : "warning"));
    result.append(` ${formatCode(round.reason ?? "")}`);
    const canaries = committed ? Object.entries(round.canaries) : [];
    for (const [variant] of canaries) result.append(" ", createBadge(`with canary ${variant}`, "warning"));
    const weights = task_names.map((name, index) => ({ name, value: round.task_weights[name] ?? 0, color: getTaskColor(index) }));
    const errors = committed ? live_errors.filter(({ version }) => version === round.version) : [];
    const sumErrors = (field) => sumValues(errors.flatMap((error) => Object.values(error[field])));
    const listGate = (accuracies) => Object.entries(accuracies ?? {}).map(([task, accuracy]) => `${task} ${formatPercent(accuracy)}`);
    const canaryGates = canaries.filter(([, accuracies]) => accuracies).map(([variant, accuracies]) => [`canary ${variant}:`, ...listGate(accuracies)]);
    const gates = [listGate(round.gate_accuracies), ...canaryGates].filter((items) => items.length);
    return [
      createButton(`${round.round}`, "look-up", round.round),
      formatOptional(round.decided_at, (text) => new Date(text).toLocaleTimeString()),
      result,
      gates.length ? createElement("div", {}, ...gates.map((items) => createElement("div", {}, createItems(items)))) : "–",
      formatError(sumErrors("wrong"), sumErrors("labelled")),
      ...[round.update_count, round.rejected_count, round.absent_count].map(formatCount),
      `${round.commit_delay_s.toFixed(2)} s`,
      createBar(weights),
      committed && round.version !== state?.model.version ? createButton("Roll back to this", "roll-back", round.version) : "",
    ];
  });
  const headings = ["Round", "Decided", "Result", "Gate accuracy", "Live error", "Counted", "Rejected", "Absent", "Commit delay", "Task weights", ""];
  fillTable("rounds", headings, rows);
  getElement("freeze").textContent = state?.frozen ? "Resume rounds" : "Freeze rounds";
}

function drawPage() {
  const { fleet_id, policy, replica_id } = snapshot;
  getElement("subtitle").textContent = `${fleet_id} · policy ${policy} · seen from ${replica_id}`;
  getElement("figures").hidden = false;
  for (const draw of [drawTiles, drawRollout, drawCharts, drawFleet, drawModels, drawGateways, drawRounds]) draw(snapshot);
}

async function refreshPage() {
  const requestedAt = Date.now();
  try {
    snapshot = await fetchJson("dashboard/data.json");
    [failure, receivedAt] = [null, Date.now()];
  } catch (error) {
    failure = error;
  }
  if (!failure) drawPage();
  drawHealth();
  expireCommandMessage(snapshot?.state, requestedAt);
  await Promise.all([checkCredential(), refreshBoxes(), refreshWarnings().then(drawHealth)]);
}

async function pollSnapshot() {
  if (!document.hidden) await refreshPage();
  setTimeout(pollSnapshot, POLL_INTERVAL_MS);
}

const lookUp = () => lookUpRound(snapshot.rounds.at(-1)?.round);

function lookUpWith(values) {
  for (const [id, value] of Object.entries(values)) getElement(id).value = value;
  getElement("lookup-card").scrollIntoView({ block: "nearest" });
  lookUp();
}

const ACTIONS = {
  "look-up": (round) => lookUpWith({ round, box: "" }),
  explain: (box) => lookUpWith({ round: "", box }),
  "roll-back": rollBack,
};

function signIn() {
  const text = getElement("credential").value.trim();
  if (!/^v1\.(operator|viewer)\.[\w.-]+$/.test(text)) {
    showMessage("sign-in-message", "Expected the operator's or the viewer's credential, which starts with v1.", "bad");
    return;
  }
  credential = text;
  getElement("credential").value = "";
  showMessage("sign-in-message", "Checking the credential…", "muted");
  for (const id of ["command-message", "rollout-command-message", "lookup-message"]) showMessage(id, "");
  fillTable("participants", [], []);
  refreshPage();
}

for (const [id, handleSubmit] of Object.entries({ "sign-in": signIn, lookup: lookUp, "box-filter": refreshBoxes, "roll-back": rollBackToTypedVersion })) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    handleSubmit();
  };
}
getElement("state").append(...Object.keys(BOX_STATE_COLORS).map((value) => createElement("option", { value }, formatCode(value))));
getElement("camera").append(...Object.keys(CAMERA_STATE_COLORS).map((value) => createElement("option", { value }, `camera ${value}`)));
getElement("search").oninput = getElement("variant").oninput = getElement("box-filter").onchange = refreshBoxes;
getElement("freeze").onclick = () => (snapshot.state?.frozen ? resumeRounds() : freezeRounds());
getElement("advance").onclick = () => advanceRollout(snapshot.state.rollout);
getElement("abort").onclick = () => abortRollout(snapshot.state.model.variants.find(({ canary }) => canary));
addEventListener("click", ({ target }) => ACTIONS[target.dataset?.action]?.(target.value));
addEventListener("resize", () => snapshot && drawPage());
// A hidden page does not poll, and a request can hang: neither may leave old figures looking live.
document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
setInterval(() => snapshot && drawHealth(), POLL_INTERVAL_MS / 2);
pollSnapshot();
