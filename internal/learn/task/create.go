package task

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// minRoundedParameterCount is the size from which a new task's signature scales are rounded. It saves about 1 MB there.
const minRoundedParameterCount = 500_000

// ParseNew builds a task from the body of PUT /v1/task. It also returns the definition to store,
// from which Parse builds the same task.
func ParseNew(body []byte) (_ *Task, definition []byte, _ error) {
	file, err := parseFile(body, MaxTaskBytes)
	if err != nil {
		return nil, nil, err
	}
	var sharedNames []string
	if text, found := file.Metadata[api.MetadataSharedStatistics]; found {
		if err := json.Unmarshal([]byte(text), &sharedNames); err != nil {
			return nil, nil, api.NewProblem(api.CodeInvalidMetadata, "metadata key %q: %.300v", api.MetadataSharedStatistics, err)
		}
	}
	created, definition, err := parseWithTiedWeights(body)
	if err != nil || len(sharedNames) == 0 || created.Privacy != nil {
		return created, definition, err
	}
	// Statistics that cannot be averaged, such as a variance above MaxStatisticValue, stay frozen.
	if shared, sharedDefinition, err := parseWithTiedWeights(unfreezeTensors(file, sharedNames)); err == nil {
		shared.earlierIDs = slices.Concat(shared.earlierIDs, created.earlierIDs, []string{created.ID})
		return shared, sharedDefinition, nil
	}
	return created, definition, nil
}

// unfreezeTensors encodes file, whose options are valid, without names in the option Frozen.
func unfreezeTensors(file *tensor.File, names []string) []byte {
	options, _ := parseOptions(file.Metadata[api.MetadataTaskOptions])
	options.Frozen = slices.DeleteFunc(options.Frozen, func(name string) bool { return slices.Contains(names, name) })
	encoded, _ := json.Marshal(options)
	return EncodeWithOptions(file, encoded)
}

// parseWithTiedWeights is ParseNew without api.MetadataSharedStatistics.
func parseWithTiedWeights(body []byte) (_ *Task, definition []byte, _ error) {
	file, err := parseFile(body, MaxTaskBytes)
	if err != nil {
		return nil, nil, err
	}
	candidates := findTiedWeights(file)
	aliases := maps.Clone(candidates)
	// A tensor that is named by its index belongs to a list, so an entry such as "version": "1" is no other name for it.
	maps.DeleteFunc(aliases, func(alias, target string) bool { return isIndex(target) && !isIndex(alias) })
	created, definition, err := parseWithAliases(body, aliases)
	if err == nil && len(aliases) < len(candidates) {
		if earlier, _, err := parseWithAliases(body, candidates); err == nil {
			created.earlierIDs = slices.Concat(created.earlierIDs, earlier.earlierIDs, []string{earlier.ID})
		}
	}
	return created, definition, err
}

func isIndex(name string) bool { return strings.Trim(name, "0123456789") == "" }

// parseWithAliases is ParseNew with the aliases to add to those of the options.
func parseWithAliases(body []byte, aliases map[string]string) (_ *Task, definition []byte, _ error) {
	file, err := parseFile(body, MaxTaskBytes)
	if err != nil {
		return nil, nil, err
	}
	options, err := parseOptions(file.Metadata[api.MetadataTaskOptions])
	if err != nil {
		return nil, nil, err
	}
	if err := ValidateClientConfig(options.ClientConfig, nil); err != nil {
		return nil, nil, api.NewProblem(api.CodeInvalidMetadata, "%v", err)
	}
	for _, source := range file.Tensors {
		if source.DType == "C64" && !slices.Contains(options.Frozen, source.Name) {
			return nil, nil, api.NewProblem(api.CodeUnsupportedDType, "tensor %.200q is complex; freeze it, or train its two real parts", source.Name)
		}
	}
	addedMetadata := map[string]string{}
	// The encoding of parsed options and of strings cannot fail.
	if len(aliases) > 0 {
		aliases = maps.Clone(aliases)
		maps.Copy(aliases, options.Aliases)
		options.Aliases = aliases
		encoded, _ := json.Marshal(options)
		addedMetadata[api.MetadataTaskOptions] = string(encoded)
	}
	if slices.ContainsFunc(file.Tensors, func(t tensor.Tensor) bool { return getPrecedingName(t.Name) != "" }) {
		encoded, _ := json.Marshal(findPossibleStatistics(file))
		addedMetadata[possibleStatisticsKey] = string(encoded)
	}
	if len(addedMetadata) > 0 {
		body = encodeWithMetadata(file, addedMetadata)
	}
	created, err := Parse(body)
	if err != nil {
		return nil, nil, err
	}
	if err := created.validateGraph(); err != nil {
		return nil, nil, err
	}
	if created.ParameterCount >= minRoundedParameterCount && roundSignatureScales(file) {
		unroundedID := created.ID
		body = encodeWithMetadata(file, addedMetadata)
		if created, err = Parse(body); err != nil {
			return nil, nil, err
		}
		created.earlierIDs = []string{unroundedID}
	}
	return created, body, created.validateVariances()
}

// roundSignatureScales replaces the validated signature scales of file by BF16 tensors, and reports whether it has any.
// They are estimates from a sample, whose low digits would be up to a third of the compressed reference.
func roundSignatureScales(file *tensor.File) (hasScales bool) {
	for index, source := range file.Tensors {
		if strings.HasPrefix(source.Name, api.SignatureScalePrefix) {
			var builder tensor.Builder
			values, _ := source.ConvertToFloats()
			builder.AddFloats(source.Name, source.Shape, values, tensor.BF16)
			// The parts are the header and the one tensor.
			file.Tensors[index].DType, file.Tensors[index].Data, hasScales = tensor.BF16, builder.EncodeParts()[1], true
		}
	}
	return hasScales
}

// MatchesID reports whether the body that ParseNew made t from also defines the stored task id.
// Releases up to 0.2.0 did not round its scales, and 0.3.0 took more of its metadata for aliases and kept shared statistics frozen.
func (t *Task) MatchesID(id string) bool { return id == t.ID || slices.Contains(t.earlierIDs, id) }

// findTiedWeights returns the aliases that safetensors.torch.save_model records: it stores one name of a shared
// tensor, and maps each other name to that one in the metadata.
func findTiedWeights(file *tensor.File) map[string]string {
	options, _ := parseOptions(file.Metadata[api.MetadataTaskOptions]) // parseWithAliases reports the error.
	hasTensor := func(name string) bool {
		_, isStored := file.FindTensor(name)
		_, isExternal := options.External[name]
		return isStored || isExternal
	}
	aliases := map[string]string{}
	for key, value := range file.Metadata {
		if hasTensor(value) && !hasTensor(key) {
			aliases[key] = value
		}
	}
	return aliases
}

// EncodeWithOptions returns file with the JSON api.TaskOptions in options. It keeps the other metadata.
func EncodeWithOptions(file *tensor.File, options []byte) []byte {
	return encodeWithMetadata(file, map[string]string{api.MetadataTaskOptions: string(options)})
}

func encodeWithMetadata(file *tensor.File, addedMetadata map[string]string) []byte {
	builder := tensor.Builder{Metadata: map[string]string{}}
	maps.Copy(builder.Metadata, file.Metadata)
	maps.Copy(builder.Metadata, addedMetadata)
	for _, t := range file.Tensors {
		builder.AddTensor(t)
	}
	return builder.Encode()
}
