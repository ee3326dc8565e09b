// The parts of the dashboard that use the operator's API: boxes, lookups, freeze and rollback.
"use strict";

const REQUEST_TIMEOUT_MS = 5000;
const COMMAND_TIMEOUT_MS = 30000;
const LONG_COMMAND_DURATION_MAX_MS = 600000;
const MESSAGE_DURATION_MS = 30000;
const FIGURES_AGE_MAX_MS = 1500; // of a replica's cached figures
const TABLE_ROWS_MAX = 100;
const NUMBER_PATTERN = /^[1-9][0-9]{0,14}$/;
const BOX_ID_PATTERN = /^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$/;

let credential = ""; // kept in memory only

class ReplyError extends Error {
  constructor(message, status = 0) {
    super(message);
    this.status = status;
  }
}

// `lease.id` is sent if it is set, and is otherwise taken from the reply.
async function fetchJson(path, method = "GET", lease = {}, signal = null) {
  const headers = credential ? { Authorization: `Bearer ${credential}` } : {};
  if (lease.id) headers["Mirabel-Lease"] = lease.id;
  signal ??= AbortSignal.timeout(method === "GET" ? REQUEST_TIMEOUT_MS : COMMAND_TIMEOUT_MS);
  let response, reply;
  try {
    response = await fetch(path, { method, headers, signal });
    reply = await response.json().catch((error) => (response.status === 200 ? Promise.reject(error) : {}));
  } catch {
    throw new ReplyError("this replica does not answer");
  }
  if (!response.ok) throw new ReplyError(reply.error ?? `HTTP status ${response.status}`, response.status);
  lease.id ??= response.headers.get("Mirabel-Lease");
  return reply;
}

const isRefusal = (error) => error?.status === 401 || error?.status === 403;
const isOperator = () => credential.startsWith("v1.operator.");

function requireOperator() {
  if (!isOperator()) throw new Error("sign in with the operator's credential");
}

// The figures may need no credential, so their arrival says nothing about it.
async function checkCredential() {
  const checked = credential;
  if (!checked) return;
  let message = [`Using the ${checked.split(".")[1]}'s credential until this page is closed.`, "muted"];
  try {
    await fetchJson("v1/credential");
  } catch (error) {
    message = [`The credential was ${isRefusal(error) ? "refused" : "not checked"}: ${error.message}.`, "bad"];
  }
  if (checked === credential) showMessage("sign-in-message", ...message);
}

let operatorWarnings = null; // unlike those of the figures, they name boxes

async function refreshWarnings() {
  const status = isOperator() ? await fetchJson("v1/status").catch(() => null) : null;
  operatorWarnings = status?.warnings.length ? status.warnings : null;
}

function describeCameras(cameras) {
  const faulty = cameras.filter(({ state }) => state !== "ok");
  const items = faulty.map(({ id, state }) => createBadge(`${id} ${state}`, CAMERA_STATE_COLORS[state]));
  if (faulty.length < cameras.length) items.push(`${cameras.length - faulty.length} ok`);
  return items.length ? createItems(items) : "–";
}

function describeModel({ version, variant, load_failure }) {
  const text = version ? `${version}${variant ? `, variant ${variant}` : ""}` : "–";
  return load_failure ? createItems([text, createBadge(`cannot load ${load_failure[0]}`, "bad")]) : text;
}

let boxRequestCount = 0;

