package task

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// The names that PyTorch, Keras and Flax give to running statistics. They are matched at every start,
// and decide the weights of the sketch, so they must never change.
var (
	meanNamePattern     = regexp.MustCompile(`(^|[./])((running|moving)_mean(:0)?|batch_stats[./](.*[./])?mean)$`)
	varianceNamePattern = regexp.MustCompile(`(^|[./])(running_var|moving_variance(:0)?|batch_stats[./](.*[./])?var)$`)
)

// StatisticRange locates a running statistic in the parameter vector.
type StatisticRange struct {
	Begin, End int
	IsVariance bool
}

// Normalization has the indexes in Task.Statistics of a layer's variance and of its mean, which is -1 if the layer has none.
type Normalization struct{ Mean, Variance int }

// ListNormalizations pairs each variance with the statistic before it: by index if tensors are named so, and otherwise by name.
// A statistic of unknown kind counts as a variance only if it starts at 1. A weight near 0 would make any change look large.
func (t *Task) ListNormalizations() (layers []Normalization) {
	statistics := slices.DeleteFunc(slices.Clone(t.trainable), func(target trainableTensor) bool { return !target.isStatistic })
	for index, variance := range statistics {
		meanIndex := index - 1
		if name := getPrecedingName(variance.name); name != "" {
			meanIndex = slices.IndexFunc(statistics, func(other trainableTensor) bool { return other.name == name })
		}
		if meanIndex >= 0 && (t.Statistics[meanIndex].IsVariance || !slices.Equal(statistics[meanIndex].shape, variance.shape)) {
			meanIndex = -1
		}
		isPossibleVariance := t.findSchema(variance.name).Statistic == api.StatisticUnknown && meanIndex >= 0 &&
			!slices.ContainsFunc(t.InitialParameters[variance.begin:variance.end], func(value float32) bool { return value != 1 })
		if t.Statistics[index].IsVariance || isPossibleVariance {
			layers = append(layers, Normalization{meanIndex, index})
		}
	}
	return layers
}

// findNamedStatistics returns the running statistics that have a conventional name.
func findNamedStatistics(tensors []api.TensorSchema) map[string]api.Statistic {
	found := map[string]api.Statistic{}
	for _, schema := range tensors {
		if meanNamePattern.MatchString(schema.Name) {
			found[schema.Name] = api.StatisticMean
		} else if varianceNamePattern.MatchString(schema.Name) {
			found[schema.Name] = api.StatisticVariance
		}
	}
	return found
}

// possibleStatisticsKey is the metadata key under which ParseNew stores the result of findPossibleStatistics, as a JSON array.
// It is not part of the task's ID, since it does not affect the sketch.
const possibleStatisticsKey = "acfl_possible_statistics"

// getPrecedingName returns the name of the tensor before name, if tensors are named by index as Flower's are, and otherwise "".
func getPrecedingName(name string) string {
	index, err := strconv.Atoi(name)
	if err != nil {
		return ""
	}
	return strconv.Itoa(index - 1)
}

// findPossibleStatistics returns the tensors that are named by index and can be running statistics: each vector that
// is a valid variance, and the equally long one before it.
//
// Shapes and values cannot decide more. A bias and LayerNorm's two vectors equal BatchNorm's statistics and a PReLU slope.
// An optimizer step can make a variance negative, whereas averaging is also correct for a weight, so all of them are averaged.
func findPossibleStatistics(file *tensor.File) []string {
	names := []string{}
	for _, variance := range file.Tensors {
		if mean, found := findPrecedingVector(file, variance); found {
			if values, _ := variance.ConvertToFloats(); len(values) > 0 && slices.Min(values) >= 0 && slices.Max(values) > 0 {
				names = append(names, mean.Name, variance.Name)
			}
		}
	}
	return names
}

// findPrecedingVector returns the tensor before vector, if both are vectors of one length.
func findPrecedingVector(file *tensor.File, vector tensor.Tensor) (tensor.Tensor, bool) {
	preceding, found := file.FindTensor(getPrecedingName(vector.Name))
	return preceding, found && len(vector.Shape) == 1 && slices.Equal(preceding.Shape, vector.Shape)
}

