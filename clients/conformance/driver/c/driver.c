/* Runs the C library for the conformance suite. ../../doc.go describes the protocol. */
#define _XOPEN_SOURCE 700

#include <inttypes.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "acfl.h"

enum { MAX_WORD_COUNT = 16, MAX_TEXT_BYTES = 8192 };
enum { ENDPOINTS = 1, CLIENT_ID, STATE_DIRECTORY, CA_FILE, TOKEN_FILE, ENCODING, REQUEST_TIMEOUT, RETRY_TIMEOUT, USE_MODEL_URLS, TASK };

static char **arguments;
static pthread_t main_thread;
static acfl_client *client;
static acfl_assignment *assignment;
static acfl_tensor_list *external_tensors;
static int64_t clock_offset_seconds;

/* The context of the learners of all commands. */
struct behavior {
  float step;
  size_t required_size;
  double target, held_out_target;
  int calls_before_nan;
  double initial_factor;
  const char *failure;
  acfl_metric metric;
  int gradient_count, training_count, measurement_count;
};

static void require(bool condition, const char *description) {
  if (!condition) {
    fprintf(stderr, "driver: expected %s\n", description);
    abort();
  }
}

static size_t split_text(char *text, const char *separators, const char **words) {
  size_t word_count = 0;
  for (char *word = strtok(text, separators); word && word_count < MAX_WORD_COUNT; word = strtok(NULL, separators)) {
    words[word_count++] = word;
  }
  return word_count;
}

/* The result is valid until the next call. */
static const char *read_text(const char *path) {
  static char text[MAX_TEXT_BYTES];
  FILE *file = fopen(path, "r");
  require(file, "a readable file");
  text[fread(text, 1, sizeof text - 1, file)] = '\0';
  fclose(file);
  return text;
}

/* Returns the error of the callback with this name. */
static const char *enter_callback(const struct behavior *behavior, const char *name) {
  require(pthread_equal(pthread_self(), main_thread), "each callback on the calling thread");
  return behavior && behavior->failure && strcmp(behavior->failure, name) == 0 ? "injected" : NULL;
}

static const char *get_token(void *context, const char **token) {
  *token = read_text(arguments[TOKEN_FILE]);
  return enter_callback(context, "token");
}

static int64_t get_time_ms(void *context) {
  enter_callback(context, "clock");
  return 1000 * (time(NULL) + clock_offset_seconds);
}

static float *get_values(const acfl_model *model) {
  require(model->parameter_count == 1 && strcmp(model->parameters->name, "w") == 0, "the one parameter w");
  return model->parameters->values;
}

static bool has_unsupported_config(void) {
  acfl_task *task;
  require(!acfl_get_task(client, &task), "the task in a callback");
  bool is_unsupported = strstr(task->client_config, "unsupported");
  acfl_free(task);
  return is_unsupported;
}

static const char *compute_gradient(void *context, const acfl_model *reference, const acfl_model *gradient, bool *has_data) {
  struct behavior *behavior = context;
  size_t size = reference->parameters->value_count;
  if (behavior->required_size > 0 && (size != behavior->required_size || has_unsupported_config())) {
    return "unsupported task";
  }
  behavior->gradient_count++;
  memcpy(get_values(gradient), get_values(reference), size * sizeof(float));
  *has_data = !enter_callback(behavior, "no_data");
  return enter_callback(behavior, "signature");
}

static const char *train_model(void *context, const acfl_model *model, const char *client_config, uint32_t *example_count) {
  struct behavior *behavior = context;
  require(*client_config, "a JSON value in client_config");
  behavior->training_count++;
  get_values(model)[0] += behavior->step;
  *example_count = 1;
  return enter_callback(behavior, "training");
}

static const char *compute_loss(void *context, const acfl_model *model, float *loss) {
  *loss = (float)(1 + fabs(get_values(model)[0] - ((struct behavior *)context)->target));
  return enter_callback(context, "evaluation");
}

static const char *evaluate_model(void *context, const acfl_model *model, float *loss) {
  *loss = (float)(1 + fabs(get_values(model)[0] - ((struct behavior *)context)->held_out_target));
  return enter_callback(context, "evaluation");
}

