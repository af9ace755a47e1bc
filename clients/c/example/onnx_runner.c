#include "onnx_runner.h"

#include <onnxruntime_c_api.h>
#include <stdlib.h>
#include <string.h>

enum { MAX_RANK = 8 };

struct onnx_runner {
  const OrtApi *api;
  OrtEnv *environment;
  OrtSessionOptions *options;
  OrtSession *session;
  OrtMemoryInfo *memory;
  OrtAllocator *allocator;
  /* Holds the message of the last failure. */
  OrtStatus *status;
  /* Each array has output_count elements. values own the data of outputs until the next run. */
  size_t output_count;
  char **names;
  OrtValue **values;
  acfl_tensor *outputs;
  int64_t (*shapes)[MAX_RANK];
};

/* Returns the message of a failed call from the enclosing function. */
#define RETURN_IF_FAILED(call)                             \
  do {                                                     \
    OrtStatus *status = runner->api->call;                 \
    if (status) {                                          \
      runner->api->ReleaseStatus(runner->status);          \
      runner->status = status;                             \
      return runner->api->GetErrorMessage(runner->status); \
    }                                                      \
  } while (0)

/* The library has converted every floating-point input to F32. */
static ONNXTensorElementDataType find_element_type(const char *dtype) {
  static const struct {
    const char *dtype;
    ONNXTensorElementDataType type;
  } types[] = {
      {"F32", ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT}, {"I64", ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64},
      {"I32", ONNX_TENSOR_ELEMENT_DATA_TYPE_INT32}, {"I16", ONNX_TENSOR_ELEMENT_DATA_TYPE_INT16},
      {"I8", ONNX_TENSOR_ELEMENT_DATA_TYPE_INT8},   {"U8", ONNX_TENSOR_ELEMENT_DATA_TYPE_UINT8},
      {"BOOL", ONNX_TENSOR_ELEMENT_DATA_TYPE_BOOL},
  };
  for (size_t index = 0; index < sizeof types / sizeof *types; index++) {
    if (strcmp(types[index].dtype, dtype) == 0) return types[index].type;
  }
  return ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED;
}

const char *onnx_create_runner(const acfl_graph *graph, onnx_runner **result) {
  onnx_runner *runner = *result = calloc(1, sizeof *runner);
  if (!runner) return "out of memory";
  runner->api = OrtGetApiBase()->GetApi(ORT_API_VERSION);
  if (!runner->api) return "the library of ONNX Runtime is older than its header";
  size_t count;
  RETURN_IF_FAILED(CreateEnv(ORT_LOGGING_LEVEL_ERROR, "acfl", &runner->environment));
  RETURN_IF_FAILED(CreateSessionOptions(&runner->options));
  RETURN_IF_FAILED(SetIntraOpNumThreads(runner->options, 1));
  RETURN_IF_FAILED(CreateSessionFromArray(runner->environment, graph->data, graph->byte_count, runner->options, &runner->session));
  RETURN_IF_FAILED(CreateCpuMemoryInfo(OrtDeviceAllocator, OrtMemTypeDefault, &runner->memory));
  RETURN_IF_FAILED(GetAllocatorWithDefaultOptions(&runner->allocator));
  RETURN_IF_FAILED(SessionGetOutputCount(runner->session, &count));
  runner->names = calloc(count, sizeof *runner->names);
  runner->values = calloc(count, sizeof *runner->values);
  runner->outputs = calloc(count, sizeof *runner->outputs);
  runner->shapes = calloc(count, sizeof *runner->shapes);
  if (!runner->names || !runner->values || !runner->outputs || !runner->shapes) return "out of memory";
  for (; runner->output_count < count; runner->output_count++) {
    RETURN_IF_FAILED(SessionGetOutputName(runner->session, runner->output_count, runner->allocator, &runner->names[runner->output_count]));
  }
  return NULL;
}

static void release_values(const onnx_runner *runner, OrtValue **values, size_t count) {
  for (size_t index = 0; index < count; index++) {
    runner->api->ReleaseValue(values[index]);
    values[index] = NULL;
  }
}

/* Leaves the values that it has created in values, also after a failure. */
static const char *run_session(onnx_runner *runner, const acfl_tensor_list *inputs, const char **names, OrtValue **values) {
  for (size_t index = 0; index < inputs->tensor_count; index++) {
    const acfl_tensor *input = &inputs->tensors[index];
    names[index] = input->name;
    RETURN_IF_FAILED(CreateTensorWithDataAsOrtValue(runner->memory, (void *)input->data, input->byte_count, input->shape, input->rank,
                                                    find_element_type(input->dtype), &values[index]));
  }
  RETURN_IF_FAILED(Run(runner->session, NULL, names, (const OrtValue *const *)values, inputs->tensor_count,
                       (const char *const *)runner->names, runner->output_count, runner->values));
  return NULL;
}

/* Each output is F32, apart from the I64 example_count. */
static const char *describe_output(onnx_runner *runner, size_t index, const OrtTensorTypeAndShapeInfo *info) {
  size_t rank, element_count;
  ONNXTensorElementDataType type;
  void *data;
  RETURN_IF_FAILED(GetDimensionsCount(info, &rank));
  if (rank > MAX_RANK) return "the rank of an output exceeds MAX_RANK";
  RETURN_IF_FAILED(GetDimensions(info, runner->shapes[index], rank));
  RETURN_IF_FAILED(GetTensorShapeElementCount(info, &element_count));
  RETURN_IF_FAILED(GetTensorElementType(info, &type));
  RETURN_IF_FAILED(GetTensorMutableData(runner->values[index], &data));
  bool is_float = type == ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT;
  if (!is_float && type != ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64) return "an output is neither F32 nor I64";
  runner->outputs[index] =
      (acfl_tensor){runner->names[index], is_float ? "F32" : "I64", rank, runner->shapes[index], element_count * (is_float ? 4 : 8), data};
  return NULL;
}

const char *onnx_run_graph(void *context, const acfl_tensor_list *inputs, acfl_tensor_list *outputs) {
  onnx_runner *runner = context;
  const char *names[inputs->tensor_count];
  OrtValue *values[inputs->tensor_count];
  memset(values, 0, sizeof values);
  release_values(runner, runner->values, runner->output_count);
  const char *message = run_session(runner, inputs, names, values);
  release_values(runner, values, inputs->tensor_count);
  for (size_t index = 0; index < runner->output_count && !message; index++) {
    OrtTensorTypeAndShapeInfo *info;
    RETURN_IF_FAILED(GetTensorTypeAndShape(runner->values[index], &info));
    message = describe_output(runner, index, info);
    runner->api->ReleaseTensorTypeAndShapeInfo(info);
  }
  *outputs = (acfl_tensor_list){runner->output_count, runner->outputs};
  return message;
}

void onnx_free_runner(onnx_runner *runner) {
  if (runner && runner->api) {
    release_values(runner, runner->values, runner->output_count);
    for (size_t index = 0; index < runner->output_count; index++) {
      runner->allocator->Free(runner->allocator, runner->names[index]);
    }
    free(runner->names);
    free(runner->values);
    free(runner->outputs);
    free(runner->shapes);
    runner->api->ReleaseStatus(runner->status);
    runner->api->ReleaseMemoryInfo(runner->memory);
    runner->api->ReleaseSession(runner->session);
    runner->api->ReleaseSessionOptions(runner->options);
    runner->api->ReleaseEnv(runner->environment);
  }
  free(runner);
}
