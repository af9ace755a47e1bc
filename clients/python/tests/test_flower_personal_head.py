"""Fine-tuning of a Flower client whose personal head is not among its arrays."""

import numpy as np
import torch

import acfl
from acfl.flower import FlowerLearner
from known_issue import expect_failure


class PersonalHeadClient:
    """Each fit raises the held-out loss, through the head alone."""

    def __init__(self):
        self.head = torch.nn.Linear(1, 1, bias=False)
        torch.nn.init.zeros_(self.head.weight)

    def get_parameters(self, config):
        return [np.zeros(1, np.float32)]

    def fit(self, arrays, config):
        self.head.weight.data += 1
        return arrays, 1, {}

    def evaluate(self, arrays, config):
        return 1 + self.head.weight.item(), 1, {}


@expect_failure("the rejected pass")
def test_rejected_pass_of_fine_tuning_leaves_personal_head():
    client = PersonalHeadClient()
    arrays = client.get_parameters({})
    personal = acfl.fine_tune(FlowerLearner(client), {"0": arrays[0]})
    assert (personal.loss, personal.pass_count) == (1, 0)
    assert client.evaluate(arrays, {})[0] == 1, "the rejected pass has changed the head"
