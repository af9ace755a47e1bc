/* The C client of an acfl cluster. scripts/build-c builds libacfl.a, and docs/phones.md has an example.
 *
 * Memory. The library copies its arguments, apart from external tensors. Each error, and each result that it returns
 * through a pointer to a pointer, belongs to the caller: pass it to acfl_free once, which also frees all that it points
 * to. A result outlives its client. The arguments of a callback are valid until it returns. The library copies whatever
 * a callback returns before it calls the next one. Strings are UTF-8, and never NULL in a result.
 *
 * Errors. A function returns NULL on success. After an error its result is NULL or zero, unless it says otherwise.
 * A callback returns NULL, or a message that becomes an ACFL_ERROR_CALLBACK. It must not throw or call longjmp.
 *
 * Threads. Calls block, and run their callbacks on the calling thread. Make one call at a time for each client.
 * The exceptions are acfl_cancel and acfl_is_cancelled, which any thread may call until acfl_free of the client starts,
 * and acfl_get_task, which a learner's callback may call.
 *
 * Cancellation. acfl_cancel ends the client's transfers at once, and its current and later calls fail. A callback that
 * is running is not interrupted, so a long one should poll acfl_is_cancelled. Its result is discarded. An update that has
 * reached the outbox stays there, also if the process is killed: the next round sends it, and it is applied once.
 *
 * The process. The library contains the Go runtime, which starts threads and installs signal handlers. The application's
 * own handlers need SA_ONSTACK. A process can link only one Go library, and must not call it in a forked child.
 */
#ifndef ACFL_H
#define ACFL_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Frees an error, a result or a client. It ignores NULL, and aborts for any other pointer. */
void acfl_free(const void *object);

/* Errors */

typedef enum acfl_error_kind {
  /* An invalid argument, a failure of the disk, or no success within retry_timeout_ms. */
  ACFL_ERROR_FAILED = 1,
  /* The cluster, or the library's validation of a tensor, has refused the request. code says why. */
  ACFL_ERROR_REFUSED = 2,
  ACFL_ERROR_CALLBACK = 3,
  ACFL_ERROR_CANCELLED = 4
} acfl_error_kind;

typedef struct acfl_error {
  acfl_error_kind kind;
  const char *message;
  /* A code of docs/api.md, or "". After "task_mismatch", the client's next call downloads the new task. */
  const char *code;
  /* An update is in the outbox, with an unknown outcome. The next round sends it. */
  bool is_upload_pending;
  /* The delay that a refusal asks for, or 0. */
  uint64_t next_upload_seconds;
} acfl_error;

/* Models */

/* A trainable tensor, in row-major order. */
typedef struct acfl_parameter {
  const char *name;
  size_t value_count;
  float *values;
} acfl_parameter;

/* The trainable tensors, sorted by name. Only their values may be modified, which affects no other model. */
typedef struct acfl_model {
  size_t parameter_count;
  const acfl_parameter *parameters;
} acfl_model;

/* A read-only tensor of any type, little-endian and in row-major order. The library aligns the data that it owns. */
typedef struct acfl_tensor {
  const char *name;
  /* A safetensors dtype, such as "F32" or "I64". */
  const char *dtype;
  size_t rank;
  const int64_t *shape;
  size_t byte_count;
  const void *data;
} acfl_tensor;

typedef struct acfl_tensor_list {
  size_t tensor_count;
  const acfl_tensor *tensors;
} acfl_tensor_list;

/* Returns the tensors of a safetensors file, such as a mapped base model. They point into content. */
acfl_error *acfl_parse_tensors(const void *content, size_t byte_count, acfl_tensor_list **tensors);

/* Clients */

typedef struct acfl_client acfl_client;

typedef struct acfl_attribute {
  const char *name;
  const char *value;
} acfl_attribute;

