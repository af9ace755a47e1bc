"""Client library of acfl, a coordinator for asynchronous clustered federated learning.

acfl.torch adapts a PyTorch module, and acfl.flower adapts a Flower NumPyClient.
"""

from acfl._client import Assignment, Client, Model, Receipt
from acfl._cluster import Cluster
from acfl._encoding import Encoding, Parameters
from acfl._errors import AcflError, RefusedError, UnavailableError
from acfl._round import Learner, RoundResult, run_round
from acfl._signature import Reference, Signature, compute_signature_scales
from acfl._task import Task, TensorSchema, encode_task

__all__ = [
    "AcflError",
    "Assignment",
    "Client",
    "Cluster",
    "Encoding",
    "Learner",
    "Model",
    "Parameters",
    "Receipt",
    "Reference",
    "RefusedError",
    "RoundResult",
    "Signature",
    "Task",
    "TensorSchema",
    "UnavailableError",
    "compute_signature_scales",
    "encode_task",
    "run_round",
]
