package acfl;

import static org.junit.Assert.assertArrayEquals;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import acfl.RoundResult.ModelSource;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.After;
import org.junit.BeforeClass;
import org.junit.Rule;
import org.junit.Test;
import org.junit.function.ThrowingRunnable;
import org.junit.rules.TemporaryFolder;
import org.junit.rules.TestName;

/** Runs against the two new clusters that java_test.go starts. */
public final class ClientTest {
  private static final String NODE_URL = System.getProperty("acfl.url");
  private static final String OTHER_URL = System.getProperty("acfl.otherUrl");
  private static final String VARIANCE = "norm.running_var";
  // BF16 cannot represent this value.
  private static final float INITIAL_VALUE = 1.003f;

  @Rule public final TemporaryFolder temporary = new TemporaryFolder();
  @Rule public final TestName testName = new TestName();

  private final Set<String> taskNames = new HashSet<>();
  private int requestCount;
  private boolean isOffline;

  /** Holds BF16 values, and trains them in place. Its held-out loss is the distance to target. */
  private static class Bf16Learner implements Learner {
    Map<String, float[]> parameters;
    Map<String, Tensor> frozenTensors;
    double target = Double.NaN;
    // The unrounded variances of the last loaded model, and of the last one that was trained.
    float loadedVariance;
    float baseVariance;

    @Override
    public void loadParameters(Map<String, float[]> loaded, Map<String, Tensor> frozen) {
      assertEquals(7, frozen.get("vocabulary").getData().get());
      parameters = loaded;
      frozenTensors = frozen;
      loadedVariance = loaded.get(VARIANCE)[0];
      for (float[] values : parameters.values()) {
        for (int index = 0; index < values.length; index++) {
          values[index] = Float.intBitsToFloat(Float.floatToIntBits(values[index]) & ~0xffff);
        }
      }
    }

    @Override
    public Map<String, float[]> exportParameters() {
      return parameters;
    }

    @Override
    public Map<String, Tensor> exportFrozenTensors() {
      return frozenTensors;
    }

    @Override
    public Map<String, float[]> computeGradient() {
      return Map.of("w", parameters.get("w"));
    }

    @Override
    public int trainModel(Object clientConfig) {
      baseVariance = loadedVariance;
      parameters.get("w")[0] += 0.5f;
      parameters.get(VARIANCE)[0] = 0.25f;
      return 10;
    }

    @Override
    public double evaluateModel() {
      return Math.abs(parameters.get("w")[0] - target);
    }
  }

  @BeforeClass
  public static void createTasks() throws IOException {
    for (var task : Map.of(NODE_URL, 2, OTHER_URL, 3).entrySet()) {
      float[] values = new float[task.getValue()];
      Arrays.fill(values, INITIAL_VALUE);
      var builder = new TensorFileBuilder();
      builder.addF32("w", List.of((long) values.length), values);
      builder.addF32(VARIANCE, List.of((long) values.length), values);
      builder.addTensor("vocabulary", "U8", List.of(1L), new byte[] {7});
      sendOperatorRequest(task.getKey(), "PUT", "/v1/task", builder.encodeBody());
    }
  }

  private static void sendOperatorRequest(String url, String method, String path, byte[] body)
      throws IOException {
    new Sender(new Options(url))
        .sendRequest(new Request(method, path, Map.of(), body), Exchange::readBody);
  }

  private static void assertFails(
      Class<? extends Exception> type, String expectedText, ThrowingRunnable call) {
    String message = assertThrows(type, call).getMessage();
    assertTrue(message, message.contains(expectedText));
  }

  private Path getStateDirectory() {
    return temporary.getRoot().toPath().resolve("new/state");
  }

  private Client openClient(String url) throws IOException {
    Options.TokenSource tokenSource =
        () -> {
          if (isOffline) {
            throw new IOException("offline");
          }
          return "token-" + requestCount++;
        };
    return new Client(
        testName.getMethodName() + "é",
        getStateDirectory(),
        new Options(url).setTokenSource(tokenSource));
  }

  private RoundResult runRound(String url, Learner learner) throws IOException {
    requestCount = 0;
    try (Client client = openClient(url)) {
      return client.runRound(learner);
    }
  }

