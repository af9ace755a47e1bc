package acfl;

import java.lang.ref.SoftReference;
import java.nio.FloatBuffer;
import java.util.function.Consumer;

/** The immutable elements of one tensor, which need the heap only while a caller holds a copy. */
final class Values {
  private final int length;
  // Fills an array of zeros with the elements.
  private final Consumer<float[]> decoder;
  // The elements, or null if they must be decoded.
  private final FloatBuffer stored;
  // A round reads the served model up to nine times, and decodes it once if the heap has room.
  private volatile SoftReference<float[]> decoded = new SoftReference<>(null);

  Values(int length, Consumer<float[]> decoder) {
    this(length, decoder, null);
  }

  private Values(int length, Consumer<float[]> decoder, FloatBuffer stored) {
    this.length = length;
    this.decoder = decoder;
    this.stored = stored;
  }

  static Values wrapBuffer(FloatBuffer stored) {
    return new Values(stored.remaining(), output -> stored.duplicate().get(output), stored);
  }

  int getLength() {
    return length;
  }

  boolean isStored() {
    return stored != null;
  }

  /** Writes the elements to an array of zeros. */
  void fillArray(float[] output) {
    float[] elements = decoded.get();
    if (elements == null) {
      decoder.accept(output);
    } else {
      System.arraycopy(elements, 0, output, 0, length);
    }
  }

  float[] copyElements() {
    float[] elements = new float[length];
    fillArray(elements);
    return elements;
  }

  /** The result must not be modified. */
  FloatBuffer viewElements() {
    if (stored != null) {
      return stored.duplicate();
    }
    float[] elements = decoded.get();
    if (elements == null) {
      elements = copyElements();
      decoded = new SoftReference<>(elements);
    }
    return FloatBuffer.wrap(elements);
  }

  /** Returns the elementwise sum. */
  Values addValues(Values addend) {
    return new Values(
        length,
        output -> {
          decoder.accept(output);
          FloatBuffer source = addend.viewElements();
          float[] chunk = new float[Math.min(Bytes.CHUNK_LENGTH, length)];
          for (int begin = 0; begin < length; begin += chunk.length) {
            int count = Math.min(chunk.length, length - begin);
            source.get(chunk, 0, count);
            for (int index = 0; index < count; index++) {
              output[begin + index] += chunk[index];
            }
          }
        });
  }

  /** Returns the elements, which must not be modified, and throws if one is not finite. */
  float[] getFiniteElements(String name) throws InvalidDataException {
    float[] elements = stored == null ? viewElements().array() : copyElements();
    if (!Float.isFinite(TensorFileBuilder.findMaxMagnitude(elements, 0, length))) {
      throw new InvalidDataException("tensor %s has a value that is not finite", name);
    }
    return elements;
  }
}
