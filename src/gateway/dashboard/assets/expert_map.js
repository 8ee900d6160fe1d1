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

function describeExpert(status, layer, expert) {
  const block = status.blocks.findLast(
      (candidate) => candidate.layer === layer && candidate.first_expert <= expert);
  const rate = status.layers[layer].expert_calls_per_second[expert];
  return `Layer ${layer}, expert ${expert} at ${new Date().toLocaleTimeString()}: ` +
         `${formatCount(rate)} calls/s; ` +
         (block.replicas.map(describeReplica).join(", ") || "no host");
}

export class ExpertMap {
  #table = document.getElementById("expert-map");
  #cells = [];  // Indexed by layer and expert.
  #fetchStatus;

  // The summary names no hosts of ordinary experts, so a click calls `fetchStatus`.
  constructor(fetchStatus) {
    this.#fetchStatus = fetchStatus;
    this.#table.addEventListener("click", ({target}) => {
      if (target.tagName !== "TD") return;
      this.#showDetails(target.parentElement.rowIndex - 1, target.cellIndex - 1);
    });
  }

  update(layers) {
    if (this.#cells.length !== layers.length) {
      this.#createCells(layers.length, layers[0].warm_copy_counts.length);
    }
    const maxRate = Math.max(1, ...layers.flatMap((layer) => layer.expert_calls_per_second));
    document.getElementById("max-rate").textContent = formatCount(maxRate);
    for (const [layerIndex, layer] of layers.entries()) {
      for (const [expert, cell] of this.#cells[layerIndex].entries()) {
        const warmCount = layer.warm_copy_counts[expert];
        const isLoading = layer.loading_experts.includes(expert);
        const state = isLoading ? "loading" : warmCount > 0 ? "warm" : "absent";
        // The root keeps cold experts distinguishable.
        const heat = Math.sqrt(layer.expert_calls_per_second[expert] / maxRate);
        cell.dataset.state = state;
        cell.style.background = state === "warm" ? getHeatColor(heat) : "";
        cell.classList.toggle("bright", heat > 0.6);
        cell.textContent = warmCount > 1 ? warmCount : "";
      }
    }
  }

  #createCells(layerCount, expertCount) {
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

  async #showDetails(layer, expert) {
    document.getElementById("expert-details").textContent = await this.#fetchStatus().then(
        (status) => describeExpert(status, layer, expert), (error) => error.message);
  }
}
