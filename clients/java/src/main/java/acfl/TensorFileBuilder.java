package acfl;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Encodes a safetensors body. All values must be finite. */
final class TensorFileBuilder {
  static final String SIGNATURE_TENSOR = "__signature__";

  private static final int MAX_I8 = 127;
  // Keeps the reciprocal of a scale finite.
  private static final float MIN_I8_SCALE = 1e-30f;
  // A shorter row does not repay the four bytes of its own scale.
  private static final int MIN_SCALED_ROW_LENGTH = 16;
  // This share of normal variates rounds to zero when rounding adds 3% to their variance.
  private static final double MAX_ZEROED_SHARE = 0.25;

  private final StringJoiner entries = new StringJoiner(",");
  private final StringJoiner metadata = new StringJoiner(",");
  private final List<byte[]> data = new ArrayList<>();
  private int dataLength;

  static List<Long> createVectorShape(long length) {
    return Collections.singletonList(length);
  }

  static float findMaxMagnitude(float[] values, int begin, int end) {
    // The bits of magnitudes have their order, with NaN last, and compare faster.
    int maxBits = 0;
    for (int index = begin; index < end; index++) {
      maxBits = Math.max(maxBits, Float.floatToRawIntBits(values[index]) & Integer.MAX_VALUE);
    }
    return Float.intBitsToFloat(maxBits);
  }

  void addMetadata(String key, String value) {
    metadata.add(Json.quoteString(key) + ":" + Json.quoteString(value));
  }

  void addTensor(String name, String dtype, List<Long> shape, byte[] bytes) {
    declareTensor(name, dtype, shape, dataLength, dataLength + bytes.length);
    data.add(bytes);
    dataLength += bytes.length;
  }

  /** Adds only the header's entry of a tensor. */
  void declareTensor(String name, String dtype, List<Long> shape, long begin, long end) {
    entries.add(
        String.format(
            Locale.ROOT,
            "%s:{\"dtype\":\"%s\",\"shape\":%s,\"data_offsets\":[%d,%d]}",
            Json.quoteString(name), dtype, shape, begin, end));
  }

  void addF32(String name, List<Long> shape, float[] values) {
    ByteBuffer elements = Bytes.allocateBuffer(Float.BYTES * values.length);
    elements.asFloatBuffer().put(values);
    addTensor(name, "F32", shape, elements.array());
  }

  void addI8(String name, List<Long> shape, float[] values) {
    boolean hasRows = shape.size() > 1 && values.length >= MIN_SCALED_ROW_LENGTH * shape.get(0);
    float[] scales = new float[hasRows ? shape.get(0).intValue() : 1];
    int rowLength = values.length / scales.length;
    byte[] elements = new byte[values.length];
    for (int row = 0; row < scales.length; row++) {
      int begin = row * rowLength;
      scales[row] = computeI8Scale(values, begin, begin + rowLength);
      for (int index = begin; index < begin + rowLength; index++) {
        elements[index] = (byte) Math.rint(values[index] / scales[row]);
      }
    }
    addF32(TensorFile.SCALE_PREFIX + name, createVectorShape(scales.length), scales);
    addTensor(name, "I8", shape, elements);
  }

  /** Adds signature as I8, unless encoding is F32 or a few outliers would set the scale. */
  void addSignature(float[] signature, Encoding encoding) {
    float halfScale = computeI8Scale(signature, 0, signature.length) / 2;
    int nonzeroCount = 0;
    int zeroedCount = 0;
    for (float value : signature) {
      if (value != 0) {
        nonzeroCount++;
        zeroedCount += Math.abs(value) <= halfScale ? 1 : 0;
      }
    }
    if (encoding == Encoding.F32 || zeroedCount > MAX_ZEROED_SHARE * nonzeroCount) {
      addF32(SIGNATURE_TENSOR, createVectorShape(signature.length), signature);
    } else {
      addI8(SIGNATURE_TENSOR, createVectorShape(signature.length), signature);
    }
  }

  byte[] encodeBody() {
    String fields = entries.length() == 0 ? "" : "," + entries;
    byte[] header =
        ("{\"" + TensorFile.METADATA_KEY + "\":{" + metadata + "}" + fields + "}")
            .getBytes(StandardCharsets.UTF_8);
    ByteBuffer body = Bytes.allocateBuffer(Long.BYTES + header.length + dataLength);
    body.putLong(header.length).put(header);
    data.forEach(body::put);
    return body.array();
  }

  private static float computeI8Scale(float[] values, int begin, int end) {
    return Math.max(findMaxMagnitude(values, begin, end) / MAX_I8, MIN_I8_SCALE);
  }
}
