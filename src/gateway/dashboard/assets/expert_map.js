// The grid of layers and experts.

import {formatCount} from "./format.js";

const HEAT_COLORS = [[39, 73, 122], [42, 157, 143], [249, 224, 90]];

// `heat` is in [0, 1].
function getHeatColor(heat) {
  const position = heat * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const channels = HEAT_COLORS[index].map(
      (low, channel) => low + (HEAT_COLORS[index + 1][channel] - low) * (position - index));
  return `rgb(${channels.map(Math.round).join(" ")})`;
}

function describeReplica({host, share, state}) {
  return `${host} (${state}, ${share > 0 ? `${Math.round(100 * share)}% of calls` : "spare"})`;
}

export class ExpertMap {
  #table = document.getElementById("expert-map");
  #cells = [];  // Indexed by layer and expert.
  #descriptions = new Map();  // For each cell, a function that returns its details.
  #hoveredCell = null;

  constructor() {
    this.#table.addEventListener("pointerover", (event) => {
      this.#hoveredCell = event.target;
      this.#showDetails();
    });
  }

  update(status) {
    if (this.#cells.length !== status.layer_count) this.#createCells(status);
    const maxRate = Math.max(1, ...status.layers.flatMap((layer) => layer.expert_calls_per_second));
    document.getElementById("max-rate").textContent = formatCount(maxRate);
    for (const block of status.blocks) {
      const warmCount = block.replicas.filter((replica) => replica.state === "warm").length;
      const isLoading = block.replicas.some((replica) => replica.state === "loading");
      const state = isLoading ? "loading" : warmCount > 0 ? "warm" : "absent";
      for (let offset = 0; offset < block.expert_count; ++offset) {
        const expert = block.first_expert + offset;
        const rate = status.layers[block.layer].expert_calls_per_second[expert];
        const heat = Math.sqrt(rate / maxRate);  // Keeps cold experts distinguishable.
        const cell = this.#cells[block.layer][expert];
        cell.dataset.state = state;
        cell.style.background = state === "warm" ? getHeatColor(heat) : "";
        cell.classList.toggle("bright", heat > 0.6);
        cell.textContent = warmCount > 1 ? warmCount : "";
        this.#descriptions.set(cell, () =>
            `Layer ${block.layer}, expert ${expert}: ${formatCount(rate)} calls/s; ` +
            (block.replicas.map(describeReplica).join(", ") || "no host"));
      }
    }
    this.#showDetails();
  }

  #createCells({layer_count: layerCount, expert_count: expertCount}) {
    this.#table.replaceChildren();
    const addHeader = (row, text) => {
      row.appendChild(document.createElement("th")).textContent = text;
    };
    const headerRow = this.#table.insertRow();
    for (let expert = -1; expert < expertCount; ++expert) {
      addHeader(headerRow, expert % 4 === 0 ? expert : "");
    }
    this.#cells = Array.from({length: layerCount}, (_, layer) => {
      const row = this.#table.insertRow();
      addHeader(row, layer);
      return Array.from({length: expertCount}, () => row.insertCell());
    });
  }

  #showDetails() {
    const describe = this.#descriptions.get(this.#hoveredCell);
    if (describe) document.getElementById("expert-details").textContent = describe();
  }
}