  private Bf16Learner leaveUpdateInOutbox() {
    var learner =
        new Bf16Learner() {
          @Override
          public int trainModel(Object clientConfig) {
            isOffline = true;
            return super.trainModel(clientConfig);
          }
        };
    assertFails(IOException.class, "offline", () -> runRound(NODE_URL, learner));
    isOffline = false;
    return learner;
  }

  private ByteBuffer readStateFile(String name) throws IOException {
    return new StoredFile(getStateDirectory().resolve(name)).readContent().body();
  }

  private void corruptStateFile(String name) throws IOException {
    byte[] bytes = Files.readAllBytes(getStateDirectory().resolve(name));
    bytes[bytes.length - 5] ^= 1;
    Files.write(getStateDirectory().resolve(name), bytes);
  }

  @Test
  public void checkInSucceedsIfVersionFloorCannotBeWritten() throws IOException {
    // The version of a new task is 0, which needs no floor.
    sendOperatorRequest(NODE_URL, "POST", "/v1/flush", new byte[] {'{', '}'});
    // A directory at the temporary path fails the write, as a full disk does.
    Files.createDirectories(getStateDirectory().resolve("version.acfl.tmp"));
    try (Client client = openClient(NODE_URL)) {
      long version = client.checkIn(null).getVersion();
      assertTrue("version " + version, version > 0);
    }
    try (var directory = new StateDirectory(getStateDirectory())) {
      var floor = new VersionFloor(directory);
      floor.saveValue(new VersionFloor.Value("task", 9, "token"));
      assertEquals(new VersionFloor.Value("task", 9, "token"), floor.loadValue("task"));
    }
  }

  @Test
  public void unverifiedFileIsDeletedBeforeItsReplacement() throws IOException {
    Files.createDirectories(getStateDirectory());
    for (String name : List.of("frozen.acfl", "reference.acfl")) {
      Path path = getStateDirectory().resolve(name);
      new StoredFile(path).writeContent("unverified", new byte[1]);
      // A directory at the temporary path fails the write.
      Path temporaryPath = Files.createDirectory(path.resolveSibling(name + ".tmp"));
      try (Client client = openClient(NODE_URL)) {
        client.getReference();
        assertFalse(name, Files.exists(path));
        // A restart could not load a deployed model without that file.
        assertEquals(RoundResult.ModelSource.INITIAL, client.runRound(new Bf16Learner()).bestSource());
        Files.delete(temporaryPath);
        client.checkIn(null);
        assertTrue(name, Files.exists(path));
      }
    }
  }

  @Test
  public void upgradedDeviceReadsCachedReferenceOffline() throws IOException {
    runRound(NODE_URL, new Bf16Learner());
    for (String name : List.of("frozen.acfl", "reference.acfl")) {
      var file = new StoredFile(getStateDirectory().resolve(name));
      StoredFile.Content content = file.readContent();
      // The keys of release 0.3.0 have no prefix.
      file.writeContent(
          content.key().replace("verified/", ""), Bytes.openStream(content.body()).readAllBytes());
    }
    requestCount = 0;
    try (Client client = openClient(NODE_URL)) {
      client.getReference();
      assertEquals(0, requestCount);
      client.checkIn(null);
    }
    String key = new StoredFile(getStateDirectory().resolve("frozen.acfl")).readContent().key();
    assertTrue(key, key.startsWith("verified/"));
  }

  @Test
  public void checkInRefusesSignatureOfMislabeledReference() throws IOException {
    runRound(NODE_URL, new Bf16Learner());
    var file = new StoredFile(getStateDirectory().resolve("frozen.acfl"));
    StoredFile.Content content = file.readContent();
    byte[] body = Bytes.openStream(content.body()).readAllBytes();
    body[body.length - 1]++;
    file.writeContent(content.key().replace("verified/", ""), body);
    try (Client client = openClient(NODE_URL)) {
      assertFails(RefusedException.class, Problem.TASK_MISMATCH, () -> client.checkIn(null));
      assertEquals(7, client.getReference().getFrozenTensors().get("vocabulary").getData().get());
      client.checkIn(null);
    }
  }