static const char *take_first_value(void *context, const acfl_model *model, float *loss) {
  if (((struct behavior *)context)->calls_before_nan-- != 0) {
    *loss = get_values(model)[0];
  }
  memset(get_values(model), 0, model->parameters->value_count * sizeof(float));
  return NULL;
}

static const char *compute_metrics(void *context, const acfl_model *model, const acfl_metric **metrics, size_t *metric_count) {
  struct behavior *behavior = context;
  get_values(model);
  behavior->measurement_count++;
  *metrics = &behavior->metric;
  *metric_count = 1;
  return enter_callback(behavior, "metrics");
}

static acfl_error *create_client(const char *endpoint_text, const char *state_directory, acfl_client **result) {
  const char *endpoints[MAX_WORD_COUNT];
  char *endpoint_list = strdup(endpoint_text);
  const acfl_attribute attributes[] = {{"app_version", "5.2.1"}, {"device_class", "a+b%\xc3\xa9"}};
  acfl_options options = {
      .endpoint_count = split_text(endpoint_list, ",", endpoints),
      .endpoints = endpoints,
      .client_id = arguments[CLIENT_ID],
      .state_directory = state_directory,
      .task_name = arguments[TASK],
      .locale = "de-CH",
      .attribute_count = 2,
      .attributes = attributes,
      .external_tensors = external_tensors ? *external_tensors : (acfl_tensor_list){0},
      .root_certificates = read_text(arguments[CA_FILE]),
      .encoding = arguments[ENCODING],
      .use_model_urls = strcmp(arguments[USE_MODEL_URLS], "true") == 0,
      .attempt_timeout_ms = (uint32_t)atol(arguments[REQUEST_TIMEOUT]),
      .retry_timeout_ms = (uint32_t)atol(arguments[RETRY_TIMEOUT]),
      .get_token = get_token,
      .get_time_ms = get_time_ms,
  };
  acfl_error *error = acfl_create_client(&options, result);
  free(endpoint_list);
  return error;
}

static void print_served_model(void) {
  double sum = 0;
  for (size_t index = 0; index < assignment->served_model.parameters->value_count; index++) {
    sum += fabs(get_values(&assignment->served_model)[index]);
  }
  printf("model %" PRIu64 " %.17g\n", assignment->version, sum);
}

/* nan_index is NULL for a check-in without an evaluation. */
static acfl_error *check_in(const char *nan_index) {
  /* An upload can call evaluate_model again. */
  static struct behavior behavior;
  behavior = (struct behavior){.calls_before_nan = nan_index ? atoi(nan_index) : 0};
  acfl_learner learner = {.context = &behavior, .compute_gradient = compute_gradient, .train_model = train_model};
  learner.evaluate_model = nan_index ? take_first_value : NULL;
  acfl_free(assignment);
  acfl_error *error = acfl_check_in(client, &learner, &assignment);
  if (!error && nan_index) {
    printf("training %.9g\n", get_values(&assignment->training_model)[0]);
  } else if (!error) {
    print_served_model();
  }
  return error;
}

static acfl_error *upload_update(float step, float loss) {
  for (size_t index = 0; index < assignment->training_model.parameters->value_count; index++) {
    get_values(&assignment->training_model)[index] += step;
  }
  acfl_error *error = acfl_upload_update(client, assignment, 1, loss);
  if (!error) {
    printf("receipt %" PRIu64 "\n", assignment->sequence);
  }
  /* An assignment permits one update, and the scenarios must not depend on a check-in before each. */
  assignment->sequence += !error || !strstr(error->message, "outbox");
  return error;
}

