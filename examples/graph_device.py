"""Runs one round without PyTorch, for each text file that export_graph.py has written.

python examples/graph_device.py http://127.0.0.1:7400 DIRECTORY/devices/*.txt
"""

import sys
from pathlib import Path

import numpy as np

import acfl


def read_batches(path: Path) -> tuple[list[np.ndarray], list[np.ndarray]]:
    """Return the training batches, of 32, 32 and 16 rows, and the held-out batch."""
    sentences = np.loadtxt(path, dtype=np.int64)
    return np.split(sentences[:80], [32, 64]), [sentences[80:]]


def run_device(cluster: acfl.Cluster, path: Path) -> None:
    with acfl.Client(cluster, path.stem, path.with_suffix(".db")) as client:
        learner = acfl.GraphLearner(acfl.Graph(client.get_graph()), *read_batches(path))
        result = acfl.run_round(client, learner)
    print(f"{path.stem}: group {result.group}, loss {result.losses['served']:.3f}")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    with acfl.Cluster(sys.argv[1]) as cluster:
        for argument in sys.argv[2:]:
            run_device(cluster, Path(argument))
