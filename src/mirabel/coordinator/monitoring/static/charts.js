// SVG time series, shared by the dashboard and report.html. Data reaches the page only as text
// nodes and attributes, never as markup.
"use strict";

const CHART_MARGIN = { left: 52, right: 8, top: 8, bottom: 20 };
const SERIES_COLOR_COUNT = 6;

const getColor = (name) => `var(--${name})`;
const getTaskColor = (index) => getColor(`series-${index % SERIES_COLOR_COUNT}`);
const formatCount = (value) => Math.round(value).toLocaleString("en-US");
const formatPercent = (value) => `${+(100 * value).toFixed(value < 0.1 ? 2 : 1)}%`;
const formatCompact = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 3,
}).format;

function formatDuration(seconds) {
  const whole = Math.round(Math.abs(seconds));
  const sign = seconds < 0 && whole ? "−" : "";
  return `${sign}${Math.floor(whole / 60)}:${String(whole % 60).padStart(2, "0")}`;
}

// `style` is set through the CSS object model, which a content security policy permits.
function populateElement(element, { style = {}, ...attributes }, children) {
  Object.assign(element.style, style);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes = {}, ...children) =>
  populateElement(document.createElement(tag), attributes, children);

const createShape = (tag, attributes = {}, ...children) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function createLegend(entries) {
  const items = entries.map(({ name, color, text = "" }) => {
    const swatch = createElement("i", { style: { background: color } });
    return createElement("span", {}, swatch, `${name} `, createElement("b", {}, text));
  });
  return createElement("div", { class: "legend" }, ...items);
}

function chooseStep(range, count, candidates) {
  return candidates.find((step) => range / step <= count) ?? candidates.at(-1);
}

function chooseValueStep(range) {
  const magnitude = 10 ** Math.floor(Math.log10(range / 4));
  return chooseStep(range, 4, [1, 2, 2.5, 5, 10].map((factor) => factor * magnitude));
}

// Returns the runs of consecutive indices that have a value, so that gaps stay visible.
function findSegments(values) {
  const segments = [];
  values.forEach((value, index) => {
    if (value === null) return;
    if (index === 0 || values[index - 1] === null) segments.push([]);
    segments.at(-1).push(index);
  });
  return segments;
}

function stackSeries(series, stacked) {
  let bases = series[0]?.values.map(() => 0);
  return series.map((item) => {
    const tops = item.values.map((value, index) => (value === null ? null : value + bases[index]));
    const layer = { ...item, bases, tops };
    if (stacked) bases = tops.map((top, index) => top ?? bases[index]);
    return layer;
  });
}

// Where the pointer rests or last tapped, in page coordinates. It outlives a redraw.
let pointerPosition = null;

// The charts of one TimeAxis share a domain, markers [{time, label}] and a cursor.
class TimeAxis {
  constructor({ times, start, end, markers = [], restingIndex = -1 }) {
    Object.assign(this, { times, start, end, markers, restingIndex, cursorListeners: [], frames: [] });
  }

  // Options: title, series [{name, color, values}], format, stacked, top (the value axis reaches
  // at least this), max (higher values are clipped), limit {name, value} and height.
  drawChart(container, options) {
    const { title, series, format, stacked = false, top = 0, max = Infinity, limit, height = 128 } = options;
    const legend = createLegend(series);
    const { svg, scaleX, left, right, bottom } = this.drawFrame(container, title, legend, height);
    const layers = stackSeries(series, stacked);
    const highest = Math.max(top, limit?.value ?? 0, ...layers.map((l) => Math.max(...l.tops))) || 1;
    const range = Math.min(highest, max);
    const step = chooseValueStep(range);
    const stepCount = Math.ceil(range / step - 0.01);
    const scaleY = (value) =>
      bottom - (bottom - CHART_MARGIN.top) * Math.min(value / (stepCount * step), 1);
    const drawRule = (value, attributes) =>
      createShape("line", { x1: left, x2: right, y1: scaleY(value), y2: scaleY(value), ...attributes });
    const drawLabel = (x, y, text) => createShape("text", { x, y, "text-anchor": "end" }, text);

    for (let index = 0; index <= stepCount; index++) {
      svg.prepend(drawRule(index * step, { class: "rule" }));
      svg.append(drawLabel(left - 8, scaleY(index * step) + 4, format(index * step)));
    }
    const toPoints = (indices, values) =>
      indices.map((i) => `${scaleX(this.times[i]).toFixed(1)},${scaleY(values[i]).toFixed(1)}`);
    for (const { color, bases, tops } of stacked ? layers : layers.toReversed()) {
      const outlines = findSegments(tops).map((indices) => {
        const closing = stacked ? toPoints(indices.toReversed(), bases) : [];
        return `M${[...toPoints(indices, tops), ...closing].join("L")}h0`;
      });
      const style = stacked
        ? { fill: color, opacity: 0.8 }
        : { fill: "none", stroke: color, strokeWidth: 1.6, strokeLinecap: "round", strokeLinejoin: "round" };
      svg.append(createShape("path", { d: outlines.join(""), style }));
    }
    if (limit) {
      svg.append(drawRule(limit.value, { style: { stroke: getColor("bad"), strokeDasharray: "5 4" } }));
      svg.append(createShape("text", { x: left + 4, y: scaleY(limit.value) - 4 }, limit.name));
    }
    const showValues = (index) =>
      legend.querySelectorAll("b").forEach((label, seriesIndex) => {
        const value = series[seriesIndex].values[index] ?? null;
        label.textContent = value === null ? "" : format(value);
      });
    showValues(this.restingIndex);
    this.cursorListeners.push(showValues);
  }

