/* Usage: train_graph ENDPOINT STATE_DIRECTORY TEXT_FILE...
 * Runs one round for each of the simulated phones of examples/export_graph.py. It has no training code. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "acfl.h"
#include "onnx_runner.h"

enum { SENTENCE_LENGTH = 9, TRAINING_ROW_COUNT = 80, ROW_COUNT = 100, BATCH_ROW_COUNT = 32, MAX_BATCH_COUNT = 4 };

struct batches {
  size_t count;
  acfl_tensor_list lists[MAX_BATCH_COUNT];
  acfl_tensor tensors[MAX_BATCH_COUNT];
  int64_t shapes[MAX_BATCH_COUNT][2];
};

static void exit_if_failed(const char *message) {
  if (message) {
    fprintf(stderr, "train_graph: %s\n", message);
    exit(1);
  }
}

static void require_success(acfl_error *error) { exit_if_failed(error ? error->message : NULL); }

static void read_tokens(const char *path, int64_t *tokens) {
  FILE *file = fopen(path, "r");
  exit_if_failed(file ? NULL : "cannot open TEXT_FILE");
  for (int index = 0; index < ROW_COUNT * SENTENCE_LENGTH; index++) {
    exit_if_failed(fscanf(file, "%" SCNd64, &tokens[index]) == 1 ? NULL : "TEXT_FILE must have 100 lines of 9 token IDs");
  }
  fclose(file);
}

/* The last batch is smaller. */
static void split_rows(const int64_t *tokens, int begin, int end, struct batches *batches) {
  for (batches->count = 0; begin < end; begin += BATCH_ROW_COUNT) {
    size_t index = batches->count++;
    int64_t *shape = batches->shapes[index];
    shape[0] = end - begin < BATCH_ROW_COUNT ? end - begin : BATCH_ROW_COUNT;
    shape[1] = SENTENCE_LENGTH;
    size_t byte_count = (size_t)(shape[0] * shape[1]) * sizeof *tokens;
    batches->tensors[index] = (acfl_tensor){"0", "I64", 2, shape, byte_count, tokens + begin * SENTENCE_LENGTH};
    batches->lists[index] = (acfl_tensor_list){1, &batches->tensors[index]};
  }
}

static void run_phone(const char *endpoint, const char *parent_directory, const char *text_path) {
  int64_t tokens[ROW_COUNT * SENTENCE_LENGTH];
  struct batches training, held_out;
  read_tokens(text_path, tokens);
  split_rows(tokens, 0, TRAINING_ROW_COUNT, &training);
  split_rows(tokens, TRAINING_ROW_COUNT, ROW_COUNT, &held_out);

  const char *client_id = strrchr(text_path, '/') ? strrchr(text_path, '/') + 1 : text_path;
  char state_directory[4096];
  snprintf(state_directory, sizeof state_directory, "%s/%s", parent_directory, client_id);
  acfl_options options = {.endpoint_count = 1, .endpoints = &endpoint, .client_id = client_id, .state_directory = state_directory};
  acfl_client *client;
  require_success(acfl_create_client(&options, &client));

  acfl_graph *graph;
  onnx_runner *runner;
  require_success(acfl_get_graph(client, &graph));
  exit_if_failed(onnx_create_runner(graph, &runner));
  acfl_graph_learner learner = {
      .context = runner,
      .run_graph = onnx_run_graph,
      .training_batch_count = training.count,
      .training_batches = training.lists,
      .held_out_batch_count = held_out.count,
      .held_out_batches = held_out.lists,
  };
  acfl_round *round;
  require_success(acfl_run_graph_round(client, &learner, &round));
  float loss;
  require_success(acfl_evaluate_graph(client, &learner, &round->model, &loss));
  printf("%s: group %" PRIu64 ", deploys the %s model, held-out loss %.4f\n", client_id, round->group, round->source, loss);

  acfl_free(round);
  onnx_free_runner(runner);
  acfl_free(graph);
  acfl_free(client);
}

int main(int argument_count, char **arguments) {
  exit_if_failed(argument_count > 3 ? NULL : "usage: train_graph ENDPOINT STATE_DIRECTORY TEXT_FILE...");
  for (int index = 3; index < argument_count; index++) {
    run_phone(arguments[1], arguments[2], arguments[index]);
  }
  return 0;
}
