import acfl.Client;
import acfl.GraphLearner;
import acfl.Options;
import acfl.RoundResult;
import acfl.Tensor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Runs one round for each of the simulated phones of examples/export_graph.py. It has no training code. */
public final class TrainGraph {
  private static final int SENTENCE_LENGTH = 9;
  private static final int TRAINING_ROW_COUNT = 80;
  private static final int ROW_COUNT = 100;
  private static final int BATCH_ROW_COUNT = 32;

  private TrainGraph() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length < 3) {
      System.err.println("usage: TrainGraph ENDPOINT STATE_DIRECTORY TEXT_FILE...");
      System.exit(2);
    }
    try (var runner = new SubprocessRunner()) {
      for (String textPath : Arrays.copyOfRange(arguments, 2, arguments.length)) {
        runPhone(new Options(arguments[0]), Path.of(arguments[1]), Path.of(textPath), runner);
      }
    }
  }

  private static void runPhone(Options options, Path parentDirectory, Path textPath, SubprocessRunner runner)
      throws IOException {
    long[] tokens = Arrays.stream(Files.readString(textPath).trim().split("\\s+")).mapToLong(Long::parseLong).toArray();
    String clientId = textPath.getFileName().toString();
    try (var client = new Client(clientId, parentDirectory.resolve(clientId), options)) {
      runner.loadGraph(client.getGraph());
      var learner =
          new GraphLearner(runner, splitRows(tokens, 0, TRAINING_ROW_COUNT), splitRows(tokens, TRAINING_ROW_COUNT, ROW_COUNT));
      RoundResult result = client.runRound(learner);
      System.out.printf(
          Locale.ROOT,
          "%s: group %d, deploys the %s model, held-out loss %.4f%n",
          clientId, result.assignment().getGroup(), result.bestSource().name().toLowerCase(Locale.ROOT), learner.evaluateModel());
    }
  }

  /** The last batch is smaller. */
  private static List<Map<String, Tensor>> splitRows(long[] tokens, int begin, int end) {
    List<Map<String, Tensor>> batches = new ArrayList<>();
    for (int row = begin; row < end; row += BATCH_ROW_COUNT) {
      int rowCount = Math.min(BATCH_ROW_COUNT, end - row);
      long[] values = Arrays.copyOfRange(tokens, row * SENTENCE_LENGTH, (row + rowCount) * SENTENCE_LENGTH);
      batches.add(Map.of("0", Tensor.copyLongs(values, rowCount, SENTENCE_LENGTH)));
    }
    return batches;
  }
}
