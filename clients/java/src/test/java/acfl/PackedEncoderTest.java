package acfl;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.Test;

public final class PackedEncoderTest {
  private static final int SAMPLE_COUNT = 200;
  // The mean size of the tensor data that the Go client's encoder writes for the deltas below.
  private static final Map<List<Long>, Integer> BYTE_COUNT_BY_SHAPE =
      Map.of(
          List.of(200L, 96L), 3376,
          List.of(9001L), 1832,
          List.of(3001L, 7L), 4380,
          List.of(5L, 2001L), 1987);

  /** Without bias, the squared error of a mean of N samples is 1/N of one sample's. */
  @Test
  public void roundingIsUnbiasedAndCompact() throws IOException {
    for (List<Long> shape : BYTE_COUNT_BY_SHAPE.keySet()) {
      var random = new Random(1);
      var schema = new TensorSchema("w", shape, true, false, List.of());
      float[] delta = new float[schema.countElements()];
      for (int index = 500; index < delta.length; index++) {
        delta[index] = (float) Math.sin(index * index) / (index - 400);
      }
      double[] errorSums = new double[delta.length];
      double squaredError = 0;
      double squaredDelta = 0;
      double byteCount = 0;
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        var encoder = new PackedEncoder();
        var builder = new TensorFileBuilder();
        encoder.addDelta(schema, delta.clone());
        encoder.writeTensors(builder, random);
        TensorFile file = TensorFile.parseBody(ByteBuffer.wrap(builder.encodeBody()));
        byteCount += file.data().limit();
        float[] decoded = PackedDecoder.getOffset(file, "w", delta.length, null).copyElements();
        for (int index = 0; index < delta.length; index++) {
          double error = decoded[index] - delta[index];
          errorSums[index] += error;
          squaredError += error * error;
          squaredDelta += delta[index] * delta[index];
        }
      }
      assertEquals(1, byteCount / SAMPLE_COUNT / BYTE_COUNT_BY_SHAPE.get(shape), 0.02);
      assertTrue(shape + ": " + squaredError / squaredDelta, squaredError < 0.15 * squaredDelta);
      assertEquals(1, Arrays.stream(errorSums).map(sum -> sum * sum).sum() / squaredError, 0.25);
    }
  }
}
