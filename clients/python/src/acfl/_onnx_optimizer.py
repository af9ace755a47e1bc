"""The exporter's optimization of a model, restricted to the steps that preserve its values."""

from typing import Any

import onnx_ir as ir
import onnxscript.optimizer
from onnx_ir.passes import common
from onnxscript import rewriter
from onnxscript.rewriter.rules.common import _no_op

_PASS_COUNT = 2


def optimize_model(model: ir.Model) -> None:
    """Optimize model in place."""
    # The rules of _no_op take any constant below 1e-8 for 0, and so drop a logarithm's epsilon.
    rules = [rule for rule in rewriter._DEFAULT_REWRITE_RULES if rule not in _no_op.rules.rules]
    rules.append(rewriter.RewriteRule(lambda op, x: op.Sigmoid(x), _compute_sigmoid))
    common.InlinePass()(model)
    for _ in range(_PASS_COUNT):
        onnxscript.optimizer.fold_constants(model, onnx_shape_inference=True)
        rewriter.RewritePass(rules)(model)
        common.RemoveUnusedNodesPass()(model)
    ir.passes.Sequential(
        common.RemoveUnusedFunctionsPass(),  # type: ignore[no-untyped-call]
        common.RemoveUnusedOpsetsPass(),
        common.LiftConstantsToInitializersPass(lift_all_constants=True, size_limit=0),
        common.LiftSubgraphInitializersToMainGraphPass(),
        common.DeduplicateInitializersPass(),
        common.CommonSubexpressionEliminationPass(),
    )(model)


def _compute_sigmoid(op: Any, x: ir.Value) -> Any:
    """ONNX Runtime's Sigmoid has an absolute error of 1e-7, so its logarithm is wrong below -10."""
    return op.Reciprocal(op.Add(op.Exp(op.Neg(x)), op.CastLike(op.Constant(value_float=1.0), x)))