  // Each lane is a list of spans {start, end, labels, color}; a span with no end is an instant.
  // `labels` go from longest to shortest, and the first that fits is drawn.
  drawLanes(container, title, lanes) {
    const laneHeight = 20;
    const height = CHART_MARGIN.top + lanes.length * laneHeight + CHART_MARGIN.bottom;
    const { svg, scaleX, right } = this.drawFrame(container, title, "", height, false);
    lanes.forEach((spans, laneIndex) => {
      const y = CHART_MARGIN.top + laneIndex * laneHeight;
      let freeX = 0; // the end of the previous span and its label
      spans.forEach(({ start, end = start, labels, color }, index) => {
        const x = scaleX(start);
        const width = Math.max(scaleX(end) - x, 3);
        const style = { fill: color, fillOpacity: width > 3 ? 0.22 : 1, stroke: color, strokeOpacity: 0.6 };
        const tooltip = createShape("title", {}, `${formatDuration(start)} ${labels[0]}`);
        svg.append(createShape("rect", { x, y, width, height: 16, rx: 2, style }, tooltip));
        const text = createShape("text", { y: y + 12, style: { fill: getColor("text") } });
        svg.append(text);
        const nextX = spans[index + 1] ? scaleX(spans[index + 1].start) : right;
        let labelEnd;
        for (const label of labels) {
          text.textContent = label;
          const textWidth = text.getComputedTextLength() + 10;
          // Inside the span or after it, before it, or across it.
          const candidates = [textWidth <= width ? x : x + width, x - textWidth, Math.min(x, nextX - textWidth)];
          const textX = candidates.find((candidate) => candidate >= freeX && candidate + textWidth <= nextX + 0.01);
          if (textX === undefined) continue;
          text.setAttribute("x", textX + 5);
          labelEnd = textX + textWidth;
          break;
        }
        if (labelEnd === undefined) text.remove();
        freeX = Math.max(labelEnd ?? 0, x + width);
      });
    });
  }

  drawFrame(container, title, legend, height, labelsMarkers = true) {
    const caption = createElement("div", { class: "caption" }, createElement("h2", {}, title), legend);
    container.replaceChildren(caption);
    const width = caption.clientWidth;
    const [left, right] = [CHART_MARGIN.left, width - CHART_MARGIN.right];
    const bottom = height - CHART_MARGIN.bottom;
    const duration = this.end - this.start;
    const scaleX = (time) => left + (right - left) * Math.min(Math.max((time - this.start) / duration, 0), 1);
    const drawVertical = (x, kind) => createShape("line", { x1: x, x2: x, y1: 4, y2: bottom, class: kind });

    const svg = createShape("svg", { width, height, role: "img", "aria-label": title });
    const step = chooseStep(duration, width / 80, [1, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 14400]);
    for (let time = Math.ceil(this.start / step) * step; time <= this.end; time += step) {
      const position = { x: scaleX(time), y: height - 4, "text-anchor": "middle" };
      svg.append(createShape("text", position, formatDuration(time)));
    }
    let labelledX = Infinity;
    for (const { time, label } of this.markers.filter(({ time }) => time >= this.start && time <= this.end).toReversed()) {
      const x = scaleX(time);
      svg.append(drawVertical(x, "marker"));
      if (!labelsMarkers || x > labelledX - 7 * label.length - 6) continue;
      svg.append(createShape("text", { x: x - 3, y: 6, "text-anchor": "end" }, label));
      labelledX = x;
    }

    const cursorTime = createShape("text", { y: height - 4, "text-anchor": "middle", class: "cursor-time" });
    const cursor = createShape("g", { style: { display: "none" } }, drawVertical(0, "cursor"), cursorTime);
    svg.append(cursor);
    this.cursorListeners.push((index, hovering) => {
      cursor.style.display = hovering ? "" : "none";
      if (!hovering) return;
      cursor.setAttribute("transform", `translate(${scaleX(this.times[index])})`);
      cursorTime.textContent = formatDuration(Math.trunc(this.times[index])); // second 46 is drawn at 46.5
    });
    this.frames.push({ svg, scaleX });
    container.onpointerdown = container.onpointermove = (event) => {
      pointerPosition = { x: event.pageX, y: event.pageY };
      this.restoreCursor();
    };
    container.onpointerleave = (event) => {
      if (event.pointerType === "touch") return; // a finger leaves as soon as it has tapped
      pointerPosition = null;
      this.restoreCursor();
    };
    container.append(svg);
    return { svg, scaleX, left, right, bottom };
  }

  // Shows the values at `pointerPosition`, or the resting ones if it is on no chart.
  restoreCursor() {
    let index = -1;
    for (const { svg, scaleX } of pointerPosition ? this.frames : []) {
      const { left, top, width, height } = svg.getBoundingClientRect();
      const [x, y] = [pointerPosition.x - scrollX - left, pointerPosition.y - scrollY - top];
      if (x < 0 || x > width || y < 0 || y > height) continue;
      const distances = this.times.map((time) => Math.abs(scaleX(time) - x));
      index = distances.indexOf(Math.min(...distances));
    }
    for (const listener of this.cursorListeners) listener(index < 0 ? this.restingIndex : index, index >= 0);
  }
}

const STACKED_SHARES = { stacked: true, top: 1, max: 1 };

// `columns` holds one array of values per task.
const createTaskSeries = (taskNames, columns) =>
  taskNames.map((name, index) => ({ name, color: getTaskColor(index), values: columns[index] }));

const createComputeSeries = ({ serving, training }) => [
  { name: "serving", color: getColor("neutral"), values: serving },
  { name: "training", color: getColor("series-3"), values: training },
];
