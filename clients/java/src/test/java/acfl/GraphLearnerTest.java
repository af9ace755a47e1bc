package acfl;

import static org.junit.Assert.assertArrayEquals;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.Test;

/** The model predicts w + offset, its loss is half the squared error, and an example of 0 is padding. */
public final class GraphLearnerTest {
  private static final List<TensorSchema> SCHEMAS =
      List.of(
          new TensorSchema("w", List.of(1L), true, false, List.of()),
          new TensorSchema("offset", List.of(1L), false, false, List.of()));
  // The BF16 value 1.
  private static final Tensor OFFSET = Tensor.wrapBytes("BF16", ByteBuffer.wrap(new byte[] {(byte) 0x80, 0x3f}), 1);
  private static final List<Map<String, Tensor>> TRAINING_BATCHES =
      List.of(createBatch(2, 4, 0), createBatch(), createBatch(0), createBatch(9));

  private static Map<String, Tensor> createBatch(float... targets) {
    return Map.of("0", Tensor.copyFloats(targets, targets.length));
  }

  private static Task createTask(String graphSha256) {
    return new Task("id", SCHEMAS, 1, 1, null, 0, List.of("error", "absent"), graphSha256);
  }

  private static Map<String, Tensor> runGraph(Map<String, Tensor> inputs) {
    float prediction = inputs.get("tensor.w").getData().getFloat() + inputs.get("tensor.offset").getData().getFloat();
    FloatBuffer targets = inputs.get("batch.0").getData().asFloatBuffer();
    assertTrue("a batch has no rows", targets.hasRemaining());
    float loss = 0;
    float gradient = 0;
    long count = 0;
    while (targets.hasRemaining()) {
      float target = targets.get();
      float error = target == 0 ? 0 : prediction - target;
      loss += error * error / 2;
      gradient += error;
      count += target == 0 ? 0 : 1;
    }
    long mode = inputs.get("mode").getData().getLong();
    Tensor empty = Tensor.copyFloats(new float[0], 0);
    Tensor metric = mode == 2 ? Tensor.copyFloats(new float[] {gradient, count}, 2) : empty;
    return Map.of(
        "loss_sum", Tensor.copyFloats(new float[] {loss}, 1),
        "example_count", Tensor.copyLongs(new long[] {count}, 1),
        "gradient.w", mode == 1 ? Tensor.copyFloats(new float[] {gradient}, 1) : empty,
        "metric.error", metric,
        "metric.undeclared", metric);
  }

  private static GraphLearner createLearner(GraphRunner runner, List<Map<String, Tensor>> trainingBatches) {
    var learner = new GraphLearner(runner, trainingBatches, List.of(createBatch(3), createBatch(5)));
    learner.setTask(createTask("graph"));
    learner.loadParameters(Map.of("w", new float[1]), Map.of("offset", OFFSET));
    return learner;
  }

  @Test
  public void meansWeighEachExampleEqually() {
    GraphLearner learner = createLearner(GraphLearnerTest::runGraph, TRAINING_BATCHES);
    assertArrayEquals(new float[] {-4}, learner.computeGradient().get("w"), 0);
    assertEquals((2 + 8) / 2.0, learner.evaluateModel(), 0);
    assertEquals((2 + 8 + 0.5 + 4.5 + 32) / 5, learner.computeLoss(), 0);
    assertEquals(Map.of("error", new Metric(-6, 2)), learner.computeMetrics());
    var model = new PublishedModel(Map.of("w", new float[] {2}), Map.of("offset", OFFSET), SCHEMAS, null, 0);
    assertEquals(18, new GraphLearner(GraphLearnerTest::runGraph, List.of(createBatch(9)), List.of()).computeLoss(model), 0);
    assertEquals(Map.of(), createLearner(GraphLearnerTest::runGraph, List.of(createBatch(0))).computeGradient());
  }

  @Test
  public void clientConfigOverridesSettings() {
    GraphLearner learner = createLearner(GraphLearnerTest::runGraph, TRAINING_BATCHES).setLearningRate(0.5);
    assertEquals(3, learner.trainModel(null));
    assertArrayEquals(new float[] {4.5f}, learner.exportParameters().get("w"), 0);
    learner.loadParameters(Map.of("w", new float[1]), learner.exportFrozenTensors());
    assertEquals(3, learner.setLearningRate(9).trainModel(Map.of("learning_rate", 0.5, "epoch_count", 2L)));
    assertArrayEquals(new float[] {5.625f}, learner.exportParameters().get("w"), 0);
    for (String key : List.of("learning_rate", "epoch_count")) {
      for (Object value : new Object[] {-1L, "1", null}) {
        var config = Collections.singletonMap(key, value);
        assertTrue(assertThrows(IllegalArgumentException.class, () -> learner.trainModel(config)).getMessage().contains(key));
      }
    }
  }

  @Test
  public void missingOutputIsNamed() {
    Map.of("gradient.w", "no gradient for tensor w", "example_count", "no output example_count")
        .forEach(
            (name, expectedText) -> {
              GraphRunner runner =
                  inputs -> {
                    Map<String, Tensor> outputs = new HashMap<>(runGraph(inputs));
                    outputs.remove(name);
                    return outputs;
                  };
              var error = assertThrows(IllegalArgumentException.class, createLearner(runner, TRAINING_BATCHES)::computeGradient);
              assertTrue(error.getMessage(), error.getMessage().contains(expectedText));
            });
  }

  @Test
  public void taskWithAnotherGraphIsRefused() {
    GraphLearner learner = createLearner(GraphLearnerTest::runGraph, TRAINING_BATCHES);
    assertThrows(IllegalStateException.class, () -> learner.setTask(createTask("another graph")));
  }

  @Test
  public void interruptEndsPassAfterCurrentBatch() {
    GraphRunner runner =
        inputs -> {
          assertTrue("a batch runs after the interrupt", !Thread.currentThread().isInterrupted());
          Thread.currentThread().interrupt();
          return runGraph(inputs);
        };
    var error = assertThrows(UncheckedIOException.class, () -> createLearner(runner, TRAINING_BATCHES).trainModel(null));
    assertTrue(Thread.interrupted() && error.getCause() instanceof InterruptedIOException);
  }

  @Test
  public void tensorOfWrongSizeIsRefused() {
    assertThrows(IllegalArgumentException.class, () -> Tensor.copyLongs(new long[5], 2, 3));
    assertThrows(IllegalArgumentException.class, () -> Tensor.copyFloats(new float[1], -1, -1));
  }
}
