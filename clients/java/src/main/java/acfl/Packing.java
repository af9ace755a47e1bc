package acfl;

import java.nio.ByteBuffer;

/**
 * The layout of one block of a packed tensor: each byte holds digitCount integers from -limit to
 * limit, as digits in base 2 * limit + 1, the first as the least significant. A tensor's scales and
 * bytes are ordered by packing, and then by block index.
 */
enum Packing {
  BASE_3(1, 5),
  BASE_5(2, 3),
  BASE_15(7, 2),
  BASE_255(127, 1);

  static final String DATA_PREFIX = "__packed__.";
  static final String LIMITS_PREFIX = "__limits__.";

  final int limit;
  private final int digitCount;
  private final int radix;
  // The digitCount integers of each value of a byte.
  private final float[] integersByByte;

  Packing(int limit, int digitCount) {
    this.limit = limit;
    this.digitCount = digitCount;
    radix = 2 * limit + 1;
    integersByByte = new float[256 * digitCount];
    for (int encoded = 0, index = 0; encoded < 256; encoded++) {
      for (int digits = encoded; index < (encoded + 1) * digitCount; digits /= radix) {
        integersByByte[index++] = digits % radix - limit;
      }
    }
  }

  static Packing selectPacking(String tensorName, int limit) throws InvalidDataException {
    for (Packing packing : values()) {
      if (packing.limit == limit) {
        return packing;
      }
    }
    throw new InvalidDataException(
        "tensor %s has a limit other than 0, 1, 2, 7 and 127", tensorName);
  }

  static int divideRoundingUp(int dividend, int divisor) {
    return (dividend + divisor - 1) / divisor;
  }

  int countBytes(int valueCount) {
    return divideRoundingUp(valueCount, digitCount);
  }

  /** Writes the integers from begin to end as one block. */
  void encodeIntegers(float[] integers, int begin, int end, ByteBuffer output) {
    for (; begin < end; begin += digitCount) {
      int encoded = 0;
      for (int index = Math.min(begin + digitCount, end) - 1; index >= begin; index--) {
        encoded = radix * encoded + (int) integers[index] + limit;
      }
      output.put((byte) encoded);
    }
  }

  /** Reads one block from data, and adds scale times its integers to sums[begin:end]. */
  void addBlock(ByteBuffer data, float scale, float[] sums, int begin, int end) {
    for (int index = begin; index < end; ) {
      int digitIndex = (data.get() & 0xff) * digitCount;
      for (int byteEnd = Math.min(index + digitCount, end); index < byteEnd; index++) {
        sums[index] += scale * integersByByte[digitIndex++];
      }
    }
  }
}
