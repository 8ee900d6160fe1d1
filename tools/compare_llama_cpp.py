#!/usr/bin/python3
"""Compares the next-token distributions of `moeserve reference` and of running llama-servers.

Each server must serve a GGUF export of the same model directory. Exits with 1 if a server's mean
distance from the reference exceeds --max-distance.
"""

import argparse
import itertools
import json
import math
import random
import statistics
import subprocess
import sys
import urllib.request
from pathlib import Path

# The probabilities of the most likely tokens, by token text, most likely first.
Distribution = dict[str, float]

REFERENCE_TOKEN_COUNT = 20  # The most that the API reports.
SERVER_TOKEN_COUNT = 300  # Enough to include those of the reference.
TOPIC_COUNT = 32
TOPIC_SIZE = 256
MAX_PROMPT_LENGTH = 1000


def generate_prompts(count: int) -> list[list[int]]:
    """Returns prompts of one topic each, with log-uniform lengths."""
    generator = random.Random(1)
    return [[index % TOPIC_COUNT * TOPIC_SIZE + generator.randrange(TOPIC_SIZE)
             for _ in range(round(MAX_PROMPT_LENGTH ** generator.random()))]
            for index in range(count)]


def query_reference(binary: Path, model: Path, prompts: list[list[int]]) -> list[Distribution]:
    options = {"max_tokens": 1, "temperature": 0, "logprobs": REFERENCE_TOKEN_COUNT}
    output = subprocess.check_output(
        [binary, "reference", "--model-dir", model], encoding="utf-8",
        input="\n".join(json.dumps({"prompt": prompt, **options}) for prompt in prompts))
    return [{text: math.exp(logprob)
             for text, logprob in json.loads(line)["logprobs"]["top_logprobs"][0].items()}
            for line in output.strip().split("\n")]


def query_server(url: str, prompt: list[int]) -> Distribution:
    body = {"prompt": prompt, "n_predict": 1, "n_probs": SERVER_TOKEN_COUNT, "temperature": 0}
    with urllib.request.urlopen(f"{url}/completion", json.dumps(body).encode()) as response:
        [position] = json.load(response)["completion_probabilities"]
    return {entry["token"]: math.exp(entry["logprob"]) for entry in position["top_logprobs"]}


def compute_distance(left: Distribution, right: Distribution) -> float:
    """Returns the total variation distance. The less likely tokens of `left` count as one."""
    differences = [left[text] - right.get(text, 0) for text in list(left)[:REFERENCE_TOKEN_COUNT]]
    return (sum(abs(difference) for difference in differences) + abs(sum(differences))) / 2


def print_comparison(label: str, left: list[Distribution], right: list[Distribution]) -> float:
    """Returns the mean distance."""
    distances = list(map(compute_distance, left, right))
    same_count = sum(next(iter(a)) == next(iter(b)) for a, b in zip(left, right))
    print(f"{label}: distance mean {statistics.mean(distances):.3f}, "
          f"median {statistics.median(distances):.3f}, max {max(distances):.3f}; "
          f"same most likely token in {same_count} of {len(left)}")
    return statistics.mean(distances)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model-dir", type=Path, required=True)
    parser.add_argument("--moeserve", type=Path, default="build/moeserve", help="the binary")
    parser.add_argument("--prompts", type=int, default=200)
    parser.add_argument("--max-distance", type=float, default=0.06)
    parser.add_argument("urls", nargs="+", metavar="URL", help="such as http://127.0.0.1:8080")
    arguments = parser.parse_args()
    if arguments.prompts < 1:
        parser.error(f"--prompts must be at least 1; got {arguments.prompts}")

    prompts = generate_prompts(arguments.prompts)
    reference = query_reference(arguments.moeserve, arguments.model_dir, prompts)
    servers = {url: [query_server(url.rstrip("/"), prompt) for prompt in prompts]
               for url in arguments.urls}
    distance = max(print_comparison(f"reference and {url}", reference, distributions)
                   for url, distributions in servers.items())
    for left, right in itertools.combinations(servers, 2):
        print_comparison(f"{left} and {right}", servers[left], servers[right])
    if distance > arguments.max_distance:
        sys.exit(f"error: distance must be at most {arguments.max_distance}; got {distance:.3f}")


if __name__ == "__main__":
    main()