  @Test
  public void deltaHoldsTrainingAndNoRoundingError() throws IOException {
    float baseVariance = leaveUpdateInOutbox().baseVariance;
    ByteBuffer entry = readStateFile("outbox.acfl").order(ByteOrder.BIG_ENDIAN);
    int bodyOffset = 18 + entry.getChar(12);
    var update = TensorFile.parseBody(Bytes.sliceBuffer(entry, bodyOffset, entry.limit()));
    assertArrayEquals(new float[] {0.5f, 0}, update.decodeFloats("w", 2), 1e-6f);
    assertEquals(0.25f, baseVariance + update.getData(VARIANCE, "F32", 8).getFloat(), 1e-6f);
  }

  @Test
  public void interruptedUpdateIsTheNextRoundsOnlyUpload() throws IOException {
    leaveUpdateInOutbox();
    assertEquals(1, runRound(NODE_URL, new Bf16Learner()).receipt().get().sequence());
    assertEquals(2, runRound(NODE_URL, new Bf16Learner()).receipt().get().sequence());
  }

  @Test
  public void interruptDuringTrainingEndsRound() throws IOException {
    var learner =
        new Bf16Learner() {
          @Override
          public int trainModel(Object clientConfig) {
            assertFalse(Thread.currentThread().isInterrupted());
            Thread.currentThread().interrupt();
            requestCount = 0;
            return super.trainModel(clientConfig);
          }
        };
    learner.target = 0;
    try {
      assertThrows(InterruptedIOException.class, () -> runRound(NODE_URL, learner));
    } finally {
      assertTrue(Thread.interrupted());
    }
    assertEquals(0, requestCount);
    assertEquals(1, runRound(NODE_URL, new Bf16Learner()).receipt().get().sequence());
  }

  @Test
  public void uncheckedIoExceptionOfLearnerPassesUnchanged() throws IOException {
    var failure = new UncheckedIOException(new IOException("the corpus is unreadable"));
    var learner =
        new Bf16Learner() {
          @Override
          public Map<String, float[]> computeGradient() {
            throw failure;
          }
        };
    try (var client = new Client("unreadable-corpus", getStateDirectory(), new Options(NODE_URL))) {
      assertEquals(failure, assertThrows(UncheckedIOException.class, () -> client.runRound(learner)));
    }
  }

  @Test
  public void failureAfterAWithdrawalLoadsTheInitialModel() throws IOException {
    var isWithdrawn = new AtomicBoolean();
    var learner =
        new Bf16Learner() {
          @Override
          public int trainModel(Object clientConfig) {
            // A reply with Acfl-Withdrawn has this effect.
            if (isWithdrawn.get()) {
              new StoredFile(getStateDirectory().resolve("deployed.acfl")).deleteFile();
              throw new IllegalStateException("injected");
            }
            return super.trainModel(clientConfig);
          }
        };
    learner.target = 100;
    try (Client client = openClient(NODE_URL)) {
      client.runRound(learner);
      assertTrue(learner.parameters.get("w")[0] > 1.4f);
      isWithdrawn.set(true);
      assertFails(IllegalStateException.class, "injected", () -> client.runRound(learner));
      assertEquals(INITIAL_VALUE, learner.parameters.get("w")[0], 0.01f);
    }
  }

  @Test
  public void failureAtAnyStepRestoresModel() throws IOException {
    var remainingStepCount = new AtomicInteger();
    Runnable countStep =
        () -> {
          if (remainingStepCount.getAndDecrement() == 0) {
            throw new IllegalStateException("injected");
          }
        };
    var learner =
        new Bf16Learner() {
          @Override
          public void loadParameters(Map<String, float[]> loaded, Map<String, Tensor> frozen) {
            super.loadParameters(loaded, frozen);
            countStep.run();
          }

          @Override
          public int trainModel(Object clientConfig) {
            int exampleCount = super.trainModel(clientConfig);
            countStep.run();
            return exampleCount;
          }
        };
    learner.target = 0;
    Options.TokenSource tokenSource =
        () -> {
          countStep.run();
          return "token";
        };
    Options options = new Options(NODE_URL).setTokenSource(tokenSource);
    for (int index = 0; ; index++) {
      learner.parameters = Map.of("w", new float[] {5, 6}, VARIANCE, new float[] {7, 8});
      learner.frozenTensors = Map.of("vocabulary", createByteTensor(7));
      remainingStepCount.set(index);
      Path directory = getStateDirectory().resolve("step" + index);
      try (var client = new Client("step" + index, directory, options)) {
        client.runRound(learner);
        assertTrue("the round has " + index + " steps", index > 8);
        return;
      } catch (IllegalStateException failure) {
        assertEquals("injected", failure.getMessage());
        assertArrayEquals(new float[] {5, 6}, learner.parameters.get("w"), 0);
        assertArrayEquals(new float[] {7, 8}, learner.parameters.get(VARIANCE), 0);
      }
    }
  }