/* Zero selects the default of each field. endpoints and state_directory are required, and for training client_id. */
typedef struct acfl_options {
  /* The base URLs of the nodes, or of one load balancer. For acfl_select_model, that of a published directory. */
  size_t endpoint_count;
  const char *const *endpoints;
  const char *client_id;
  /* Holds the outbox, the deployed model and the downloads. Give each task its own, and keep it out of backups. */
  const char *state_directory;
  const char *task_name;
  /* A language tag, such as "de-CH". It selects the model of a client without data. */
  const char *locale;
  /* What the task's eligibility compares, such as an app version. */
  size_t attribute_count;
  const acfl_attribute *attributes;
  /* The frozen tensors that the app ships, which are checked against the task's digests before any training. Their data is
   * not copied: it must stay valid and unchanged until the client and its results are freed. */
  acfl_tensor_list external_tensors;
  /* The number of groups whose models acfl_select_model tries, the locale's first. The default is 4. */
  uint32_t max_candidate_count;
  /* PEM certificates that replace the system's roots. */
  const char *root_certificates;
  /* An encoding of docs/encodings.md, such as "f32". The default depends on the size of the model. */
  const char *encoding;
  /* Downloads each model from its immutable URL, with one more request. Set it if an HTTP cache is in front of the nodes. */
  bool use_model_urls;
  /* The time for which a request may transfer no bytes. The default is 1 minute. */
  uint32_t attempt_timeout_ms;
  /* The time after which a request starts no further attempt. The default is 2 minutes. */
  uint32_t retry_timeout_ms;
  /* The argument of the two callbacks below. It must outlive the client. */
  void *context;
  /* Sets *token to the client's JWT. It is called for every attempt, so it should cache. */
  const char *(*get_token)(void *context, const char **token);
  /* Returns the Unix time in milliseconds, for deferrals. The default is the system's clock. */
  int64_t (*get_time_ms)(void *context);
} acfl_options;

/* Makes no request. The first call that needs the task downloads it, and locks the state directory until acfl_free. */
acfl_error *acfl_create_client(const acfl_options *options, acfl_client **client);

/* A cancellation is permanent: create one client for each job. */
void acfl_cancel(acfl_client *client);
bool acfl_is_cancelled(acfl_client *client);

typedef struct acfl_task {
  const char *id;
  /* The operator's JSON, as of the last check-in. */
  const char *client_config;
  /* The initial model, as "F32" tensors in the order of an acfl_model. */
  acfl_tensor_list parameters;
  /* Includes the external tensors. */
  acfl_tensor_list frozen;
} acfl_task;

acfl_error *acfl_get_task(acfl_client *client, acfl_task **task);

/* The tasks that the client may train for. */
typedef struct acfl_task_list {
  size_t name_count;
  const char *const *names;
} acfl_task_list;

acfl_error *acfl_list_tasks(acfl_client *client, acfl_task_list **tasks);

/* Returns the model of the last round, or NULL if that is the initial model. It needs no client, lock or network, so a
 * keyboard can call it while another process trains. */
acfl_error *acfl_load_deployed_model(const char *state_directory, acfl_model **model);

/* Rounds */

typedef struct acfl_metric {
  const char *name;
  double sum;
  uint64_t count;
} acfl_metric;

/* Sets *loss to the mean loss of model, on the same examples in every call, or leaves it NaN if there are none. */
typedef const char *(*acfl_loss_function)(void *context, const acfl_model *model, float *loss);

/* The application's model and data. compute_gradient and train_model are required. */
typedef struct acfl_learner {
  void *context;
  /* Writes the gradient of the mean training loss at reference, without dropout, into gradient, which starts as zeros.
   * A device without training data sets *has_data to false. */
  const char *(*compute_gradient)(void *context, const acfl_model *reference, const acfl_model *gradient, bool *has_data);
  /* Trains model in place. A sampled round with evaluate_model also calls it with the initial model, as a baseline. */
  const char *(*train_model)(void *context, const acfl_model *model, const char *client_config, uint32_t *example_count);
  /* The loss on all of the device's data, for the device rule. It defaults to evaluate_model. Without either, a round
   * deploys the offered model unchecked. */
  acfl_loss_function compute_loss;
  /* The loss on held-out data. It selects the cluster's releases, and lets a round deploy its fine-tuned model. */
  acfl_loss_function evaluate_model;
  /* Measures the deployed model in a sampled round of a task that declares metrics. */
  const char *(*compute_metrics)(void *context, const acfl_model *model, const acfl_metric **metrics, size_t *metric_count);
} acfl_learner;

typedef struct acfl_round {
  /* The model to deploy. On the device's data it is no worse than the initial one, and at most 1% worse than the previous one. */
  acfl_model model;
  /* "served", "head", "incumbent", "initial", "fine_tuned" or "local". */
  const char *source;
  /* Explains source in one sentence. */
  const char *reason;
  uint64_t group;
  /* The sequence number of the acknowledged update, or 0. */
  uint64_t sequence;
  /* Why the round has not trained, or "". A deferral is no error. */
  const char *deferral;
  /* The time until the next round, or 0 if the cluster has named none. */
  uint64_t next_upload_seconds;
  /* The error of compute_metrics or the refusal of its result, or "". */
  const char *metrics_error;
} acfl_round;

