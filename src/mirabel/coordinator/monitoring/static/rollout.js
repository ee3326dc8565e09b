// The dashboard's card for a rollout or a canary, and its two commands.
"use strict";

const VERDICT_COLORS = { worse: "bad", passed: "good", undecided: "muted" };
const ROLLOUT_COLORS = { running: "series-0", completed: "good", withdrawn: "bad", aborted: "warning" };

const formatStage = ({ stage_index, stages }) => `stage ${stage_index + 1} of ${stages.length}`;

function describeRollout(rollout, canary) {
  if (rollout && rollout.state !== "running" && !canary) {
    if (rollout.state === "completed") return [`It is completed: ${rollout.reason}. Version ${rollout.version} has the stable model from before it.`, "good"];
    return [`It was ${rollout.state} at ${formatStage(rollout)}: ${rollout.reason}.`, ROLLOUT_COLORS[rollout.state]];
  }
  if (!canary) return ["This replica has not compared the canary yet.", "muted"];
  const isFinal = !rollout || rollout.stage_index === rollout.stages.length - 1;
  const nextStep = isFinal ? " `mirabel promote` gives every box the model." : " It advances once the stage has lasted for a round.";
  const note = canary.verdict === "passed" ? nextStep : "";
  if (canary.waiting_reason) return [`Waiting: ${canary.waiting_reason}.${isFinal ? note : ""}`, "warning"];
  return [`Verdict: ${canary.verdict}; ${canary.reason}.${note}`, VERDICT_COLORS[canary.verdict]];
}

function drawRollout({ state, canary }) {
  const variant = state?.model.variants.find((item) => item.canary)?.variant;
  const hasCanary = variant !== undefined;
  const isRunning = state?.rollout?.state === "running";
  const rollout = isRunning || !hasCanary ? state?.rollout : null; // a canary with a tag may follow one
  getElement("rollout-card").hidden = !rollout && !hasCanary;
  const title = rollout ? `Rollout of version ${rollout.version}${isRunning ? `, ${formatStage(rollout)}` : ""}` : `Canary ${variant}`;
  getElement("rollout-title").textContent = title;
  const stages = (rollout?.stages ?? []).map((percentage, index) => {
    const isPassed = index < rollout.stage_index || rollout.state === "completed";
    return createBadge(`${percentage}%`, isPassed ? "good" : index === rollout.stage_index ? ROLLOUT_COLORS[rollout.state] : "muted");
  });
  const boxes = canary ? ` Boxes that serve it: ${formatCount(canary.box_count)}` : "";
  getElement("stages").replaceChildren(...stages.flatMap((badge, index) => (index ? [" → ", badge] : [badge])), boxes);
  showMessage("rollout-message", ...describeRollout(rollout, canary));
  const formatRate = (rate, count) => (rate === null ? "–" : `${formatPercent(rate)} of ${formatCompact(count)}`);
  const rows = (canary?.comparisons ?? []).map(({ name, verdict, rate, count, other_rate, other_count }) => [
    name,
    formatRate(rate, count),
    other_rate === null || other_count ? formatRate(other_rate, other_count) : `${formatPercent(other_rate)} on the gate's data`,
    createBadge(verdict, VERDICT_COLORS[verdict]),
  ]);
  fillTable("comparisons", ["Rate", "On the canary", "On comparable boxes", "Verdict"], rows);
  getElement("advance").hidden = !isRunning || rollout.stage_index === rollout.stages.length - 1;
  getElement("abort").hidden = !hasCanary;
}

// The rollout may advance by itself while the question is open.
const advanceRollout = ({ version, stages, stage_index }) =>
  runCommand(
    "rollout/advance",
    () => `Serve the model on ${stages[stage_index + 1]}% of the boxes, whatever the evidence?`,
    () => "The rollout has advanced.",
    { messageId: "rollout-command-message", durationMaxMs: LONG_COMMAND_DURATION_MAX_MS, query: `&from=${version}.${stage_index}` },
  );

// Another canary may replace it while the question is open.
const abortRollout = ({ created_version }) =>
  runCommand("rollout/abort", () => "Return the canary's boxes to the stable model?", () => "The canary is withdrawn.", {
    messageId: "rollout-command-message",
    query: `&from=${created_version}`,
  });
