import acfl.GraphRunner;
import acfl.Tensor;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Runs ONNX Runtime in the "python" on PATH, which needs the packages onnxruntime and safetensors.
 * An app uses the runtime's Java binding instead, as docs/phones.md shows.
 */
final class SubprocessRunner implements GraphRunner, Closeable {
  // A message is its length and its content: "G" and a graph, or "R" and a safetensors file of inputs.
  // The reply to the latter is a safetensors file of outputs.
  private static final String PROGRAM =
      """
      import sys, onnxruntime, safetensors.numpy
      options = onnxruntime.SessionOptions()
      options.intra_op_num_threads = 1
      while length := int.from_bytes(sys.stdin.buffer.read(4), "big"):
          kind, content = sys.stdin.buffer.read(1), sys.stdin.buffer.read(length - 1)
          if kind == b"G":
              session = onnxruntime.InferenceSession(content, options)
              continue
          names = [output.name for output in session.get_outputs()]
          reply = safetensors.numpy.save(dict(zip(names, session.run(names, safetensors.numpy.load(content)))))
          sys.stdout.buffer.write(len(reply).to_bytes(4, "big") + reply)
          sys.stdout.buffer.flush()
      """;

  private final Process process =
      new ProcessBuilder("python", "-c", PROGRAM).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  private final DataOutputStream requests = new DataOutputStream(process.getOutputStream());
  private final DataInputStream replies = new DataInputStream(process.getInputStream());

  SubprocessRunner() throws IOException {}

  void loadGraph(byte[] graph) throws IOException {
    sendMessage('G', graph);
  }

  @Override
  public Map<String, Tensor> runGraph(Map<String, Tensor> inputs) {
    try {
      sendMessage('R', encodeTensors(inputs));
      return Tensor.parseFile(ByteBuffer.wrap(replies.readNBytes(replies.readInt())));
    } catch (IOException error) {
      throw new UncheckedIOException("the process of ONNX Runtime has ended", error);
    }
  }

  @Override
  public void close() throws IOException {
    requests.close();
  }

  private void sendMessage(char kind, byte[] content) throws IOException {
    requests.writeInt(1 + content.length);
    requests.writeByte(kind);
    requests.write(content);
    requests.flush();
  }

  private static byte[] encodeTensors(Map<String, Tensor> tensors) {
    var entries = new StringJoiner(",", "{", "}");
    int offset = 0;
    for (Map.Entry<String, Tensor> entry : tensors.entrySet()) {
      Tensor tensor = entry.getValue();
      int end = offset + tensor.getData().remaining();
      entries.add(
          "\"%s\":{\"dtype\":\"%s\",\"shape\":%s,\"data_offsets\":[%s,%s]}"
              .formatted(entry.getKey(), tensor.getDtype(), tensor.getShape(), offset, end));
      offset = end;
    }
    byte[] header = entries.toString().getBytes(StandardCharsets.UTF_8);
    ByteBuffer file = ByteBuffer.allocate(Long.BYTES + header.length + offset).order(ByteOrder.LITTLE_ENDIAN);
    file.putLong(header.length).put(header);
    tensors.values().forEach(tensor -> file.put(tensor.getData()));
    return file.array();
  }
}
