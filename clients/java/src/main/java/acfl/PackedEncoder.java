package acfl;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Rounds deltas at random to packed tensors whose expectation equals them.
 *
 * <p>A block's priority is its importance times a gain that all blocks share. A priority below 1 is
 * the probability that the block is sent, and a higher one selects its number of levels. The gain
 * is the least that keeps the added variance within MAX_NOISE_SHARE. The constants are those of
 * internal/learn/tensor/stochastic.go.
 */
final class PackedEncoder {
  // Excludes biases and normalization vectors, which are sensitive and small.
  static final int MIN_TENSOR_LENGTH = 8192;

  private static final int MIN_BLOCK_LENGTH = 32;
  private static final int DEFAULT_BLOCK_LENGTH = 128;
  private static final int MAX_BLOCK_LENGTH = 1024;
  private static final double MAX_NOISE_SHARE = 0.15;
  private static final double MIN_MAGNITUDE = 1e-18;
  private static final int MAX_GAIN_EXPONENT = 64;
  private static final int GAIN_SEARCH_STEP_COUNT = 13;
  // Exceeds the magnitude of every integer.
  private static final int SHIFT = 128;
  private static final Packing[] PACKINGS = Packing.values();
  // The priority up to which each of PACKINGS is used.
  private static final double[] MAX_PRIORITIES = {1.3, 2.6, 15, Double.POSITIVE_INFINITY};

  private final Map<String, List<Block>> blocksByName = new LinkedHashMap<>();

  /** writeTensors overwrites delta. */
  void addDelta(TensorSchema schema, float[] delta) {
    int blockLength = Packing.divideRoundingUp(delta.length, selectBlockCount(schema));
    List<Block> blocks = new ArrayList<>();
    for (int begin = 0; begin < delta.length; begin += blockLength) {
      blocks.add(new Block(delta, begin, Math.min(begin + blockLength, delta.length)));
    }
    blocksByName.put(schema.name(), blocks);
  }

  void writeTensors(TensorFileBuilder builder, Random random) {
    double gain = findGain();
    for (var entry : blocksByName.entrySet()) {
      for (Block block : entry.getValue()) {
        if (random.nextDouble() < gain * block.importance) {
          block.roundValues(gain, random);
        }
      }
      writeTensor(builder, entry.getKey(), entry.getValue());
    }
  }

  /** A block is a row if possible, since the rows of an embedding differ widely in magnitude. */
  private static int selectBlockCount(TensorSchema schema) {
    int length = schema.countElements();
    int rowCount = schema.shape().size() > 1 ? schema.shape().get(0).intValue() : 1;
    int rowLength = length / rowCount;
    return rowLength > MAX_BLOCK_LENGTH
        ? Packing.divideRoundingUp(length, DEFAULT_BLOCK_LENGTH)
        : Packing.divideRoundingUp(rowCount, Packing.divideRoundingUp(MIN_BLOCK_LENGTH, rowLength));
  }

  private double findGain() {
    double low = -MAX_GAIN_EXPONENT;
    double high = MAX_GAIN_EXPONENT;
    for (int step = 0; step < GAIN_SEARCH_STEP_COUNT; step++) {
      double middle = (low + high) / 2;
      double gain = Math.pow(2, middle);
      double excess = 0;
      for (List<Block> blocks : blocksByName.values()) {
        for (Block block : blocks) {
          excess += block.estimateVariance(gain) - MAX_NOISE_SHARE * block.sumOfSquares;
        }
      }
      if (excess > 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return Math.pow(2, high);
  }

  private static void writeTensor(TensorFileBuilder builder, String name, List<Block> blocks) {
    byte[] limits = new byte[blocks.size()];
    ByteBuffer scales = Bytes.allocateBuffer(Short.BYTES * blocks.size());
    int byteCount = 0;
    for (int index = 0; index < limits.length; index++) {
      Block block = blocks.get(index);
      if (block.packing != null) {
        limits[index] = (byte) block.packing.limit;
        byteCount += block.packing.countBytes(block.length);
      }
    }
    ByteBuffer data = Bytes.allocateBuffer(byteCount);
    for (Packing packing : PACKINGS) {
      for (Block block : blocks) {
        if (block.packing == packing) {
          scales.putShort((short) (Float.floatToIntBits(block.scale) >> 16));
          packing.encodeIntegers(block.values, block.begin, block.begin + block.length, data);
        }
      }
    }
    addBytes(builder, Packing.LIMITS_PREFIX + name, limits);
    addBytes(builder, Packing.DATA_PREFIX + name, data.array());
    builder.addTensor(
        TensorFile.SCALE_PREFIX + name,
        "BF16",
        TensorFileBuilder.createVectorShape(scales.position() / Short.BYTES),
        Arrays.copyOf(scales.array(), scales.position()));
  }

  private static void addBytes(TensorFileBuilder builder, String name, byte[] bytes) {
    builder.addTensor(name, "U8", TensorFileBuilder.createVectorShape(bytes.length), bytes);
  }

  private static int selectLimit(double priority) {
    int index = 0;
    while (priority > MAX_PRIORITIES[index]) {
      index++;
    }
    return PACKINGS[index].limit;
  }

  /** The values from begin to end. Until roundValues is called, it encodes as zeros. */
  private static final class Block {
    private final float[] values;
    private final int begin;
    private final int length;
    private final double maxMagnitude;
    private final double importance;
    private final double sumOfSquares;

    // Null while every integer is zero.
    private Packing packing;
    private float scale;

    Block(float[] values, int begin, int end) {
      this.values = values;
      this.begin = begin;
      length = end - begin;
      maxMagnitude = TensorFileBuilder.findMaxMagnitude(values, begin, end);
      double squares = 0;
      for (int index = begin; index < end; index++) {
        squares += (double) values[index] * values[index];
      }
      // An adaptive optimizer magnifies small blocks, so their errors get a higher weight.
      double weight = maxMagnitude < MIN_MAGNITUDE ? 0 : 1 / Math.sqrt(Math.sqrt(squares / length));
      importance = maxMagnitude * Math.sqrt(weight);
      sumOfSquares = weight * squares;
    }

    double estimateVariance(double gain) {
      double priority = gain * importance;
      double ternaryVariance = length * importance * importance / 6;
      if (priority > 0 && priority < 1) {
        return (sumOfSquares + ternaryVariance) / priority - sumOfSquares;
      }
      int limit = selectLimit(priority);
      return ternaryVariance / (limit * limit);
    }

    /** Replaces the values by their integers. */
    void roundValues(double gain, Random random) {
      double priority = gain * importance;
      double probability = Math.min(priority, 1);
      float minScale = (float) (maxMagnitude / (selectLimit(priority) * probability));
      // The next higher BF16 value keeps every integer within the limit.
      scale = Float.intBitsToFloat((Float.floatToIntBits(minScale) + 0x1000f) & ~0xffff);
      double factor = 1 / (scale * probability);
      int maxInteger = 0;
      for (int index = begin; index < begin + length; index++) {
        // The sum is positive, so the cast rounds down.
        double shifted = values[index] * factor + (SHIFT + 0.5) + random.nextInt() * 0x1p-32;
        int integer = (int) shifted - SHIFT;
        values[index] = integer;
        maxInteger = Math.max(maxInteger, Math.abs(integer));
      }
      for (int index = PACKINGS.length - 1; index >= 0 && maxInteger > 0; index--) {
        packing = maxInteger <= PACKINGS[index].limit ? PACKINGS[index] : packing;
      }
    }
  }
}
