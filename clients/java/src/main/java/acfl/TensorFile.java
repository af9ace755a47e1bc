package acfl;

import java.nio.ByteBuffer;
import java.util.List;

/** A parsed safetensors body. Its tensors are views of that body. */
record TensorFile(JsonObject header, ByteBuffer data) {
  static final String METADATA_KEY = "__metadata__";
  static final String SCALE_PREFIX = "__scale__.";

  static TensorFile parseBody(ByteBuffer body) throws InvalidDataException {
    long headerEnd = Long.BYTES + Bytes.sliceBuffer(body, 0, Long.BYTES).getLong();
    return new TensorFile(
        Json.parseObject(Bytes.sliceBuffer(body, Long.BYTES, headerEnd)),
        Bytes.sliceBuffer(body, headerEnd, body.limit()));
  }

  /** Returns the empty string if key is absent. */
  String getMetadata(String key) throws InvalidDataException {
    if (!header.hasField(METADATA_KEY) || !header.getObject(METADATA_KEY).hasField(key)) {
      return "";
    }
    return header.getObject(METADATA_KEY).getField(key, String.class);
  }

  Tensor getTensor(String name) throws InvalidDataException {
    JsonObject entry = header.getObject(name);
    List<Long> offsets = entry.getList("data_offsets", Long.class);
    if (offsets.size() != 2) {
      throw new InvalidDataException("tensor %s has data_offsets %s, expected two", name, offsets);
    }
    return new Tensor(
        entry.getField("dtype", String.class),
        entry.getList("shape", Long.class),
        Bytes.sliceBuffer(data, offsets.get(0), offsets.get(1)));
  }

  /** Returns the data of a tensor that must have this dtype and byteCount. */
  ByteBuffer getData(String name, String dtype, long byteCount) throws InvalidDataException {
    Tensor tensor = getTensor(name);
    if (!tensor.getDtype().equals(dtype) || tensor.getData().limit() != byteCount) {
      throw new InvalidDataException(
          "tensor %s has %d bytes of %s, expected %d bytes of %s",
          name, tensor.getData().limit(), tensor.getDtype(), byteCount, dtype);
    }
    return tensor.getData();
  }

  float[] decodeFloats(String name, int length) throws InvalidDataException {
    return getValues(name, length).getFiniteElements(name);
  }

  /** Validates the tensor's layout, but not its elements. */
  Values getValues(String name, int length) throws InvalidDataException {
    String dtype = getTensor(name).getDtype();
    return switch (dtype) {
      case "F32" -> Values.wrapBuffer(getData(name, dtype, 4L * length).asFloatBuffer());
      case "F16", "BF16" -> getHalfValues(getData(name, dtype, 2L * length), dtype.equals("F16"));
      case "I8" -> getI8Values(name, length);
      default ->
          throw new InvalidDataException(
              "tensor %s has dtype %s, expected F32, F16, BF16 or I8", name, dtype);
    };
  }

  private static Values getHalfValues(ByteBuffer elements, boolean isF16) {
    return new Values(
        elements.limit() / Short.BYTES,
        output -> {
          for (int index = 0; index < output.length; index++) {
            output[index] = decodeHalf(elements.getShort(Short.BYTES * index), isF16);
          }
        });
  }

  private Values getI8Values(String name, int length) throws InvalidDataException {
    ByteBuffer elements = getData(name, "I8", length);
    int rowCount = getTensor(SCALE_PREFIX + name).getData().limit() / Float.BYTES;
    if (rowCount == 0 || length % rowCount != 0) {
      throw new InvalidDataException(
          "tensor %s has %d scales for %d elements", name, rowCount, length);
    }
    float[] scales = decodeFloats(SCALE_PREFIX + name, rowCount);
    return new Values(
        length,
        output -> {
          int index = 0;
          for (float scale : scales) {
            for (int end = index + length / rowCount; index < end; index++) {
              output[index] = scale * elements.get(index);
            }
          }
        });
  }

  /** Decodes an F16 or a BF16 value. */
  static float decodeHalf(short bits, boolean isF16) {
    return isF16 ? decodeF16(bits) : Float.intBitsToFloat(bits << 16);
  }

  private static float decodeF16(short bits) {
    int magnitudeBits = (bits & 0x7fff) << 13;
    // The factor corrects the exponent's bias, for subnormal values too.
    float magnitude =
        (bits & 0x7c00) == 0x7c00
            ? Float.intBitsToFloat(magnitudeBits | 0x7f800000)
            : Float.intBitsToFloat(magnitudeBits) * 0x1p112f;
    return bits < 0 ? -magnitude : magnitude;
  }
}