  private static Tensor createByteTensor(int value) {
    return new Tensor("U8", List.of(1L), ByteBuffer.wrap(new byte[] {(byte) value}));
  }

  /** Rejects another base model if requiredBase is not 0. Every gradient fails. */
  private static class FailingLearner extends Bf16Learner {
    int requiredBase;
    int loadedBase;

    @Override
    public void loadParameters(Map<String, float[]> loaded, Map<String, Tensor> frozen) {
      int base = frozen.get("base").getData().get();
      Arguments.checkArgument(requiredBase == 0 || base == requiredBase, "unsupported base");
      parameters = loaded;
      loadedBase = base;
    }

    @Override
    public Map<String, Tensor> exportFrozenTensors() {
      return loadedBase == 0 ? null : Map.of("base", createByteTensor(loadedBase));
    }

    @Override
    public Map<String, float[]> computeGradient() {
      throw new IllegalStateException("injected");
    }
  }

  /** A cluster limits its number of tasks. */
  @After
  public void deleteNamedTasks() throws IOException {
    for (String name : taskNames) {
      sendOperatorRequest(NODE_URL, "DELETE", "/v1/tasks/" + name, null);
    }
  }

  private void createNamedTask(String name, int size, int base) throws IOException {
    taskNames.add(name);
    var builder = new TensorFileBuilder();
    builder.addF32("w", List.of((long) size), new float[size]);
    builder.addTensor("base", "U8", List.of(1L), new byte[] {(byte) base});
    new Sender(new Options(NODE_URL).setTask(name))
        .sendRequest(
            new Request("PUT", "/v1/task", Map.of(), builder.encodeBody()), Exchange::readBody);
  }

  @Test
  public void failureAfterTaskReplacementRestoresMatchingFrozenTensors() throws IOException {
    record Case(String taskName, int newSize, int requiredBase, int expectedBase) {}
    for (Case test :
        List.of(
            new Case("unchanged-app", 2, 0, 1),
            new Case("new-shape", 3, 0, 2),
            new Case("new-base", 2, 2, 2))) {
      createNamedTask(test.taskName, 2, 1);
      Options options = new Options(NODE_URL).setTask(test.taskName);
      try (var client = new Client("device", getStateDirectory().resolve(test.taskName), options)) {
        client.getReference();
        sendOperatorRequest(NODE_URL, "DELETE", "/v1/tasks/" + test.taskName, null);
        createNamedTask(test.taskName, test.newSize, 2);
        float[] original = Arrays.copyOf(new float[] {5, 6, 7}, test.newSize);
        var learner = new FailingLearner();
        learner.parameters = Map.of("w", original.clone());
        learner.requiredBase = test.requiredBase;
        learner.loadedBase = test.expectedBase;
        for (int round = 0; round < 2; round++) {
          assertFails(IllegalStateException.class, "injected", () -> client.runRound(learner));
          assertArrayEquals(test.taskName, original, learner.parameters.get("w"), 0);
          assertEquals(test.taskName, test.expectedBase, learner.loadedBase);
        }
      }
    }
  }

  @Test
  public void failureInNewClientRestoresFrozenTensorsOfReplacedTask() throws IOException {
    createNamedTask("reopened", 2, 1);
    Options options = new Options(NODE_URL).setTask("reopened");
    var learner = new FailingLearner();
    learner.parameters = Map.of("w", new float[] {5, 6});
    for (int round = 0; round < 3; round++) {
      if (round == 1) {
        sendOperatorRequest(NODE_URL, "DELETE", "/v1/tasks/reopened", null);
        createNamedTask("reopened", 2, 2);
      }
      try (var client = new Client("device", getStateDirectory(), options)) {
        assertFails(IllegalStateException.class, "injected", () -> client.runRound(learner));
      }
    }
    assertEquals(1, learner.loadedBase);
  }

