import acfl.Assignment;
import acfl.Client;
import acfl.Encoding;
import acfl.Learner;
import acfl.Options;
import acfl.Receipt;
import acfl.Reference;
import acfl.RefusedException;
import acfl.RoundResult;
import acfl.Tensor;
import acfl.Update;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Runs the Java client for the conformance suite. ../doc.go describes the protocol. */
final class Driver {
  private static Client client;
  private static Assignment assignment;

  private static final class ConstantLearner implements Learner {
    private final float step;
    private final int size;
    private Map<String, float[]> parameters;
    private double target = Double.NaN;
    private double heldOutTarget = Double.NaN;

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

  public static void main(String[] arguments) throws Exception {
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      String[] words = lines.nextLine().split(" ");
      try {
        if (client == null) {
          client = createClient(arguments);
        }
        System.out.println(runCommand(words));
      } catch (IOException | IllegalArgumentException | IllegalStateException error) {
        if (error instanceof RefusedException refusal && !refusal.getNextUploadDelay().isZero()) {
          System.out.println("deferred " + refusal.getNextUploadDelay().toSeconds());
        } else {
          System.out.println("error " + error.toString().replace('\n', ' '));
        }
      }
    }
  }

  private static boolean hasUnsupportedConfig() {
    try {
      return String.valueOf(client.getTask().clientConfig()).contains("unsupported");
    } catch (IOException error) {
      throw new IllegalStateException(error);
    }
  }

  private static Client createClient(String[] arguments) throws Exception {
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
    Options options =
        new Options(arguments[0].split(","))
            .setSslSocketFactory(context.getSocketFactory())
            .setTokenSource(() -> Files.readString(Path.of(arguments[4])))
            .setEncoding(Encoding.valueOf(arguments[5].toUpperCase(Locale.ROOT)))
            .setTask(arguments[9])
            .setLocale(Locale.forLanguageTag("de-CH"))
            .setUseModelUrls(Boolean.parseBoolean(arguments[8]))
            .setRequestTimeout(Duration.ofMillis(Long.parseLong(arguments[6])))
            .setRetryTimeout(Duration.ofMillis(Long.parseLong(arguments[7])));
    return new Client(arguments[1], Path.of(arguments[2]), options);
  }

  private static String runCommand(String[] words) throws IOException {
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