// readPossibleStatistics returns the names that ParseNew stored. A task of 0.2.0 or earlier has no such list, and its
// stored sums cover the two vectors before each I64 scalar, which is the position of PyTorch's num_batches_tracked.
func readPossibleStatistics(file *tensor.File) (names []string, _ error) {
	if text, found := file.Metadata[possibleStatisticsKey]; found {
		if err := json.Unmarshal([]byte(text), &names); err != nil {
			return nil, api.NewProblem(api.CodeInvalidMetadata, "metadata key %q: %.300v", possibleStatisticsKey, err)
		}
		return names, nil
	}
	for _, counter := range file.Tensors {
		variance, _ := file.FindTensor(getPrecedingName(counter.Name))
		if mean, found := findPrecedingVector(file, variance); found && counter.DType == "I64" && len(counter.Shape) == 0 {
			names = append(names, mean.Name, variance.Name)
		}
	}
	return names, nil
}

// ListStatisticOverrides returns the api.TaskOptions.Statistics that gives a new task the declared statistics of tensors.
func ListStatisticOverrides(tensors []api.TensorSchema) map[string]api.Statistic {
	named, overrides := findNamedStatistics(tensors), map[string]api.Statistic{}
	for _, schema := range tensors {
		// Training can give a weight the values of a variance.
		isIndexedVector := getPrecedingName(schema.Name) != "" && len(schema.Shape) == 1
		if schema.Trainable && schema.Statistic != api.StatisticUnknown && (isIndexedVector || schema.Statistic != named[schema.Name]) {
			overrides[schema.Name] = cmp.Or(schema.Statistic, api.StatisticNone)
		}
	}
	return overrides
}

// validateVariances refuses a variance with a negative element, which is a weight that was declared or named as a variance.
func (t *Task) validateVariances() error {
	for _, target := range t.trainable {
		if t.findSchema(target.name).Statistic != api.StatisticVariance {
			continue
		}
		if minimum := slices.Min(t.InitialParameters[target.begin:target.end]); minimum < 0 {
			return api.NewProblem(api.CodeInvalidMetadata, "variance %q has the negative element %v; if it is a weight, give it the statistic %q",
				target.name, minimum, api.StatisticNone)
		}
	}
	return nil
}

// setStatistics marks the running statistics. It follows setID, since tasks that were stored
// before statistics were recognized must keep their ID.
func (t *Task) setStatistics(file *tensor.File, overrides map[string]api.Statistic) error {
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		if !t.isTrainable(name) {
			return api.NewProblem(api.CodeMissingTensor, "statistic %.200q is not a trainable tensor of the model", name)
		}
		if kinds := []api.Statistic{api.StatisticMean, api.StatisticVariance, api.StatisticNone}; !slices.Contains(kinds, overrides[name]) {
			return api.NewProblem(api.CodeInvalidMetadata, "statistic %q has kind %.40q, expected one of %q", name, overrides[name], kinds)
		}
	}
	possibleNames, err := readPossibleStatistics(file)
	if err != nil {
		return err
	}
	named := findNamedStatistics(t.Tensors)
	for index := range t.trainable {
		target := &t.trainable[index]
		kind := cmp.Or(overrides[target.name], named[target.name])
		if kind == "" && slices.Contains(possibleNames, target.name) {
			kind = api.StatisticUnknown
		}
		if kind == "" || kind == api.StatisticNone {
			continue
		}
		t.findSchema(target.name).Statistic, target.isStatistic = kind, true
		t.Statistics = append(t.Statistics, StatisticRange{target.begin, target.end, kind == api.StatisticVariance})
		// Training gives a statistic no gradient, but a tensor of unknown kind can be a weight.
		if kind != api.StatisticUnknown {
			clear(t.signatureScales[target.begin:target.end])
		}
	}
	return nil
}
