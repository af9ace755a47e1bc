package acfl;

import acfl.RoundResult.ModelSource;
import java.util.List;
import java.util.Map;

/**
 * A model of a published directory. The receiver owns parameters.
 *
 * @param source SERVED for a new download, INCUMBENT or INITIAL
 * @param group 0 for the initial model
 */
public record PublishedModel(
    Map<String, float[]> parameters,
    Map<String, Tensor> frozen,
    List<TensorSchema> tensors,
    ModelSource source,
    long group) {}
