"""The PyTorch peer of the examples TrainGraph.java and train_graph.c, with the same interface."""

import sys
from pathlib import Path

import torch
from export_graph import Transformer, compute_losses

import acfl
from acfl.torch import TorchLearner

torch.set_num_threads(1)
cluster, module = acfl.Cluster(sys.argv[1]), Transformer()
for path in map(Path, sys.argv[3:]):
    rows = torch.tensor([list(map(int, line.split())) for line in path.read_text().splitlines()])
    learner = TorchLearner(module, compute_losses, rows[:80].split(32), [rows[80:]])
    with acfl.Client(cluster, path.name, Path(sys.argv[2], path.name)) as client:
        result = acfl.run_round(client, learner)
    with torch.no_grad():
        loss = compute_losses(module, rows[80:]).mean()
    source = result.best_source
    print(f"{path.name}: group {result.group}, deploys the {source} model, held-out loss {loss}")
