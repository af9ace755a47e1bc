/* Usage: interface_test ENDPOINT STATE_DIRECTORY
 * Tests the rules of acfl.h that the conformance suite does not. The task has the parameter w = {1, 2, 3}, and a frozen tensor. */
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "acfl.h"

static acfl_options options;

static void require_success(acfl_error *error) {
  if (error) {
    fprintf(stderr, "unexpected error: %s\n", error->message);
    abort();
  }
}

static void require_error(acfl_error *error, acfl_error_kind expected_kind, const char *expected_text) {
  if (!error || error->kind != expected_kind || !strstr(error->message, expected_text)) {
    fprintf(stderr, "the error is \"%s\", expected kind %d with \"%s\"\n", error ? error->message : "", expected_kind, expected_text);
    abort();
  }
  acfl_free(error);
}

static acfl_client *create_client(void) {
  acfl_client *client;
  require_success(acfl_create_client(&options, &client));
  return client;
}

static const char *compute_gradient(void *context, const acfl_model *reference, const acfl_model *gradient, bool *has_data) {
  assert(*has_data && gradient->parameters->values[2] == 0 && reference->parameters->values[2] == 3);
  gradient->parameters->values[0] = 1;
  return context;
}

static const char *train_model(void *context, const acfl_model *model, const char *client_config, uint32_t *example_count) {
  (void)client_config;
  model->parameters->values[0] += 0.5f;
  *example_count = 1;
  return context;
}

/* Stops early, and reports success. */
static const char *cancel_training(void *client, const acfl_model *model, const char *client_config, uint32_t *example_count) {
  assert(!acfl_is_cancelled(client));
  acfl_cancel(client);
  assert(acfl_is_cancelled(client));
  return train_model(NULL, model, client_config, example_count);
}

static const char *ignore_context(void *context, const acfl_model *reference, const acfl_model *gradient, bool *has_data) {
  (void)context;
  return compute_gradient(NULL, reference, gradient, has_data);
}

static void test_invalid_arguments(void) {
  acfl_client *client = (acfl_client *)&options;
  acfl_round *round;
  require_error(acfl_create_client(NULL, &client), ACFL_ERROR_FAILED, "endpoints");
  assert(!client);
  require_error(acfl_create_client(&options, NULL), ACFL_ERROR_FAILED, "NULL");
  acfl_options invalid = options;
  invalid.state_directory = NULL;
  invalid.attribute_count = 2;
  invalid.root_certificates = "text";
  const char *field_names[] = {"state_directory", "attributes", "root_certificates"};
  for (int index = 0; index < 3; index++) {
    require_error(acfl_create_client(&invalid, &client), ACFL_ERROR_FAILED, field_names[index]);
  }
  require_error(acfl_run_round(NULL, NULL, &round), ACFL_ERROR_FAILED, "client");
  client = create_client();
  require_error(acfl_run_round(client, &(acfl_learner){0}, &round), ACFL_ERROR_FAILED, "compute_gradient");
  require_error(acfl_upload_update(client, NULL, 1, 0), ACFL_ERROR_FAILED, "assignment");
  acfl_free(client);
  acfl_free(NULL);
}

static void test_errors(void) {
  acfl_client *client = create_client(), *second_client = create_client();
  acfl_round *round;
  acfl_learner learner = {.context = "no memory", .compute_gradient = compute_gradient, .train_model = train_model};
  require_error(acfl_run_round(client, &learner, &round), ACFL_ERROR_CALLBACK, "no memory");
  assert(!round);
  require_error(acfl_run_round(second_client, &learner, &round), ACFL_ERROR_FAILED, "in use");
  acfl_free(client);
  acfl_free(second_client);

  acfl_options other_task = options;
  other_task.task_name = "absent";
  require_success(acfl_create_client(&other_task, &client));
  acfl_error *error = acfl_run_round(client, &learner, &round);
  assert(strcmp(error->code, "task_not_found") == 0);
  require_error(error, ACFL_ERROR_REFUSED, "absent");
  acfl_free(client);
}

static void test_cancelled_training_is_discarded(void) {
  acfl_client *client = create_client();
  acfl_round *round;
  acfl_model *model;
  uint64_t sequence;
  acfl_learner learner = {.context = client, .compute_gradient = ignore_context, .train_model = cancel_training};
  require_error(acfl_run_round(client, &learner, &round), ACFL_ERROR_CANCELLED, "cancelled");
  require_error(acfl_resume_upload(client, &sequence), ACFL_ERROR_CANCELLED, "cancelled");
  acfl_free(client);
  client = create_client();
  require_success(acfl_resume_upload(client, &sequence));
  require_success(acfl_load_deployed_model(options.state_directory, &model));
  assert(!round && sequence == 0 && !model);
  acfl_free(client);
}

static void test_results_outlive_client(void) {
  acfl_client *client = create_client();
  acfl_task *task;
  acfl_round *round;
  require_success(acfl_get_task(client, &task));
  require_success(acfl_run_round(client, &(acfl_learner){.compute_gradient = compute_gradient, .train_model = train_model}, &round));
  acfl_free(client);
  assert(round->sequence == 1 && strcmp(round->source, "served") == 0 && round->model.parameters->values[2] == 3);
  assert(task->parameters.tensor_count == 1 && task->parameters.tensors->shape[0] == 3 && ((const float *)task->parameters.tensors->data)[1] == 2);
  assert(task->frozen.tensor_count == 1 && strcmp(task->frozen.tensors->dtype, "U8") == 0 && memcmp(task->frozen.tensors->data, "ab", 2) == 0);
  acfl_free(task);
  acfl_free(round);
}

int main(int argument_count, char **arguments) {
  assert(argument_count == 3);
  const char *endpoint = arguments[1];
  options = (acfl_options){.endpoint_count = 1, .endpoints = &endpoint, .client_id = "phone", .state_directory = arguments[2], .encoding = "f32"};
  test_invalid_arguments();
  test_errors();
  test_cancelled_training_is_discarded();
  test_results_outlive_client();
  return 0;
}
