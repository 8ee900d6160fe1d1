// A line chart of the last few minutes.

const MIN_SPAN_SECONDS = 60;
const MAX_SPAN_SECONDS = 600;
// Samples that are further apart, as in a suspended tab, are not connected.
const MAX_SAMPLE_INTERVAL_SECONDS = 4;
const SERIES_COLORS = ["#58a6ff", "#f2b84b"];
const PLOT_HEIGHT = 104;

function createSvgElement(name, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.append(...children);
  return element;
}

// Returns the least of 1, 2 or 5 times a power of ten that is at least `value`.
function roundUpScale(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= value);
}

export class Chart {
  #samples = [];
  #legend = document.createElement("ul");
  #svg = createSvgElement("svg", {role: "img"});
  #seriesNames;
  #formatValue;

  constructor(sectionId, seriesNames, formatValue) {
    this.#seriesNames = seriesNames;
    this.#formatValue = formatValue;
    this.#legend.className = "legend";
    document.getElementById(sectionId).append(this.#legend, this.#svg);
  }

  // `values` has one entry for each series; null leaves a gap. A positive `limit` is drawn as a
  // line while it is within the scale.
  addSample(time, values, limit = 0) {
    this.#samples = this.#samples.filter((sample) => time - sample.time < MAX_SPAN_SECONDS);
    this.#samples.push({time, values});
    this.#drawLegend(values);
    this.#drawPlot(time, limit);
  }

  addGap(time) {
    this.addSample(time, this.#seriesNames.map(() => null));
  }

  #drawLegend(values) {
    this.#legend.replaceChildren(...this.#seriesNames.map((name, series) => {
      const item = document.createElement("li");
      item.appendChild(document.createElement("i")).style.background = SERIES_COLORS[series];
      item.appendChild(document.createElement("b")).textContent =
          values[series] === null ? "–" : this.#formatValue(values[series]);
      item.append(name);
      return item;
    }));
  }

  #drawPlot(now, limit) {
    const span = MIN_SPAN_SECONDS *
        Math.max(1, Math.ceil((now - this.#samples[0].time) / MIN_SPAN_SECONDS));
    const maxValue = Math.max(...this.#samples.flatMap((sample) => sample.values));
    const scale = roundUpScale(maxValue || 1);
    const paths = this.#seriesNames.map((_, series) => {
      const commands = this.#samples.map(({time, values}, index) => {
        if (values[series] === null) return "";
        const point = `${1 - (now - time) / span},${1 - values[series] / scale}`;
        const previous = this.#samples[index - 1];
        const isConnected = previous && previous.values[series] !== null &&
                            time - previous.time <= MAX_SAMPLE_INTERVAL_SECONDS;
        return isConnected ? `L${point}` : `M${point}h0`;
      });
      return createSvgElement("path", {d: commands.join(""), stroke: SERIES_COLORS[series]});
    });
    const top = 14;
    this.#svg.replaceChildren(
        ...[top, PLOT_HEIGHT].map((y) => createSvgElement("line", {x2: "100%", y1: y, y2: y})),
        createSvgElement("text", {y: top - 3}, maxValue ? this.#formatValue(scale) : ""),
        createSvgElement("text", {y: PLOT_HEIGHT + 13}, `${span / 60} min ago`),
        createSvgElement("text", {x: "100%", y: PLOT_HEIGHT + 13, "text-anchor": "end"}, "now"),
        createSvgElement(
            "svg",
            {y: top, height: PLOT_HEIGHT - top, viewBox: "0 0 1 1", preserveAspectRatio: "none"},
            ...paths));
    if (maxValue > 0 && limit > 0 && limit <= scale) {
      const y = PLOT_HEIGHT - (PLOT_HEIGHT - top) * limit / scale;
      this.#svg.append(createSvgElement("line", {class: "limit", x2: "100%", y1: y, y2: y}),
                       createSvgElement("text", {x: 45, y: y - 3}, "limit"));
    }
  }
}
