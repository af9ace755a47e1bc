import acfl.Client;
import acfl.Learner;
import acfl.Options;
import acfl.RoundResult;
import acfl.Tensor;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Paths;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/**
 * Trains a bigram model on simulated phones that type in three dialects. On a new cluster, run:
 *
 * <pre>
 * scripts/build-java acfl.jar
 * java -cp acfl.jar clients/java/example/NextWord.java http://127.0.0.1:7400 "$(mktemp -d)"
 * </pre>
 */
public final class NextWord {
  private static final int WORD_COUNT = 16;
  private static final int DIALECT_COUNT = 3;
  private static final int PHONES_PER_DIALECT = 12;
  private static final int ROUND_COUNT = 10;

  private NextWord() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: NextWord NODE_URL STATE_DIRECTORY");
      System.exit(2);
    }
    String url = arguments[0];
    sendOperatorRequest("PUT", url + "/v1/task", encodeInitialModel());
    for (int round = 1; round <= ROUND_COUNT; round++) {
      for (int dialect = 0; dialect < DIALECT_COUNT; dialect++) {
        Set<Long> groups = new TreeSet<>();
        double lossSum = 0;
        for (int phone = 0; phone < PHONES_PER_DIALECT; phone++) {
          String clientId = "phone-" + dialect + "-" + phone;
          var learner = new BigramLearner(dialect, new Random(clientId.hashCode()));
          // An application runs this block whenever the phone is idle and charging.
          try (var client =
              new Client(clientId, Paths.get(arguments[1], clientId), new Options(url))) {
            RoundResult result = client.runRound(learner);
            groups.add(result.assignment().getGroup());
            lossSum += result.losses().get(RoundResult.ModelSource.SERVED);
          }
        }
        System.out.printf(
            Locale.ROOT,
            "round %d, dialect %d: served loss %.2f, groups %s%n",
            round, dialect, lossSum / PHONES_PER_DIALECT, groups);
      }
      // Without a flush, the cluster publishes new models every epoch_interval.
      sendOperatorRequest("POST", url + "/v1/flush", "{}".getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Returns a safetensors file with a matrix of zeros. An operator uses "acfl task create". */
  private static byte[] encodeInitialModel() {
    int dataLength = Float.BYTES * WORD_COUNT * WORD_COUNT;
    String format = "{\"logits\":{\"dtype\":\"F32\",\"shape\":[%d,%d],\"data_offsets\":[0,%d]}}";
    String header = String.format(Locale.ROOT, format, WORD_COUNT, WORD_COUNT, dataLength);
    return ByteBuffer.allocate(Long.BYTES + header.length() + dataLength)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(header.length())
        .put(header.getBytes(StandardCharsets.UTF_8))
        .array();
  }

  private static void sendOperatorRequest(String method, String url, byte[] body)
      throws IOException {
    var connection = (HttpURLConnection) URI.create(url).normalize().toURL().openConnection();
    connection.setRequestMethod(method);
    connection.setDoOutput(true);
    connection.getOutputStream().write(body);
    if (connection.getResponseCode() == HttpURLConnection.HTTP_CONFLICT) {
      throw new IOException("the cluster already has another task; start a new cluster");
    }
    connection.getInputStream().close();
  }

  /** Row w of "logits" scores the word that follows word w. */
  private static final class BigramLearner implements Learner {
    private static final int STEP_COUNT = 5;
    private static final float LEARNING_RATE = 8;

    private final int[] trainingText;
    private final int[] heldOutText;
    private float[] logits;

    BigramLearner(int dialect, Random random) {
      trainingText = generateText(dialect, random);
      heldOutText = generateText(dialect, random);
    }

    private static int[] generateText(int dialect, Random random) {
      int[] words = new int[200];
      for (int index = 1; index < words.length; index++) {
        int stride = random.nextDouble() < 0.7 ? 2 * dialect + 1 : random.nextInt(WORD_COUNT);
        words[index] = (words[index - 1] + stride) % WORD_COUNT;
      }
      return words;
    }

    @Override
    public void loadParameters(Map<String, float[]> parameters, Map<String, Tensor> frozen) {
      logits = parameters.get("logits");
    }

    @Override
    public Map<String, float[]> exportParameters() {
      return Map.of("logits", logits);
    }

    @Override
    public Map<String, float[]> computeGradient() {
      float[] gradient = new float[logits.length];
      computeLoss(trainingText, gradient);
      return Map.of("logits", gradient);
    }

    @Override
    public int trainModel(Object clientConfig) {
      for (int step = 0; step < STEP_COUNT; step++) {
        float[] gradient = computeGradient().get("logits");
        for (int index = 0; index < logits.length; index++) {
          logits[index] -= LEARNING_RATE * gradient[index];
        }
      }
      return trainingText.length - 1;
    }

    @Override
    public double evaluateModel() {
      return computeLoss(heldOutText, new float[logits.length]);
    }

    @Override
    public double computeLoss() {
      // Both texts have the same length.
      return (evaluateModel() + computeLoss(trainingText, new float[logits.length])) / 2;
    }

    /** Returns the mean cross-entropy of text, and adds its gradient to gradient. */
    private double computeLoss(int[] text, float[] gradient) {
      int pairCount = text.length - 1;
      double loss = 0;
      for (int index = 0; index < pairCount; index++) {
        int rowOffset = text[index] * WORD_COUNT;
        int nextWord = text[index + 1];
        double normalizer = 0;
        for (int word = 0; word < WORD_COUNT; word++) {
          normalizer += Math.exp(logits[rowOffset + word]);
        }
        for (int word = 0; word < WORD_COUNT; word++) {
          double probability = Math.exp(logits[rowOffset + word]) / normalizer;
          double target = word == nextWord ? 1 : 0;
          gradient[rowOffset + word] += (float) ((probability - target) / pairCount);
        }
        loss += Math.log(normalizer) - logits[rowOffset + nextWord];
      }
      return loss / pairCount;
    }
  }
}
