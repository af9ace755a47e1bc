"""Combination of one ONNX model for each mode into the gradient graph.

A runtime executes every node of a graph, whichever outputs its caller needs. So each mode is a
branch of an If node, and an evaluation runs no backward pass.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import onnx
import onnx_ir as ir
from onnx import TensorProto, helper, numpy_helper

from acfl._graph import BATCH_PREFIX, Mode
from acfl._torch_losses import CONSTANT_PARAMETER_VALUE


class _Type(NamedTuple):
    element_type: int
    rank: int


_COUNT_TYPE = _Type(TensorProto.INT64, 1)
# "number_count" is "nonzero_count" without the losses that are NaN.
_COUNT_NAMES = ("nonzero_count", "number_count", "loss_count")


def assemble_graph(models: Mapping[Mode, ir.Model], parameter_names: Collection[str]) -> bytes:
    """Return the gradient graph. All models have its inputs, except for "mode"."""
    protos = {mode: _serialize_model(model) for mode, model in models.items()}
    graphs = {mode: proto.graph for mode, proto in protos.items()}
    types = {
        output.name: _Type(
            output.type.tensor_type.elem_type, len(output.type.tensor_type.shape.dim)
        )
        for graph in graphs.values()
        for output in graph.output
    }
    branch = _create_branch(graphs[Mode.LOSS], "loss", types)
    for mode in sorted(graphs.keys() - {Mode.LOSS}):
        scope = mode.name.lower()
        outputs = {f"{scope}_or_other/{name}": item for name, item in types.items()}
        nodes = [
            _create_constant(f"{scope}_mode", np.array([mode], np.int64)),
            helper.make_node("Equal", ["mode", f"{scope}_mode"], [f"is_{scope}_mode"]),
            _create_if(
                f"is_{scope}_mode", outputs, _create_branch(graphs[mode], scope, types), branch
            ),
        ]
        branch = _create_graph(f"{scope}_or_other", nodes, outputs)
    # The outermost If node produces the graph's outputs.
    branch.node[-1].output[:] = types
    nodes = [*branch.node, *_count_examples(graphs[Mode.LOSS], parameter_names)]
    outputs = {name: item for name, item in types.items() if name not in _COUNT_NAMES}
    graph = _create_graph("acfl", nodes, {"example_count": _COUNT_TYPE, **outputs})
    graph.input.append(helper.make_tensor_value_info("mode", TensorProto.INT64, [1]))
    graph.input.extend(graphs[Mode.LOSS].input)
    for item in graph.input:
        if item.name.startswith(BATCH_PREFIX):
            item.type.tensor_type.shape.dim[0].dim_param = "rows"
    opsets = {item.domain: item for proto in protos.values() for item in proto.opset_import}
    model = helper.make_model(
        graph, opset_imports=list(opsets.values()), ir_version=protos[Mode.LOSS].ir_version
    )
    return bytes(model.SerializeToString())


def _serialize_model(model: ir.Model) -> onnx.ModelProto:
    """Omit the exporter's annotations, which include the operator's source code and paths."""
    for node in model.graph.all_nodes():
        node.metadata_props.clear()
        node.name = None
    for value in (*model.graph.inputs, *model.graph.initializers.values()):
        value.metadata_props.clear()
    return ir.to_proto(model)


def _count_examples(
    loss: onnx.GraphProto, parameter_names: Collection[str]
) -> list[onnx.NodeProto]:
    """Return the nodes that compute example_count by the rule of _torch_losses.compute_losses."""
    value = numpy_helper.from_array(np.array([CONSTANT_PARAMETER_VALUE], np.float32))
    constants = {name: f"constant/{name}" for name in parameter_names}
    recount = _create_branch(loss, "recount", {"number_count": _COUNT_TYPE}, constants)
    nodes = []
    for name, constant in constants.items():
        nodes.append(helper.make_node("Shape", [name], [f"shape/{name}"]))
        nodes.append(
            helper.make_node("ConstantOfShape", [f"shape/{name}"], [constant], value=value)
        )
    nodes.extend(recount.node)
    nodes.append(helper.make_node("Max", ["nonzero_count", recount.output[0].name], ["max_count"]))
    padded = _create_graph("padded", nodes, {"max_count": _COUNT_TYPE})
    padded.initializer.extend(recount.initializer)
    identity = helper.make_node("Identity", ["loss_count"], ["full_count"])
    full = _create_graph("full", [identity], {"full_count": _COUNT_TYPE})
    return [
        helper.make_node("Less", ["nonzero_count", "loss_count"], ["has_zero_loss"]),
        _create_if("has_zero_loss", ["example_count"], padded, full),
    ]


def _create_branch(
    source: onnx.GraphProto,
    scope: str,
    output_types: Mapping[str, _Type],
    replacements: Mapping[str, str] = {},
) -> onnx.GraphProto:
    """Return source as a subgraph that reads its inputs, or their replacements, from its parent.

    An output that source lacks has the size 0 in each axis.
    """
    graph = onnx.GraphProto()
    graph.CopyFrom(source)
    outer_names = {"": ""} | {item.name: item.name for item in source.input} | dict(replacements)
    _prefix_names(graph, f"{scope}/", outer_names)
    outputs = {f"{scope}/{name}": item for name, item in output_types.items()}
    nodes = list(graph.node)
    for name in sorted(outputs.keys() - {item.name for item in graph.output}):
        nodes.append(_create_constant(name, np.zeros([0] * outputs[name].rank, np.float32)))
    branch = _create_graph(scope, nodes, outputs)
    branch.initializer.extend(graph.initializer)
    return branch


def _prefix_names(graph: onnx.GraphProto, prefix: str, outer_names: Mapping[str, str]) -> None:
    """Rename the values of graph and of its subgraphs, since a name must be unique in a model."""
    for item in (*graph.input, *graph.output, *graph.initializer, *graph.value_info):
        item.name = outer_names.get(item.name, prefix + item.name)
    for node in graph.node:
        for names in (node.input, node.output):
            names[:] = [outer_names.get(name, prefix + name) for name in names]
        for attribute in node.attribute:
            if attribute.HasField("g"):
                _prefix_names(attribute.g, prefix, outer_names)


def _create_graph(
    name: str, nodes: Sequence[onnx.NodeProto], output_types: Mapping[str, _Type]
) -> onnx.GraphProto:
    outputs = [
        helper.make_tensor_value_info(output, element_type, [None] * rank)
        for output, (element_type, rank) in output_types.items()
    ]
    return helper.make_graph(nodes, name, [], outputs)


def _create_if(
    condition: str, outputs: Collection[str], then: onnx.GraphProto, otherwise: onnx.GraphProto
) -> onnx.NodeProto:
    return helper.make_node(
        "If", [condition], list(outputs), then_branch=then, else_branch=otherwise
    )


def _create_constant(name: str, values: np.ndarray) -> onnx.NodeProto:
    return helper.make_node("Constant", [], [name], value=numpy_helper.from_array(values))
