package acfl;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A read-only tensor in its wire format. */
public final class Tensor {
  private final String dtype;
  private final List<Long> shape;
  private final ByteBuffer data;

  Tensor(String dtype, List<Long> shape, ByteBuffer data) {
    this.dtype = dtype;
    this.shape = shape;
    this.data = data;
  }

  /**
   * Returns a view of the remaining bytes of data, which are little-endian and in row-major order.
   *
   * @param dtype a safetensors element type, such as "F32" or "I64"
   */
  public static Tensor wrapBytes(String dtype, ByteBuffer data, long... shape) {
    List<Long> dimensions = new ArrayList<>();
    long byteCount = getElementBytes(dtype);
    for (long dimension : shape) {
      dimensions.add(dimension);
      Arguments.checkArgument(dimension >= 0, "shape has the negative dimension %d", dimension);
      byteCount = Math.multiplyExact(byteCount, dimension);
    }
    Arguments.checkArgument(
        data.remaining() == byteCount,
        "data has %d bytes, which is not the size of %s %s", data.remaining(), dtype, dimensions);
    return new Tensor(dtype, Collections.unmodifiableList(dimensions), data.slice());
  }

  /** Returns an "F32" tensor with a copy of values. */
  public static Tensor copyFloats(float[] values, long... shape) {
    ByteBuffer data = Bytes.allocateDirectBuffer(Float.BYTES * values.length);
    data.asFloatBuffer().put(values);
    return wrapBytes("F32", data, shape);
  }

  /** Returns an "I64" tensor with a copy of values. */
  public static Tensor copyLongs(long[] values, long... shape) {
    ByteBuffer data = Bytes.allocateDirectBuffer(Long.BYTES * values.length);
    data.asLongBuffer().put(values);
    return wrapBytes("I64", data, shape);
  }

  /** Maps a safetensors file of less than 2 GiB, which must not change, into memory. */
  public static Map<String, Tensor> mapFile(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      return parseFile(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
    } catch (InvalidDataException error) {
      throw new IOException(path + " is not a safetensors file: " + error.getMessage(), error);
    }
  }

  /** Returns views of the tensors of a safetensors file, such as a mapped asset of the app. */
  public static Map<String, Tensor> parseFile(ByteBuffer content) throws IOException {
    TensorFile file = TensorFile.parseBody(content.slice());
    Map<String, Tensor> tensors = new LinkedHashMap<>();
    for (Object name : file.header().fields().keySet()) {
      if (!name.equals(TensorFile.METADATA_KEY)) {
        tensors.put((String) name, file.getTensor((String) name));
      }
    }
    return tensors;
  }

  /** Returns the safetensors element type, such as "F32". */
  public String getDtype() {
    return dtype;
  }

  /** Returns the dimensions, of which a scalar has none. */
  public List<Long> getShape() {
    return shape;
  }

  /** Returns a new read-only view of the little-endian elements, in row-major order. */
  public ByteBuffer getData() {
    return data.asReadOnlyBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  Tensor copyTensor() {
    ByteBuffer copy = Bytes.allocateDirectBuffer(data.remaining());
    copy.duplicate().put(getData());
    return new Tensor(dtype, shape, copy);
  }

  /** Returns an "F32" copy of any other floating-point tensor, and otherwise this tensor. */
  Tensor convertToF32() {
    if (!dtype.matches("F16|BF16|F64")) {
      return this;
    }
    ByteBuffer source = getData();
    int length = source.remaining() / getElementBytes(dtype);
    ByteBuffer output = Bytes.allocateDirectBuffer(Math.multiplyExact(Float.BYTES, length));
    boolean isF64 = dtype.equals("F64");
    boolean isF16 = dtype.equals("F16");
    for (int index = 0; index < length; index++) {
      output.putFloat(
          Float.BYTES * index,
          isF64 ? (float) source.getDouble() : TensorFile.decodeHalf(source.getShort(), isF16));
    }
    return new Tensor("F32", shape, output);
  }

  private static int getElementBytes(String dtype) {
    return switch (dtype) {
      case "BOOL", "U8", "I8", "F8_E4M3", "F8_E5M2" -> 1;
      case "U16", "I16", "F16", "BF16" -> 2;
      case "U32", "I32", "F32" -> 4;
      case "U64", "I64", "F64" -> 8;
      default -> throw new IllegalArgumentException("dtype " + dtype + " is no safetensors type");
    };
  }
}
