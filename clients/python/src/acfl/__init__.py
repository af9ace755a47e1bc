"""Client library of acfl, a coordinator for asynchronous clustered federated learning.

acfl.torch adapts a PyTorch module, and acfl.flower adapts a Flower NumPyClient.
"""

from acfl._client import Assignment, Client, Model, Receipt
from acfl._cluster import Cluster
from acfl._deployment import Deployment, load_deployment
from acfl._encoding import Encoding, Parameters
from acfl._errors import AcflError, RefusedError, UnavailableError
from acfl._fine_tuning import PersonalModel, fine_tune
from acfl._learner import Learner
from acfl._pacing import Answer
from acfl._report import Metrics
from acfl._round import RoundResult, run_round
from acfl._selection import select_model
from acfl._signature import Reference, Signature, compute_signature_scales
from acfl._task import Task, TensorSchema, encode_task

__all__ = [
    "AcflError",
    "Answer",
    "Assignment",
    "Client",
    "Cluster",
    "Deployment",
    "Encoding",
    "Learner",
    "Metrics",
    "Model",
    "Parameters",
    "PersonalModel",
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
    "fine_tune",
    "load_deployment",
    "run_round",
    "select_model",
]