/* Runs the commands round, decide and paced. */
static acfl_error *run_round(const char **words) {
  bool is_deciding = strcmp(words[0], "decide") == 0, is_paced = strcmp(words[0], "paced") == 0;
  struct behavior behavior = {.target = NAN, .held_out_target = NAN};
  if (is_paced) {
    behavior = (struct behavior){.step = 1, .failure = words[1], .metric = {words[2], atof(words[3]), 4}};
  } else if (is_deciding) {
    behavior = (struct behavior){.target = atof(words[1]), .step = strtof(words[2], NULL), .held_out_target = words[3] ? atof(words[3]) : NAN};
  } else {
    behavior.step = words[1] ? strtof(words[1], NULL) : 0;
    behavior.required_size = words[2] ? (size_t)atol(words[2]) : 0;
  }
  acfl_learner learner = {
      &behavior, compute_gradient, train_model, is_deciding ? compute_loss : NULL, evaluate_model, is_paced ? compute_metrics : NULL,
  };
  acfl_round *round;
  acfl_error *error = acfl_run_round(client, &learner, &round);
  if (!error && is_paced) {
    printf("paced %" PRIu64 " %" PRIu64 " %s %s %d %d %d; %s\n", round->sequence, round->next_upload_seconds,
           *round->deferral ? round->deferral : "none", round->source, behavior.gradient_count, behavior.training_count,
           behavior.measurement_count, round->metrics_error);
  } else if (!error && is_deciding) {
    printf("deployed %s %.9g\n", round->source, get_values(&round->model)[0]);
  } else if (!error) {
    printf("round %" PRIu64 " %" PRIu64 "\n", round->sequence, round->next_upload_seconds);
  }
  acfl_free(round);
  return error;
}

static acfl_error *list_tasks(void) {
  acfl_task_list *tasks;
  acfl_error *error = acfl_list_tasks(client, &tasks);
  if (!error) {
    printf("tasks");
    for (size_t index = 0; index < tasks->name_count; index++) {
      printf(" %s", tasks->names[index]);
    }
    printf("\n");
  }
  acfl_free(tasks);
  return error;
}

static acfl_error *print_deployed_model(void) {
  acfl_model *model;
  acfl_error *error = acfl_load_deployed_model(arguments[STATE_DIRECTORY], &model);
  if (model) {
    printf("deployed %.9g\n", get_values(model)[0]);
  } else if (!error) {
    printf("deployed none\n");
  }
  acfl_free(model);
  return error;
}

static acfl_error *resume_upload(void) {
  uint64_t sequence;
  acfl_error *error = acfl_resume_upload(client, &sequence);
  if (sequence > 0) {
    printf("receipt %" PRIu64 "\n", sequence);
  } else if (!error) {
    printf("empty\n");
  }
  return error;
}

static void read_external_tensors(const char *path) {
  static _Alignas(8) char content[MAX_TEXT_BYTES];
  FILE *file = fopen(path, "rb");
  require(file && !acfl_parse_tensors(content, fread(content, 1, sizeof content, file), &external_tensors), "a safetensors file");
  fclose(file);
}

static long sum_bytes(const void *data, size_t byte_count) {
  long sum = 0;
  for (size_t index = 0; index < byte_count; index++) {
    sum += ((const uint8_t *)data)[index];
  }
  return sum;
}

static long sum_frozen_bytes(acfl_tensor_list frozen) {
  long sum = 0;
  for (size_t index = 0; index < frozen.tensor_count; index++) {
    sum += sum_bytes(frozen.tensors[index].data, frozen.tensors[index].byte_count);
  }
  return sum;
}

static acfl_error *print_frozen_tensors(void) {
  acfl_task *task;
  acfl_error *error = acfl_get_task(client, &task);
  if (!error) {
    printf("frozen %ld\n", sum_frozen_bytes(task->frozen));
  }
  acfl_free(task);
  return error;
}

static acfl_error *print_graph(void) {
  acfl_graph *graph;
  acfl_error *error = acfl_get_graph(client, &graph);
  if (!error) {
    printf("graph %ld\n", sum_bytes(graph->data, graph->byte_count));
  }
  acfl_free(graph);
  return error;
}

static const char *compute_candidate_loss(void *context, const acfl_model *model, const acfl_tensor_list *frozen, float *loss) {
  sum_frozen_bytes(*frozen);
  ((struct behavior *)context)->measurement_count++;
  const char *message = compute_loss(context, model, loss);
  if (get_values(model)[0] == 0) *loss *= ((struct behavior *)context)->initial_factor;
  return message;
}

