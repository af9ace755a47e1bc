package acfl;

import java.util.Map;

/** Runs the ONNX graph of {@link Client#getGraph} in any runtime. */
public interface GraphRunner {
  /**
   * Feeds all inputs, and returns all outputs by name. The inputs are valid only during the call.
   * The outputs need to stay valid only until the next call.
   */
  Map<String, Tensor> runGraph(Map<String, Tensor> inputs);
}