  @Test
  public void failureRestoresFrozenTensorsOfModelLoadedBetweenRounds() throws IOException {
    createNamedTask("reloaded", 2, 1);
    Options options = new Options(NODE_URL).setTask("reloaded");
    var learner = new FailingLearner();
    // These are the parameters of both tasks, so an export does not identify the task.
    learner.parameters = Map.of("w", new float[2]);
    try (var client = new Client("device", getStateDirectory(), options)) {
      assertFails(IllegalStateException.class, "injected", () -> client.runRound(learner));
      Assignment assignment = replaceTaskAndCheckIn(client, "reloaded");
      learner.loadParameters(assignment.copyParameters(), client.getReference().getFrozenTensors());
      assertFails(IllegalStateException.class, "injected", () -> client.runRound(learner));
    }
    assertEquals(2, learner.loadedBase);
  }

  @Test
  public void failureAfterCheckInRestoresFrozenTensorsOfReplacedTask() throws IOException {
    createNamedTask("checked-in", 2, 1);
    Options options = new Options(NODE_URL).setTask("checked-in");
    var learner = new FailingLearner();
    try (var client = new Client("device", getStateDirectory(), options)) {
      learner.loadParameters(
          Map.of("w", new float[] {5, 6}), client.getReference().getFrozenTensors());
      replaceTaskAndCheckIn(client, "checked-in");
      assertFails(IllegalStateException.class, "injected", () -> client.runRound(learner));
    }
    assertEquals(1, learner.loadedBase);
  }

  @Test
  public void failureRestoresFrozenTensorsOfLearnerWithInexactLoad() throws IOException {
    createNamedTask("inexact", 2, 1);
    var learner =
        new FailingLearner() {
          @Override
          public void loadParameters(Map<String, float[]> loaded, Map<String, Tensor> frozen) {
            loaded.get("w")[0] = Math.nextUp(loaded.get("w")[0]);
            super.loadParameters(loaded, frozen);
          }
        };
    runFailingRound("inexact", "state", learner);
    sendOperatorRequest(NODE_URL, "DELETE", "/v1/tasks/inexact", null);
    createNamedTask("inexact", 2, 2);
    for (int round = 0; round < 3; round++) {
      runFailingRound("inexact", "state", learner);
      assertEquals(1, learner.loadedBase);
    }
  }

  @Test
  public void failureInOtherTaskRestoresFrozenTensorsOfLearnerOrDirectory() throws IOException {
    createNamedTask("first", 2, 1);
    createNamedTask("second", 2, 2);
    var learner = new FailingLearner();
    runFailingRound("first", "state", learner);
    runFailingRound("second", "other-state", learner);
    assertEquals(1, learner.loadedBase);
    var newLearner = new FailingLearner();
    newLearner.loadParameters(learner.parameters, learner.exportFrozenTensors());
    runFailingRound("second", "state", newLearner);
    assertEquals(1, newLearner.loadedBase);
  }

  @Test
  public void failureAfterTaskSwitchRestoresFrozenTensorsThatApplicationKept() throws IOException {
    createNamedTask("english", 2, 1);
    createNamedTask("french", 2, 2);
    var learner = new FailingLearner();
    Options options = new Options(NODE_URL).setTask("english");
    try (var client = new Client("device", getStateDirectory().resolve("english"), options)) {
      Map<String, Tensor> frozen = client.getReference().getFrozenTensors();
      runFailingRound("french", "french", learner);
      learner.loadParameters(Map.of("w", new float[] {5, 6}), frozen);
      assertFails(IllegalStateException.class, "injected", () -> client.runRound(learner));
    }
    assertEquals(1, learner.loadedBase);
  }

  @Test(timeout = 60_000)
  public void closedClientRetainsNoFrozenTensors() throws IOException {
    WeakReference<Map<String, Tensor>> frozen = runRoundAndWatchFrozenTensors();
    while (frozen.get() != null) {
      System.gc();
    }
  }

