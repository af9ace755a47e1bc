/* The run_graph callback of an acfl_graph_learner, for ONNX Runtime. */
#ifndef ONNX_RUNNER_H
#define ONNX_RUNNER_H

#include "acfl.h"

typedef struct onnx_runner onnx_runner;

/* Returns NULL or an error message. In both cases, free *runner with onnx_free_runner. */
const char *onnx_create_runner(const acfl_graph *graph, onnx_runner **runner);
const char *onnx_run_graph(void *runner, const acfl_tensor_list *inputs, acfl_tensor_list *outputs);
void onnx_free_runner(onnx_runner *runner);

#endif
