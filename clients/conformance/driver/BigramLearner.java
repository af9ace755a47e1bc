import acfl.Learner;
import acfl.Tensor;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Map;

/** The model of the command measure, as in cost.go. */
final class BigramLearner implements Learner {
  private static final int EMBEDDING_LENGTH = 64;

  // The CPU nanoseconds of the needed passes, and of those on held-out data.
  final long[] times = new long[2];
  private final int tokenCount;
  private final int trainingCount;
  private float[] weights;

  BigramLearner(int tokenCount) {
    this.tokenCount = tokenCount;
    trainingCount = tokenCount * 4 / 5;
  }

  @Override
  public void loadParameters(Map<String, float[]> parameters, Map<String, Tensor> frozen) {
    weights = parameters.get("w");
  }

  @Override
  public Map<String, float[]> exportParameters() {
    return weights == null ? null : Map.of("w", weights);
  }

  @Override
  public Map<String, float[]> computeGradient() {
    float[] gradient = new float[weights.length];
    runPass(gradient, 1f / trainingCount, 0, trainingCount);
    return Map.of("w", gradient);
  }

  @Override
  public int trainModel(Object clientConfig) {
    runPass(weights, -0.5f, 0, trainingCount);
    return trainingCount;
  }

  @Override
  public double computeLoss() {
    return runPass(null, 0, 0, tokenCount);
  }

  @Override
  public double evaluateModel() {
    return runPass(null, 0, trainingCount, tokenCount);
  }

  private double runPass(float[] output, float rate, int begin, int end) {
    long startTime = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    float[] scores = new float[weights.length / EMBEDDING_LENGTH];
    double loss = 0;
    for (int token = begin; token < end; token++) {
      int offset = token * token % scores.length * EMBEDDING_LENGTH;
      int next = (token + 1) * (token + 1) % scores.length;
      float[] input = Arrays.copyOfRange(weights, offset, offset + EMBEDDING_LENGTH);
      float sum = 0;
      for (int row = 0; row < scores.length; row++) {
        float logit = 0;
        for (int column = 0; column < EMBEDDING_LENGTH; column++) {
          logit += weights[row * EMBEDDING_LENGTH + column] * input[column];
        }
        scores[row] = (float) Math.exp(logit);
        sum += scores[row];
      }
      loss -= Math.log(scores[next] / sum) / (end - begin);
      scores[next] -= sum;
      if (output != null) {
        addGradient(output, rate / sum, scores, input, offset);
      }
    }
    times[begin == 0 ? 0 : 1] +=
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startTime;
    return loss;
  }

  private void addGradient(float[] output, float rate, float[] scores, float[] input, int offset) {
    float[] inputStep = new float[EMBEDDING_LENGTH];
    for (int row = 0; row < scores.length; row++) {
      float step = rate * scores[row];
      for (int column = 0; column < EMBEDDING_LENGTH; column++) {
        inputStep[column] += step * weights[row * EMBEDDING_LENGTH + column];
        output[row * EMBEDDING_LENGTH + column] += step * input[column];
      }
    }
    for (int column = 0; column < EMBEDDING_LENGTH; column++) {
      output[offset + column] += inputStep[column];
    }
  }
}