  private WeakReference<Map<String, Tensor>> runRoundAndWatchFrozenTensors() throws IOException {
    var learner = new Bf16Learner();
    runRound(NODE_URL, learner);
    return new WeakReference<>(learner.frozenTensors);
  }

  @Test
  public void failureLoadsDeployedModelIfFrozenTensorsAreNotExported() throws IOException {
    var learner =
        new Bf16Learner() {
          @Override
          public Map<String, Tensor> exportFrozenTensors() {
            return null;
          }
        };
    learner.target = 100;
    runRound(NODE_URL, learner);
    float[] deployed = learner.parameters.get("w").clone();
    learner.parameters = Map.of("w", new float[] {5, 6}, VARIANCE, new float[] {7, 8});
    isOffline = true;
    assertFails(IOException.class, "offline", () -> runRound(NODE_URL, learner));
    assertArrayEquals(deployed, learner.parameters.get("w"), 0);
  }

  @Test
  public void failureRestoresFrozenTensorsFromStorageOfApplication() throws IOException {
    createNamedTask("restarted", 2, 2);
    var learner = new FailingLearner();
    learner.parameters = Map.of("w", new float[] {5, 6});
    learner.loadedBase = 1;
    runFailingRound("restarted", "state", learner);
    assertEquals(1, learner.loadedBase);
  }

  private void runFailingRound(String taskName, String directoryName, Learner learner)
      throws IOException {
    Options options = new Options(NODE_URL).setTask(taskName);
    try (var client = new Client("device", getStateDirectory().resolve(directoryName), options)) {
      assertFails(IllegalStateException.class, "injected", () -> client.runRound(learner));
    }
  }

  private Assignment replaceTaskAndCheckIn(Client client, String name) throws IOException {
    sendOperatorRequest(NODE_URL, "DELETE", "/v1/tasks/" + name, null);
    createNamedTask(name, 2, 2);
    assertFails(RefusedException.class, Problem.TASK_MISMATCH, () -> client.checkIn(null));
    return client.checkIn(null);
  }

  @Test
  public void interruptedTokenSourceEndsModelDownload() throws IOException {
    Options.TokenSource tokenSource =
        () -> {
          // The check-in is request 1, and the download of its model is request 2.
          if (isOffline && ++requestCount == 2) {
            throw new InterruptedIOException("stopped");
          }
          return "token";
        };
    Options options = new Options(NODE_URL).setTokenSource(tokenSource).setUseModelUrls(true);
    try (var client = new Client("device", getStateDirectory(), options)) {
      client.getReference();
      isOffline = true;
      assertFails(InterruptedIOException.class, "stopped", () -> client.checkIn(null));
    }
  }

  @Test
  public void roundLoadsModelWithinOnePercentOfLowestLoss() throws IOException {
    var learner = new Bf16Learner();
    for (double target : new double[] {-100, 100, 2e6}) {
      learner.target = target;
      RoundResult result = runRound(NODE_URL, learner);
      assertEquals(
          Set.of(ModelSource.SERVED, ModelSource.FINE_TUNED, ModelSource.LOCAL),
          result.losses().keySet());
      double lowestLoss = Collections.min(result.losses().values());
      assertTrue(result.reason(), learner.evaluateModel() <= 1.01 * lowestLoss);
    }
  }

  @Test
  public void undefinedInitialLossDoesNotDisableTheDeviceRule() throws IOException {
    var learner = new Bf16Learner();
    learner.target = 100;
    runRound(NODE_URL, learner);
    float deployedValue = learner.parameters.get("w")[0];
    var laterLearner =
        new Bf16Learner() {
          @Override
          public double computeLoss() {
            return parameters.get("w")[0] == deployedValue ? 1 : Double.NaN;
          }
        };
    assertEquals(ModelSource.INCUMBENT, runRound(NODE_URL, laterLearner).bestSource());
  }

  @Test(timeout = 120_000)
  public void roundsTrainFromCandidateAndKeepItFromBeingServed() throws IOException {
    // Training raises w[0], and with it this loss.
    var learner = new Bf16Learner();
    learner.target = 0;
    Map<ModelSource, Double> losses = null;
    do {
      for (int index = 0; index < 8; index++) {
        Path directory = getStateDirectory().resolve("peer" + index);
        try (var client = new Client("peer" + index, directory, new Options(OTHER_URL))) {
          losses = client.runRound(learner).losses();
        }
        assertEquals(1, losses.get(ModelSource.SERVED), 0);
      }
      sendOperatorRequest(OTHER_URL, "POST", "/v1/flush", "{}".getBytes(StandardCharsets.UTF_8));
    } while (losses.get(ModelSource.FINE_TUNED) <= losses.get(ModelSource.LOCAL));
  }