async function refreshBoxes() {
  const requestNumber = ++boxRequestCount;
  const query = new URLSearchParams({ limit: TABLE_ROWS_MAX, format: 2 });
  for (const name of ["search", "tag", "state", "camera", "variant"]) {
    const value = getElement(name).value.trim();
    if (value) query.set(name, value);
  }
  let page = { boxes: [] };
  let message = ["Sign in with the operator's credential to list the boxes.", "muted"];
  try {
    if (isOperator()) {
      page = await fetchJson(`v1/boxes?${query}`);
      const suffix = page.count > page.boxes.length ? `; the first ${page.boxes.length} are listed` : "";
      message = [`${formatCount(page.count)} ${page.count === 1 ? "box" : "boxes"}${suffix}`, "muted"];
    }
  } catch (error) {
    message = [`Cannot list the boxes: ${error.message}`, "bad"];
  }
  if (requestNumber !== boxRequestCount) return;
  showMessage("boxes-message", ...message);
  const rows = page.boxes.map((box) => [
    createButton(box.id, "explain", box.id),
    createBadge(formatCode(box.state), BOX_STATE_COLORS[box.state]),
    formatOptional(box.last_contact_age_s, (age) => `${formatAge(age)} ago`),
    describeModel(box),
    describeCameras(box.state === "silent" ? [] : box.cameras),
    formatOptional(box.offered_per_s, formatCount),
    formatOptional(box.refusal_rate),
    formatOptional(box.late_count, formatCount),
    box.label_count ? `${formatPercent(box.error_rate)} of ${formatCount(box.label_count)}` : "–",
    (box.alarm_tasks ?? []).join(", ") || "–",
    formatOptional(box.switch_reason, formatCode),
    formatOptional(box.upload_result, formatCode),
    Object.entries(box.tags).map(([key, value]) => `${key}=${value}`).join(" "),
  ]);
  const headings = ["Box", "State", "Last contact", "Version", "Cameras", "Requests a second", "Refused", "Late since boot", "Error", "Drift alarm", "Last switch", "Last upload", "Tags"];
  fillTable("boxes", headings, rows);
}

async function lookUpRound(lastRound) {
  const [roundText, boxId] = ["round", "box"].map((id) => getElement(id).value.trim());
  const round = roundText || lastRound;
  fillTable("participants", [], []);
  try {
    requireOperator();
    if (round === undefined) throw new Error("no round has been decided yet");
    if (!NUMBER_PATTERN.test(round)) throw new Error("a round is a whole number from 1");
    if (boxId && !BOX_ID_PATTERN.test(boxId)) throw new Error("a box id has 1 to 64 letters, digits, '_' or '-'");
    if (boxId) {
      const reply = await fetchJson(`v1/boxes/${boxId}?round=${round}`);
      showMessage("lookup-message", `Round ${round}, ${reply.box_id}: ${reply.explanation} ${reply.later_report ?? ""} (As of ${new Date().toLocaleTimeString()}.)`);
    } else {
      const [manifest] = await fetchJson(`v1/manifests?after=${round - 1}&limit=1`);
      if (manifest?.round !== Number(round)) throw new Error(`round ${round} is not decided or no longer stored`);
      drawParticipants(manifest, await fetchJson(`v1/absences/${round}`));
    }
  } catch (error) {
    showMessage("lookup-message", `Cannot look that up: ${error.message}`, "bad");
  }
}

function drawParticipants({ round, updates, rejected, absent }, corrections) {
  const listReasons = (groups) => Object.entries(groups).flatMap(([reason, ids]) => ids.map((id) => [id, formatCode(reason)]));
  const laterResults = new Map(listReasons(corrections));
  const absences = listReasons(absent).map(([id, reason]) => [id, `absent: ${reason}${laterResults.has(id) ? `; reported later: ${laterResults.get(id)}` : ""}`]);
  const describeUpdate = ({ weight, variant }) => `weight ${weight.toPrecision(3)}${variant ? ` in variant ${variant}` : ""}`;
  const rows = [
    ...rejected.map(({ box_id, reason }) => [box_id, `rejected: ${formatCode(reason)}`]),
    ...absences,
    ...updates.toSorted((a, b) => b.weight - a.weight).map((update) => [update.box_id, describeUpdate(update)]),
  ];
  fillTable("participants", ["Box", "Result"], rows.slice(0, TABLE_ROWS_MAX));
  const counts = Object.entries({ counted: updates, rejected, absent: absences }).map(([name, items]) => `${formatCount(items.length)} ${name}`);
  const suffix = rows.length > TABLE_ROWS_MAX ? `; the first ${TABLE_ROWS_MAX} are listed` : "";
  showMessage("lookup-message", `Round ${round}: ${counts.join(", ")}${suffix}`);
}

