"""Client library of acfl, a coordinator for asynchronous clustered federated learning.

acfl.torch adapts a PyTorch module, and acfl.flower adapts a Flower NumPyClient.
"""

from acfl._assignment import Assignment, Model
from acfl._client import Client
from acfl._cluster import Cluster
from acfl._deployment import Deployment, load_deployment
from acfl._encoding import Encoding, Parameters
from acfl._errors import AcflError, RefusedError, UnavailableError
from acfl._fine_tuning import PersonalModel, fine_tune
from acfl._graph import Graph, GraphLearner
from acfl._learner import Learner
from acfl._outbox import Receipt
from acfl._pacing import Answer
from acfl._published import SelectedModel, load_selected_model, select_model
from acfl._report import Metrics
from acfl._round import RoundResult, run_round
from acfl._schema import TensorSchema
from acfl._selection import apply_device_rule
from acfl._signature import Reference, Signature, compute_signature_scales
from acfl._task import Task
from acfl._task_file import encode_task

__all__ = [
    "AcflError",
    "Answer",
    "Assignment",
    "Client",
    "Cluster",
    "Deployment",
    "Encoding",
    "Graph",
    "GraphLearner",
    "Learner",
    "Metrics",
    "Model",
    "Parameters",
    "PersonalModel",
    "Receipt",
    "Reference",
    "RefusedError",
    "RoundResult",
    "SelectedModel",
    "Signature",
    "Task",
    "TensorSchema",
    "UnavailableError",
    "apply_device_rule",
    "compute_signature_scales",
    "encode_task",
    "fine_tune",
    "load_deployment",
    "load_selected_model",
    "run_round",
    "select_model",
]