/* Asks whether to train. If invited, it computes the signature, checks in, trains, selects the model to deploy, stores it,
 * and uploads. If only the upload fails, it returns both the round and the error. */
acfl_error *acfl_run_round(acfl_client *client, const acfl_learner *learner, acfl_round **round);

/* Rounds without training code */

typedef struct acfl_graph {
  size_t byte_count;
  const void *data;
} acfl_graph;

/* Returns the task's ONNX graph, which is downloaded once. */
acfl_error *acfl_get_graph(acfl_client *client, acfl_graph **graph);

typedef struct acfl_graph_learner {
  void *context;
  /* Runs the graph on all inputs, and sets *outputs to all outputs. They must stay valid until the next call of run_graph, or
   * the end of the round. A cancellation takes effect between two calls. */
  const char *(*run_graph)(void *context, const acfl_tensor_list *inputs, acfl_tensor_list *outputs);
  /* A batch has a tensor for each key of the exported batch, such as "0", with one row for each example. */
  size_t training_batch_count;
  const acfl_tensor_list *training_batches;
  size_t held_out_batch_count;
  const acfl_tensor_list *held_out_batches;
  /* For SGD. Zero selects 0.1 and 1. The keys of these names in client_config override them. */
  double learning_rate;
  uint32_t epoch_count;
} acfl_graph_learner;

/* As acfl_run_round. After "task_mismatch", get the new task's graph. */
acfl_error *acfl_run_graph_round(acfl_client *client, const acfl_graph_learner *learner, acfl_round **round);

/* Sets *loss to the mean loss of model on the held-out batches, or to NaN if there are none. */
acfl_error *acfl_evaluate_graph(acfl_client *client, const acfl_graph_learner *learner, const acfl_model *model, float *loss);

/* Devices that never train. Their client has its own state directory, and needs no client_id or token. */

typedef struct acfl_selection {
  acfl_model model;
  /* Includes the external tensors. */
  acfl_tensor_list frozen;
  /* "served", "incumbent" or "initial". */
  const char *source;
  /* 0 for the initial model. */
  uint64_t group;
} acfl_selection;

/* Sets *loss to the mean loss on all of the device's data, or leaves it NaN if there is none. */
typedef const char *(*acfl_candidate_function)(void *context, const acfl_model *model, const acfl_tensor_list *frozen, float *loss);

/* Tries the new models for the locale in the output of "acfl model publish", applies the device rule, and stores the result. */
acfl_error *acfl_select_model(acfl_client *client, acfl_candidate_function compute_loss, void *context, acfl_selection **selection);

/* Returns the stored result without a request, or NULL if there is none. */
acfl_error *acfl_load_selected_model(acfl_client *client, acfl_selection **selection);

/* The steps of a round, for a job that trains hours after its check-in. They omit the device rule. */

typedef struct acfl_assignment {
  uint64_t group;
  uint64_t version;
  /* The number of this assignment's one update. The cluster applies at most one update under it. */
  uint64_t sequence;
  /* As in acfl_round. A deferred client neither trains nor uploads. */
  const char *deferral;
  uint64_t next_upload_seconds;
  const char *client_config;
  acfl_model served_model;
  /* The model to train in place. It can be an unchecked candidate, so never deploy it. */
  acfl_model training_model;
} acfl_assignment;

/* Calls only compute_gradient and evaluate_model. acfl_upload_update can call the latter again. */
acfl_error *acfl_check_in(acfl_client *client, const acfl_learner *learner, acfl_assignment **assignment);

/* Uploads the change of assignment->training_model, and may be repeated after any error. served_loss is the held-out loss
 * of served_model, or NaN. */
acfl_error *acfl_upload_update(acfl_client *client, const acfl_assignment *assignment, uint32_t example_count, float served_loss);

/* Sends the update in the outbox, and sets *sequence to its number, or to 0 if there is none. */
acfl_error *acfl_resume_upload(acfl_client *client, uint64_t *sequence);

#ifdef __cplusplus
}
#endif

#endif