let lastCommand = null; // when it ended, its message's element, whether it succeeded, and the fleet's state after it

const getCanaryVersion = (state) => state?.model.variants.find(({ canary }) => canary)?.created_version;

// Removes the last command's message once it is old, or figures requested after it contradict it.
function expireCommandMessage(state, requestedAt) {
  if (!lastCommand || requestedAt < lastCommand.endedAt + FIGURES_AGE_MAX_MS) return;
  const { endedAt, messageId, isConfirmed, endState } = lastCommand;
  const getVersion = isConfirmed ? (item) => item?.model.version : getCanaryVersion;
  const isOutdated = endState && (endState.frozen !== state?.frozen || getVersion(endState) !== getVersion(state));
  if (isOutdated || requestedAt > endedAt + MESSAGE_DURATION_MS) showMessage(messageId, "");
}

// `signal` aborts `COMMAND_TIMEOUT_MS` after the last `restart`, or after `durationMaxMs` in total.
function createCommandTimeout(durationMaxMs) {
  const controller = new AbortController();
  const deadline = performance.now() + durationMaxMs;
  let timer;
  const restart = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), Math.min(COMMAND_TIMEOUT_MS, deadline - performance.now()));
  };
  restart();
  return { signal: controller.signal, restart };
}

// The revision keeps a request that timed out from taking effect after a later command,
// and the lease makes it expire.
async function runCommand(path, getQuestion, describeResult, { messageId = "command-message", durationMaxMs = COMMAND_TIMEOUT_MS, query = "" } = {}) {
  let result = null;
  let renewalTimer;
  try {
    requireOperator();
    if (!confirm(await getQuestion())) return;
    if (lastCommand) showMessage(lastCommand.messageId, "");
    lastCommand = null;
    showMessage(messageId, "Working…", "muted");
    const lease = {};
    const revision = await fetchJson(`v1/admin/${path}`, "GET", lease);
    const timeout = createCommandTimeout(durationMaxMs);
    // The command's own reply reports a lease that has expired.
    renewalTimer = setInterval(() => fetchJson("v1/lease", "POST", lease).then(timeout.restart, () => {}), 1000);
    result = await fetchJson(`v1/admin/${path}?revision=${revision}${query}`, "POST", lease, timeout.signal);
    showMessage(messageId, describeResult(result), "good");
  } catch (error) {
    showMessage(messageId, `Not confirmed: ${error.message}`, "bad");
  }
  clearInterval(renewalTimer);
  const command = (lastCommand = { endedAt: Date.now(), messageId, isConfirmed: Boolean(result), endState: result });
  // The page's figures may be from before the change that caused the refusal.
  command.endState ??= (await fetchJson("dashboard/data.json").catch(() => null))?.state;
}

const freezeRounds = () =>
  runCommand("freeze", () => "Stop committing rounds? Boxes keep serving the current version.", () => "Rounds are frozen.");

const resumeRounds = () => runCommand("resume", () => "Commit rounds again?", () => "Rounds have resumed.");

async function describeRollback(version) {
  const { variants = [] } = await fetchJson(`v1/versions/${version}`);
  const canaries = variants.filter(({ canary }) => canary).map(({ variant }) => ` That is its stable model, and not its canary ${variant}, which stays only if boxes with a tag serve it now.`);
  if (snapshot.state?.rollout?.state === "running") canaries.push(" This aborts the rollout.");
  return `Serve the weights of version ${version} on every box?${canaries.join("")} Training continues from this version unless rounds are frozen.`;
}

const rollBack = (version) =>
  runCommand(
    `rollback/${version}`,
    () => describeRollback(version),
    (state) => `Version ${state.model.version} has the weights of version ${version}.`,
    { durationMaxMs: LONG_COMMAND_DURATION_MAX_MS },
  );

function rollBackToTypedVersion() {
  const input = getElement("version");
  input.setCustomValidity(NUMBER_PATTERN.test(input.value.trim()) ? "" : "A version is a whole number from 1.");
  if (input.reportValidity()) rollBack(input.value.trim());
}