  @Test
  public void deviceWithoutDataGetsModelAndUploadsNothing() throws IOException {
    var learner =
        new Bf16Learner() {
          @Override
          public Map<String, float[]> computeGradient() {
            return Map.of();
          }
        };
    RoundResult result = runRound(NODE_URL, learner);
    assertEquals(Optional.empty(), result.receipt());
    float[] served = result.assignment().copyParameters().get("w");
    assertArrayEquals(served, learner.parameters.get("w"), 0.05f);
  }

  @Test
  public void referenceIsDownloadedAgainOnlyIfCorrupt() throws IOException {
    runRound(NODE_URL, new Bf16Learner());
    for (boolean isCorrupt : new boolean[] {false, true, false}) {
      if (isCorrupt) {
        corruptStateFile("reference.acfl");
      }
      requestCount = 0;
      try (Client client = openClient(NODE_URL)) {
        client.getReference().copyParameters().get("w")[0]++;
        assertEquals(INITIAL_VALUE, client.getReference().copyParameters().get("w")[0], 0);
      }
      assertEquals(isCorrupt, requestCount > 0);
    }
  }

  @Test
  public void roundFollowsNewTaskAndDropsOldUpdate() throws IOException {
    leaveUpdateInOutbox();
    RoundResult result = runRound(OTHER_URL, new Bf16Learner());
    assertEquals(3, result.assignment().copyParameters().get("w").length);
    assertEquals(2, result.receipt().get().sequence());
  }

  @Test
  public void roundGetsCurrentClientConfig() throws IOException {
    runRound(NODE_URL, new Bf16Learner());
    String operation = "{\"type\":\"settings\",\"settings\":{\"client_config\":{\"rate\":0.5}}}";
    sendOperatorRequest(
        NODE_URL, "POST", "/v1/operations", operation.getBytes(StandardCharsets.UTF_8));
    Task task = runRound(NODE_URL, new Bf16Learner()).assignment().getTask();
    assertEquals(Map.of("rate", 0.5), task.clientConfig());
  }

  @Test
  public void invalidUpdateIsNamedAndNotStored() throws IOException {
    try (Client client = openClient(NODE_URL)) {
      Assignment assignment = client.runRound(new Bf16Learner()).assignment();
      Map<String, float[]> start = assignment.copyParameters();
      Map.of(
              "share the array of tensor w", start.get("w"),
              "tensor w has 1 elements, expected 2", new float[1],
              "tensor w contains NaN", new float[] {Float.NaN, 0},
              "tensor w has magnitude", new float[] {0, 1e7f})
          .forEach(
              (expectedText, values) -> {
                var update = new Update(start, Map.of("w", values, VARIANCE, new float[2]), 1);
                assertFails(
                    IllegalArgumentException.class,
                    expectedText,
                    () -> client.uploadUpdate(assignment, update));
              });
      assertFalse(client.hasPendingUpload());
    }
  }

  @Test
  public void stateDirectoryHasOneOwner() throws IOException {
    leaveUpdateInOutbox();
    try (var other = new Client("other", getStateDirectory(), new Options(NODE_URL))) {
      assertFails(IOException.class, "in use", () -> openClient(NODE_URL));
      assertFails(IllegalArgumentException.class, "belongs to client", other::resumeUpload);
    }
  }

  @Test
  public void corruptOutboxIsReportedAndUnwritableCacheIsNot() throws IOException {
    leaveUpdateInOutbox();
    corruptStateFile("outbox.acfl");
    corruptStateFile("model.acfl");
    Files.createDirectory(getStateDirectory().resolve("model.acfl.tmp"));
    try (Client client = openClient(NODE_URL)) {
      assertFails(IOException.class, "outbox.acfl is corrupt", client::resumeUpload);
      assertFalse(client.checkIn(null).copyParameters().isEmpty());
    }
  }
}
