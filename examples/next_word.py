"""Trains a next-word model on simulated keyboards, and prints the groups that acfl finds.

Start a new cluster, then pass it the URL of any node:
    acfl cluster up
    python examples/next_word.py http://127.0.0.1:7400
"""

import sys
from collections import Counter

import torch
from torch import nn

import acfl
from acfl.torch import TorchLearner, encode_task

VOCABULARY_SIZE, WIDTH, ROUND_COUNT = 40, 24, 8
DEVICE_COUNTS = {"north": 70, "south": 40, "island": 20}
if len(sys.argv) != 2:
    sys.exit(__doc__)
torch.manual_seed(0)
torch.set_num_threads(1)
# Each dialect is a Markov chain: the shared language with habits of its own.
language = 2 * torch.randn(VOCABULARY_SIZE, VOCABULARY_SIZE)
dialects = {name: language + 2 * torch.randn_like(language) for name in DEVICE_COUNTS}


def generate_batches(logits, batch_count):
    words = torch.randint(VOCABULARY_SIZE, (batch_count, 64))
    next_words = torch.distributions.Categorical(logits=logits[words]).sample()
    return list(zip(words, next_words, strict=True))


def compute_losses(module, batch):
    words, next_words = batch
    return nn.functional.cross_entropy(module(words), next_words, reduction="none")


model = nn.Sequential(
    nn.Embedding(VOCABULARY_SIZE, WIDTH), nn.LayerNorm(WIDTH), nn.Linear(WIDTH, VOCABULARY_SIZE)
)

# The operator creates the task once. Public text gives the scales of the signatures.
cluster = acfl.Cluster(sys.argv[1])
public_text = generate_batches(language, 100)
task_file = encode_task(model, compute_losses, public_text, client_config={"learning_rate": 0.5})
cluster.create_task(task_file)

# Each device has its own text. A real one passes a state file, not None, to survive crashes.
devices = []
for dialect, device_count in DEVICE_COUNTS.items():
    for _ in range(device_count):
        text = generate_batches(dialects[dialect], 6)
        learner = TorchLearner(model, compute_losses, text[:4], held_out_batches=text[4:])
        devices.append((dialect, acfl.Client(cluster, f"device-{len(devices)}", None), learner))

for round_number in range(1, ROUND_COUNT + 1):
    results = {dialect: [] for dialect in dialects}
    for index in torch.randperm(len(devices)):
        dialect, client, learner = devices[index]
        results[dialect].append(acfl.run_round(client, learner))
    cluster.flush()
    print(f"round {round_number}: {len(cluster.list_groups())} groups")

for dialect, rounds in results.items():
    groups = dict(Counter(result.group for result in rounds))
    served_loss, local_loss = (
        torch.tensor([result.losses[source] for result in rounds]).nanmean()
        for source in ("served", "local")
    )
    print(f"{dialect}: devices by group {groups}, loss {served_loss:.2f}, alone {local_loss:.2f}")
