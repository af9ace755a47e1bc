import acfl.Assignment;
import acfl.Client;
import acfl.Encoding;
import acfl.Learner;
import acfl.Metric;
import acfl.ModelSelector;
import acfl.Options;
import acfl.PublishedModel;
import acfl.Receipt;
import acfl.Reference;
import acfl.RefusedException;
import acfl.RoundResult;
import acfl.Tensor;
import acfl.Update;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Runs the Java client for the conformance suite. ../doc.go describes the protocol. */
final class Driver {
  private static Client client;
  private static Options options;
  private static Assignment assignment;
  private static long clockOffsetSeconds;
  // That of the last command paced. It holds the application's model.
  private static ConstantLearner pacedLearner = new ConstantLearner(0, 0);

  private static class ConstantLearner implements Learner {
    private final float step;
    private final int size;
    private Map<String, float[]> parameters;
    double target = Double.NaN;
    double heldOutTarget = Double.NaN;

    ConstantLearner(float step, int size) {
      this.step = step;
      this.size = size;
    }

    @Override
    public void loadParameters(Map<String, float[]> parameters, Map<String, Tensor> frozen) {
      this.parameters = parameters;
    }

    @Override
    public Map<String, float[]> exportParameters() {
      return parameters;
    }

    @Override
    public Map<String, float[]> computeGradient() {
      if (size > 0 && (parameters.get("w").length != size || hasUnsupportedConfig())) {
        throw new IllegalArgumentException("unsupported task");
      }
      return parameters;
    }

    @Override
    public int trainModel(Object clientConfig) {
      parameters.get("w")[0] += step;
      return 1;
    }

    @Override
    public double evaluateModel() {
      return 1 + Math.abs(parameters.get("w")[0] - heldOutTarget);
    }

    @Override
    public double computeLoss() {
      return 1 + Math.abs(parameters.get("w")[0] - target);
    }
  }

  private static final class CountingLearner extends ConstantLearner {
    private final Map<String, Integer> callCounts =
        new HashMap<>(Map.of("signature", 0, "training", 0, "metrics", 0));
    private final String failure;
    private final Map<String, Metric> metrics;

    CountingLearner(String failure, Map<String, Metric> metrics) {
      super(1, 0);
      this.failure = failure;
      this.metrics = metrics;
      target = 0;
      heldOutTarget = 0;
    }

    private <T> T recordCall(String callback, T result) {
      callCounts.merge(callback, 1, Integer::sum);
      int number = callCounts.values().stream().mapToInt(count -> count).sum();
      String[] range = failure.split("-");
      boolean isInRange =
          range.length == 2 && Integer.parseInt(range[0]) <= number && number <= Integer.parseInt(range[1]);
      if (callback.equals(failure) || isInRange) {
        // It must not count as a failure of the library's storage.
        throw new UncheckedIOException(new IOException("injected"));
      }
      return result;
    }

    @Override
    public void loadParameters(Map<String, float[]> parameters, Map<String, Tensor> frozen) {
      super.loadParameters(recordCall("load", parameters), frozen);
    }

    @Override
    public Map<String, float[]> computeGradient() {
      return recordCall(
          "signature", failure.equals("no_data") ? Map.of() : super.computeGradient());
    }

    @Override
    public int trainModel(Object clientConfig) {
      return recordCall("training", super.trainModel(clientConfig));
    }

    @Override
    public double evaluateModel() {
      return recordCall("evaluation", super.evaluateModel());
    }

    @Override
    public Map<String, Metric> computeMetrics() {
      return recordCall("metrics", metrics);
    }
  }

  private static final class OffsetClock extends Clock {
    @Override
    public Instant instant() {
      return Instant.now().plusSeconds(clockOffsetSeconds);
    }