/* Runs the commands select and selected. */
static acfl_error *select_model(const char **words) {
  char state_directory[MAX_TEXT_BYTES];
  snprintf(state_directory, sizeof state_directory, "%s/published", arguments[STATE_DIRECTORY]);
  acfl_client *selector;
  require(!create_client(words[1] ? words[1] : arguments[ENDPOINTS], state_directory, &selector), "valid options");
  struct behavior behavior = {.target = words[1] ? atof(words[2]) : 0, .initial_factor = words[1] && words[3] ? atof(words[3]) : 1};
  acfl_selection *selection;
  acfl_error *error =
      words[1] ? acfl_select_model(selector, compute_candidate_loss, &behavior, &selection) : acfl_load_selected_model(selector, &selection);
  acfl_free(selector);
  if (!error && selection) {
    printf("selected %s %" PRIu64 " %.2f %d %ld\n", selection->source, selection->group, get_values(&selection->model)[0],
           behavior.measurement_count, sum_frozen_bytes(selection->frozen));
  } else if (!error) {
    printf("selected none\n");
  }
  acfl_free(selection);
  return error;
}

static void *cancel_after_line(void *unused) {
  while (getchar() != '\n') {
  }
  acfl_cancel(client);
  return unused;
}

static acfl_error *run_cancelled_round(const char **words) {
  pthread_t thread;
  require(pthread_create(&thread, NULL, cancel_after_line, NULL) == 0, "a thread");
  acfl_error *error = run_round(words);
  pthread_join(thread, NULL);
  require(error && error->kind == ACFL_ERROR_CANCELLED, "ACFL_ERROR_CANCELLED");
  printf("cancelled %d\n", error->is_upload_pending);
  acfl_free(error);
  acfl_free(client);
  client = NULL;
  return NULL;
}

/* Prints the reply unless it returns an error. */
static acfl_error *run_command(const char **words) {
  const char *name = words[0];
  if (strcmp(name, "check_in") == 0 || strcmp(name, "evaluate") == 0) return check_in(words[1]);
  if (strcmp(name, "upload") == 0) return upload_update(strtof(words[1], NULL), strtof(words[2], NULL));
  if (strcmp(name, "cancel") == 0) return run_cancelled_round(words);
  if (strcmp(name, "select") == 0 || strcmp(name, "selected") == 0) return select_model(words);
  if (strcmp(name, "frozen") == 0) return print_frozen_tensors();
  if (strcmp(name, "graph") == 0) return print_graph();
  if (strcmp(name, "tasks") == 0) return list_tasks();
  if (strcmp(name, "deployed") == 0) return print_deployed_model();
  if (strcmp(name, "resume") == 0) return resume_upload();
  if (strcmp(name, "served") == 0) {
    print_served_model();
    return NULL;
  }
  if (strcmp(name, "clock") == 0) {
    clock_offset_seconds = atoll(words[1]);
    printf("ok\n");
    return NULL;
  }
  return run_round(words);
}

static void print_error(const acfl_error *error) {
  if (error->next_upload_seconds > 0) {
    printf("deferred %" PRIu64 "\n", error->next_upload_seconds);
    return;
  }
  printf("error ");
  for (const char *character = error->message; *character; character++) {
    putchar(*character == '\n' ? ' ' : *character);
  }
  printf("\n");
}

int main(int argument_count, char **argument_values) {
  require(argument_count == TASK + 1, "10 arguments");
  arguments = argument_values;
  main_thread = pthread_self();
  /* The suite simulates a full disk with RLIMIT_FSIZE. */
  signal(SIGXFSZ, SIG_IGN);
  if (getenv("EXTERNAL_TENSORS")) {
    read_external_tensors(getenv("EXTERNAL_TENSORS"));
  }
  for (char line[MAX_TEXT_BYTES]; fgets(line, sizeof line, stdin); fflush(stdout)) {
    const char *words[MAX_WORD_COUNT] = {0};
    split_text(line, " \n", words);
    acfl_error *error = client ? NULL : create_client(arguments[ENDPOINTS], arguments[STATE_DIRECTORY], &client);
    if (error || (error = run_command(words))) {
      print_error(error);
    }
    acfl_free(error);
  }
  acfl_free(assignment);
  acfl_free(client);
  acfl_free(external_tensors);
  return 0;
}
