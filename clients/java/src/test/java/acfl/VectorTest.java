package acfl;

import static org.junit.Assert.assertArrayEquals;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import acfl.RoundResult.ModelSource;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;

/** The test vectors in api/testdata, which every client shares. */
public final class VectorTest {
  private static ByteBuffer readVector(String name) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(Path.of("../../api/testdata", name)));
  }

  private static TensorFile parseVector(String stem) throws IOException {
    return TensorFile.parseBody(readVector(stem + ".safetensors"));
  }

  @Rule public final TemporaryFolder temporaryDirectory = new TemporaryFolder();

  private final Task task = Task.parseBody(readVector("task.json"));
  private final ByteBuffer referenceBody = readVector("reference-compact.safetensors");
  private final Reference reference = new Reference(task, referenceBody, Map.of());

  public VectorTest() throws IOException {}

  private static List<JsonObject> readCases(String name) throws IOException {
    String text = "{\"cases\":" + StandardCharsets.UTF_8.decode(readVector(name)) + "}";
    List<JsonObject> cases = new ArrayList<>();
    for (Object value :
        Json.parseObject(StandardCharsets.UTF_8.encode(text)).getList("cases", Object.class)) {
      cases.add(JsonObject.wrapValue(value));
    }
    return cases;
  }

  private static ModelSource parseSource(String name) {
    return switch (name) {
      case "offer" -> ModelSource.SERVED;
      case "personal" -> ModelSource.FINE_TUNED;
      default -> ModelSource.valueOf(name.toUpperCase(Locale.ROOT));
    };
  }

  @Test
  public void deviceRuleMatchesVectors() throws IOException {
    for (JsonObject vector : readCases("device-rule.json")) {
      Map<ModelSource, Double> losses = new HashMap<>();
      for (var loss : vector.getObject("losses").fields().entrySet()) {
        losses.put(parseSource((String) loss.getKey()), Double.valueOf((String) loss.getValue()));
      }
      var actual =
          DeviceRule.selectModel(losses, vector.getField("excess", Number.class).doubleValue());
      String name = vector.getField("name", String.class);
      assertEquals(name, parseSource(vector.getField("source", String.class)), actual.source());
      assertEquals(
          name, vector.getField("next_excess", Number.class).doubleValue(), actual.excess(), 1e-12);
    }
  }

  @Test
  public void proxySelectionMatchesVectors() throws IOException {
    for (JsonObject vector : readCases("proxy.json")) {
      Map<String, String> environment = new HashMap<>();
      for (var variable : vector.getObject("environment").fields().entrySet()) {
        environment.put((String) variable.getKey(), (String) variable.getValue());
      }
      URI url = URI.create(vector.getField("url", String.class));
      String actual =
          new ProxyVariables(environment).selectProxy(url).address() instanceof InetSocketAddress to
              ? "http://" + to.getHostString() + ":" + to.getPort()
              : "";
      assertEquals(
          vector.getField("name", String.class), vector.getField("proxy", String.class), actual);
    }
  }

  @Test
  public void signatureMatchesVector() throws IOException {
    Map<String, float[]> gradient = new HashMap<>();
    for (TensorSchema schema : task.listTrainableTensors()) {
      String name = schema.name();
      gradient.put(name, parseVector("gradient").decodeFloats(name, schema.countElements()));
    }
    float[] expected = parseVector("signature").decodeFloats("__signature__", task.signatureSize());
    assertArrayEquals(expected, reference.computeSignature(gradient), 1e-5f);
    ByteBuffer compressed = readVector("reference-compressed.safetensors");
    Reference expanded;
    try (var writer = new StoredFile.Writer(temporaryDirectory.newFile().toPath(), "")) {
      CompressedReference.expandBody(task, compressed, writer);
      expanded = new Reference(task, writer.mapBody(), Map.of());
    }
    assertArrayEquals(reference.computeSignature(gradient), expanded.computeSignature(gradient), 0);
    assertTrue(reference.model.hasEqualValues(expanded.model));
  }

  @Test
  public void reducedModelsDecodeToInitialModel() throws IOException {
    for (var tolerance : Map.of("f16", 0x1p-11f, "bf16", 0x1p-8f, "i8", 1f / 254).entrySet()) {
      TensorFile model = parseVector("model-" + tolerance.getKey());
      for (TensorSchema schema : task.listTrainableTensors()) {
        float[] expected = reference.copyParameters().get(schema.name());
        float magnitude = TensorFileBuilder.findMaxMagnitude(expected, 0, expected.length);
        float[] actual = model.decodeFloats(schema.name(), expected.length);
        assertArrayEquals(expected, actual, tolerance.getValue() * magnitude);
      }
    }
  }

  @Test
  public void frozenTensorsMatchTaskFile() throws IOException {
    var frozen = new FrozenTensors(Map.of()).collectTensors(task, readVector("frozen.safetensors"));
    assertEquals(Set.of("mask", "positions", "step_count"), frozen.keySet());
    for (var entry : frozen.entrySet()) {
      Tensor expected = parseVector("task").getTensor(entry.getKey());
      assertEquals(expected.getData(), entry.getValue().getData());
    }
  }

  @Test
  public void packedDifferenceMatchesVector() throws IOException {
    int length = 86 * 96;
    Values base = PackedDecoder.getOffset(parseVector("packed-base"), "w", length, null);
    assertArrayEquals(
        parseVector("packed-offset").decodeFloats("w", length),
        PackedDecoder.getOffset(parseVector("packed-difference"), "w", length, base).copyElements(),
        0);
  }

  @Test
  public void everyTruncatedReferenceIsRejected() throws IOException {
    for (int length = 0; length < referenceBody.limit(); length++) {
      ByteBuffer truncated = Bytes.sliceBuffer(referenceBody, 0, length);
      assertThrows(
          InvalidDataException.class, () -> new Reference(task, truncated, Map.of()));
    }
  }
}