    @Override
    public ZoneId getZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
      throw new UnsupportedOperationException();
    }
  }

  public static void main(String[] arguments) throws Exception {
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      String[] words = lines.nextLine().split(" ");
      try {
        if (words[0].startsWith("select")) {
          System.out.println(selectModel(words, arguments));
          continue;
        }
        if (client == null) {
          options = buildOptions(arguments[0].split(","), arguments);
          client = new Client(arguments[1], Path.of(arguments[2]), options);
        }
        boolean isMeasured = words[0].equals("measure");
        System.out.println(
            isMeasured ? measureRound(words, arguments) : runCommand(words, arguments[1]));
      } catch (IOException | IllegalArgumentException | IllegalStateException | UncheckedIOException error) {
        if (error instanceof RefusedException refusal && !refusal.getNextUploadDelay().isZero()) {
          System.out.println("deferred " + refusal.getNextUploadDelay().toSeconds());
        } else {
          System.out.println("error " + error.toString().replace('\n', ' '));
        }
      }
    }
  }

  /** Includes the opening of the state directory, which a phone does for each round. */
  private static String measureRound(String[] words, String[] arguments) throws IOException {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var learner = new BigramLearner(Integer.parseInt(words[1]));
    client.close();
    long startTime = system.getProcessCpuTime();
    client = new Client(arguments[1], Path.of(arguments[2]), options);
    RoundResult result = client.runRound(learner);
    return String.format(
        "measured %d %s %d %d %d",
        result.receipt().get().sequence(), result.bestSource(),
        system.getProcessCpuTime() - startTime, learner.times[0], learner.times[1]);
  }

  private static long sumBytes(ByteBuffer data) {
    long sum = 0;
    while (data.hasRemaining()) {
      sum += Byte.toUnsignedInt(data.get());
    }
    return sum;
  }

  private static long sumFrozenBytes(Map<String, Tensor> frozen) {
    return frozen.values().stream().mapToLong(tensor -> sumBytes(tensor.getData())).sum();
  }

  /** Runs the commands select and selected. */
  private static String selectModel(String[] words, String[] arguments) throws Exception {
    boolean isOffline = words[0].equals("selected");
    Options hostOptions = buildOptions(isOffline ? arguments[0].split(",") : new String[] {words[1]}, arguments);
    var callCount = new AtomicInteger();
    try (var selector = new ModelSelector(Path.of(arguments[2], "published"), hostOptions)) {
      PublishedModel model =
          isOffline
              ? selector.getSelectedModel().orElse(null)
              : selector.selectModel(
                  candidate -> {
                    callCount.incrementAndGet();
                    float value = candidate.parameters().get("w")[0];
                    double factor = value == 0 && words.length > 3 ? Double.parseDouble(words[3]) : 1;
                    return factor * (1 + Math.abs(value - Double.parseDouble(words[2])));
                  });
      return model == null
          ? "selected none"
          : String.format(
              Locale.ROOT,
              "selected %s %d %.2f %d %d",
              model.source().name().toLowerCase(Locale.ROOT), model.group(), model.parameters().get("w")[0],
              callCount.get(), sumFrozenBytes(model.frozen()));
    }
  }

  private static boolean hasUnsupportedConfig() {
    try {
      return String.valueOf(client.getTask().clientConfig()).contains("unsupported");
    } catch (IOException error) {
      throw new IllegalStateException(error);
    }
  }

  private static Options buildOptions(String[] endpoints, String[] arguments) throws Exception {
    KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
    roots.load(null);
    try (var pem = Files.newInputStream(Path.of(arguments[3]))) {
      var authority = CertificateFactory.getInstance("X.509").generateCertificate(pem);
      roots.setCertificateEntry("authority", authority);
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(roots);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    String tensorPath = System.getenv("EXTERNAL_TENSORS");
    return new Options(endpoints)
        .setExternalTensors(tensorPath == null ? Map.of() : Tensor.mapFile(Path.of(tensorPath)))
        .setSslSocketFactory(context.getSocketFactory())
        .setTokenSource(() -> Files.readString(Path.of(arguments[4])))
        .setEncoding(Encoding.valueOf(arguments[5].toUpperCase(Locale.ROOT)))
        .setTask(arguments[9])
        .setLocale(Locale.forLanguageTag("de-CH"))
        .setAttributes(Map.of("app_version", "5.2.1", "device_class", "a+b%\u00e9"))
        .setClock(new OffsetClock())
        .setUseModelUrls(Boolean.parseBoolean(arguments[8]))
        .setRequestTimeout(Duration.ofMillis(Long.parseLong(arguments[6])))
        .setRetryTimeout(Duration.ofMillis(Long.parseLong(arguments[7])));
  }

  private static String runCommand(String[] words, String clientId) throws IOException {
    if (words[0].equals("clock")) {
      clockOffsetSeconds = Long.parseLong(words[1]);
      return "ok";
    }
    if (words[0].equals("learner")) {
      return "learner " + pacedLearner.parameters.get("w")[0];
    }
    if (words[0].equals("reopen")) {
      client.close();
      client = null;
      return "ok";
    }
    if (words[0].equals("frozen")) {
      return "frozen " + sumFrozenBytes(client.getReference().getFrozenTensors());
    }
    if (words[0].equals("graph")) {
      return "graph " + sumBytes(ByteBuffer.wrap(client.getGraph()));
    }
    if (words[0].equals("tasks")) {
      var reply = new StringBuilder("tasks");
      Client.listTasks(clientId, options).forEach(task -> reply.append(" " + task.name()));
      return reply.toString();
    }
    if (words[0].equals("paced")) {
      var metric = new Metric(Double.parseDouble(words[3]), 4);
      var learner = new CountingLearner(words[1], Map.of(words[2], metric));
      ((ConstantLearner) learner).parameters = pacedLearner.parameters;
      pacedLearner = learner;
      RoundResult result = client.runRound(learner);
      return String.format(
          "paced %d %d %s %s %d %d %d; %s",
          result.receipt().map(Receipt::sequence).orElse(0L),
          result.assignment().getNextUploadDelay().toSeconds(),
          result.assignment().getDeferral().orElse("none"),
          result.bestSource().name().toLowerCase(Locale.ROOT),
          learner.callCounts.get("signature"),
          learner.callCounts.get("training"),
          learner.callCounts.get("metrics"),
          result.metricsError().map(Exception::toString).orElse(""));
    }
    if (words[0].equals("check_in")) {
      Reference reference = client.getReference();
      assignment = client.checkIn(reference.computeSignature(reference.copyParameters()));
    }
    if (words[0].equals("check_in") || words[0].equals("served")) {
      double magnitudeSum = 0;
      for (float value : assignment.copyParameters().get("w")) {
        magnitudeSum += Math.abs(value);
      }
      return "model " + assignment.getVersion() + " " + magnitudeSum;
    }
    if (words[0].equals("evaluate")) {
      Reference reference = client.getReference();
      var callsBeforeNan = new AtomicInteger(Integer.parseInt(words[1]));
      assignment =
          client.checkIn(
              reference.computeSignature(reference.copyParameters()),
              model -> {
                double loss = callsBeforeNan.getAndDecrement() == 0 ? Double.NaN : model.get("w")[0];
                Arrays.fill(model.get("w"), 0);
                return loss;
              });
      return "training " + assignment.copyTrainingParameters().get("w")[0];
    }
    if (words[0].equals("round")) {
      float step = words.length > 1 ? Float.parseFloat(words[1]) : 0;
      int size = words.length > 2 ? Integer.parseInt(words[2]) : 0;
      RoundResult result = client.runRound(new ConstantLearner(step, size));
      long sequence = result.receipt().map(Receipt::sequence).orElse(0L);
      return "round " + sequence + " " + result.assignment().getNextUploadDelay().toSeconds();
    }
    if (words[0].equals("decide")) {
      var learner = new ConstantLearner(Float.parseFloat(words[2]), 0);
      learner.target = Double.parseDouble(words[1]);
      learner.heldOutTarget = words.length > 3 ? Double.parseDouble(words[3]) : Double.NaN;
      String source = client.runRound(learner).bestSource().name().toLowerCase(Locale.ROOT);
      return "deployed " + source + " " + learner.parameters.get("w")[0];
    }
    if (words[0].equals("deployed")) {
      return "deployed " + client.getDeployedModel().get("w")[0];
    }
    if (words[0].equals("resume")) {
      return client.resumeUpload().map(receipt -> "receipt " + receipt.sequence()).orElse("empty");
    }
    Map<String, float[]> trained = assignment.copyTrainingParameters();
    float step = Float.parseFloat(words[1]);
    float[] values = trained.get("w");
    for (int index = 0; index < values.length; index++) {
      values[index] += step;
    }
    double loss = Double.parseDouble(words[2]);
    var update = new Update(assignment.copyTrainingParameters(), trained, 1, loss, Double.NaN);
    return "receipt " + client.uploadUpdate(assignment, update).sequence();
  }
}
