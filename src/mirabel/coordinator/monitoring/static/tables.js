// The dashboard's tables, bars and messages.
"use strict";

const BOX_STATE_COLORS = {
  hung: "bad",
  not_serving: "bad",
  late: "series-4",
  silent: "series-3",
  unknown: "series-2",
  behind: "warning",
  not_learning: "series-1",
  drifting: "series-5",
  refusing: "series-0",
  camera_fault: "bad",
  never_reported: "neutral",
  serving: "good",
  revoked: "muted",
};
const CAMERA_STATE_COLORS = { corrupt: "bad", blank: "series-4", frozen: "series-0", absent: "series-3", drifted: "warning", ok: "good" };

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const formatCode = (code) => code.replaceAll("_", " ");
const formatOptional = (value, format = formatPercent) => (value === null || value === undefined ? "–" : format(value));
const createBadge = (text, color) => createElement("span", { class: "badge", style: { color: getColor(color) } }, text);
const createItems = (items) => createElement("span", {}, ...items.flatMap((item) => [createElement("span", { class: "item" }, item), " "]));
const createButton = (text, action, value) => createElement("button", { "data-action": action, value }, text);

function formatAge(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.floor(seconds / size)} ${unit}`;
}

function showMessage(id, text, kind = "") {
  Object.assign(getElement(id), { textContent: text, className: kind });
}

// A row is identified by its first cell. Cells that have not changed stay in the document, so
// that a redraw keeps the keyboard focus, a selection and a click in progress.
function fillTable(id, headings, rows) {
  const table = getElement(id);
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const expected = rows.length ? [createRow("th", headings), ...rows.map((cells) => createRow("td", cells))] : [];
  const getKey = (row) => `${row.cells.length} ${row.cells[0].textContent}`;
  const existing = new Map([...table.rows].map((row) => [getKey(row), row]));
  const merged = expected.map((row) => {
    const old = existing.get(getKey(row));
    existing.delete(getKey(row));
    [...(old ? row.cells : [])].forEach((cell, index) => {
      if (!cell.isEqualNode(old.cells[index])) old.cells[index].replaceWith(cell);
    });
    return old ?? row;
  });
  const focused = document.activeElement;
  for (const row of [...table.rows]) if (!merged.includes(row)) row.remove();
  merged.forEach((row, index) => row === table.rows[index] || table.insertBefore(row, table.rows[index] ?? null));
  if (table.contains(focused)) focused.focus({ preventScroll: true });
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
