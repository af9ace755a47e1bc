package acfl;

import static org.junit.Assert.assertArrayEquals;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.Test;

/** The test vectors in api/testdata, which every client shares. */
public final class VectorTest {
  private static ByteBuffer readVector(String name) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(Path.of("../../api/testdata", name)));
  }

  private static TensorFile parseVector(String stem) throws IOException {
    return TensorFile.parseBody(readVector(stem + ".safetensors"));
  }

  private final Task task = Task.parseBody(readVector("task.json"));
  private final ByteBuffer referenceBody = readVector("reference-compact.safetensors");
  private final Reference reference = new Reference(task, referenceBody, Map.of(), null);

  public VectorTest() throws IOException {}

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
    byte[] body = CompressedReference.expandBody(task, compressed);
    var expanded = new Reference(task, ByteBuffer.wrap(body), Map.of(), null);
    assertArrayEquals(reference.computeSignature(gradient), expanded.computeSignature(gradient), 0);
    for (TensorSchema schema : task.listTrainableTensors()) {
      assertArrayEquals(reference.decodeValues(schema), expanded.decodeValues(schema), 0);
    }
  }

  @Test
  public void reducedModelsDecodeToInitialModel() throws IOException {
    for (var tolerance : Map.of("f16", 0x1p-11f, "bf16", 0x1p-8f, "i8", 1f / 254).entrySet()) {
      TensorFile model = parseVector("model-" + tolerance.getKey());
      for (TensorSchema schema : task.listTrainableTensors()) {
        float[] expected = reference.decodeValues(schema);
        float magnitude = TensorFileBuilder.findMaxMagnitude(expected, 0, expected.length);
        float[] actual = model.decodeFloats(schema.name(), expected.length);
        assertArrayEquals(expected, actual, tolerance.getValue() * magnitude);
      }
    }
  }

  @Test
  public void frozenTensorsMatchTaskFile() throws IOException {
    var frozen = Reference.parseFrozenTensors(task, readVector("frozen.safetensors"));
    assertEquals(Set.of("mask", "positions", "step_count"), frozen.keySet());
    for (var entry : frozen.entrySet()) {
      Tensor expected = parseVector("task").getTensor(entry.getKey());
      assertEquals(expected.getData(), entry.getValue().getData());
    }
  }

  @Test
  public void packedDifferenceMatchesVector() throws IOException {
    int length = 86 * 96;
    float[] base = PackedDecoder.decodeOffset(parseVector("packed-base"), "w", length, null);
    assertArrayEquals(
        parseVector("packed-offset").decodeFloats("w", length),
        PackedDecoder.decodeOffset(parseVector("packed-difference"), "w", length, base),
        0);
  }

  @Test
  public void everyTruncatedReferenceIsRejected() throws IOException {
    for (int length = 0; length < referenceBody.limit(); length++) {
      ByteBuffer truncated = Bytes.sliceBuffer(referenceBody, 0, length);
      assertThrows(
          InvalidDataException.class, () -> new Reference(task, truncated, Map.of(), null));
    }
  }
}
