/* Declarations that only the Go files use. Go cannot call a C function pointer, or spell a const parameter. */
#pragma once

#include <stdlib.h>

#include "acfl.h"

typedef const void const_void;
typedef const char const_char;
typedef const acfl_model const_model;
typedef const acfl_options const_options;
typedef const acfl_learner const_learner;
typedef const acfl_graph_learner const_graph_learner;
typedef const acfl_assignment const_assignment;

static inline const char *call_get_token(const acfl_options *options, const char **token) {
  return options->get_token(options->context, token);
}

static inline int64_t call_get_time_ms(const acfl_options *options) { return options->get_time_ms(options->context); }

static inline const char *call_compute_gradient(const acfl_learner *learner, const acfl_model *reference,
                                                const acfl_model *gradient, bool *has_data) {
  return learner->compute_gradient(learner->context, reference, gradient, has_data);
}

static inline const char *call_train_model(const acfl_learner *learner, const acfl_model *model, const char *client_config,
                                           uint32_t *example_count) {
  return learner->train_model(learner->context, model, client_config, example_count);
}

static inline const char *call_loss_function(acfl_loss_function function, void *context, const acfl_model *model, float *loss) {
  return function(context, model, loss);
}

static inline const char *call_compute_metrics(const acfl_learner *learner, const acfl_model *model,
                                               const acfl_metric **metrics, size_t *metric_count) {
  return learner->compute_metrics(learner->context, model, metrics, metric_count);
}

static inline const char *call_run_graph(const acfl_graph_learner *learner, const acfl_tensor_list *inputs, acfl_tensor_list *outputs) {
  return learner->run_graph(learner->context, inputs, outputs);
}

static inline const char *call_candidate_function(acfl_candidate_function function, void *context, const acfl_model *model,
                                                  const acfl_tensor_list *frozen, float *loss) {
  return function(context, model, frozen, loss);
}
