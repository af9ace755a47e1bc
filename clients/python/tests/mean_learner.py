"""A NumPy learner that estimates the mean of its data. As a script, it runs one round."""

import sys

import numpy as np

import acfl

TASK_FILE = acfl.encode_task({"mean": np.zeros(4, dtype=np.float32)}, signature_size=16)


class MeanLearner(acfl.Learner):
    """Minimizes half the squared distance to target. Each training covers half of that distance."""

    def __init__(self, target=(1, 2, 3, 4), held_out_target=None):
        self.target = np.array(target)
        self.held_out_target = held_out_target
        self.config = None
        self.model = None

    def compute_signature(self, reference, config):
        return reference.compute_signature({"mean": reference.parameters["mean"] - self.target})

    def train(self, parameters, config):
        self.config = config
        return {"mean": (parameters["mean"] + self.target) / 2}, 10

    def evaluate(self, parameters, config):
        if self.held_out_target is None:
            return None
        return float(np.sum((parameters["mean"] - self.held_out_target) ** 2) / 2)

    def load_model(self, parameters):
        self.model = parameters


if __name__ == "__main__":
    _, endpoint, state_file = sys.argv
    with acfl.Cluster(endpoint) as cluster, acfl.Client(cluster, "device", state_file) as client:
        receipt = acfl.run_round(client, MeanLearner()).receipt
    print(f"sequence={receipt.sequence} duplicate={receipt.duplicate}")
