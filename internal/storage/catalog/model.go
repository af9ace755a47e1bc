package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/storage/blob"
)

const (
	// maxDifferenceShare is the largest size of a difference, relative to its base, at which it is served.
	// About 4 in 10 check-ins also have to update their base, so a larger one would cost more than the whole model.
	maxDifferenceShare = 0.6
	// minBaseBitsPerParameter excludes a base that is almost the reference, before a difference from it is encoded.
	minBaseBitsPerParameter = 0.25
)

// GetServedModel returns the trainable tensors that clients of group, a group of state, receive.
func (s *Store) GetServedModel(ctx context.Context, state *State, group *ledgerpb.Seed, encoding api.Encoding) (model api.Model, err error) {
	served := newModelSource(state, blobVector{store: s, digest: group.ServedModel}, encoding)
	if encoding == api.EncodingPacked {
		model, err = s.getDifferenceFromCheckpoint(ctx, state, group, served)
	}
	if err == nil && model.Body == nil {
		model, err = s.getWholeModel(ctx, state, served)
	}
	model.Group, model.Version = group.Id, state.GetVersion()
	return model, err
}

// getDifferenceFromCheckpoint returns served relative to the group's latest hourly checkpoint, or the zero Model if
// that would save too little. A client was last here hundreds of releases ago, so a difference from its own model
// would take an encoding for each request. All clients share this one, and replace their base at most once an hour.
func (s *Store) getDifferenceFromCheckpoint(ctx context.Context, state *State, group *ledgerpb.Seed, served modelSource) (api.Model, error) {
	for _, checkpoint := range slices.Backward(group.Checkpoints) {
		if checkpoint.Merged != nil {
			continue
		}
		base := newModelSource(state, blobVector{store: s, digest: checkpoint.ServedModel, originalDigest: checkpoint.OriginalModel}, api.EncodingPacked)
		baseBody, err := s.getBaseBody(ctx, state, base)
		if err != nil || 8*float64(len(baseBody)) < minBaseBitsPerParameter*float64(state.Task.ParameterCount) {
			return api.Model{}, err
		}
		s.bodies.bases.Add(bodyKey{name: base.name}, baseBody)
		model, err := s.bodies.getModel(ctx, bodyKey{served.name, base.name}, func(ctx context.Context) ([]byte, error) {
			return s.encodeModel(ctx, state, served, base.name, baseBody)
		})
		if err != nil || float64(len(model.Body)) > maxDifferenceShare*float64(len(baseBody)) {
			return api.Model{}, err
		}
		return model, nil
	}
	return api.Model{}, nil
}

// GetNamedModel returns the body of an immutable model URL. If this node cannot provide the difference from
// baseName, the result has only the Location of the whole model.
func (s *Store) GetNamedModel(ctx context.Context, state *State, name, baseName string) (api.Model, error) {
	key, whole := bodyKey{name, baseName}, bodyKey{name: name}
	source, base := findReleasedModel(state, name), findReleasedModel(state, baseName)
	// An expired model is cached only if a client requested it, so serving it would reveal that client's group.
	isWithheld := state.Privacy != nil && (source.vector == nil || baseName != "" && base.vector == nil)
	if model, isCached := s.bodies.findModel(key); isCached && !isWithheld {
		return model, nil
	}
	if baseName == "" {
		if source.vector == nil {
			return api.Model{}, api.NewProblem(api.CodeModelNotFound, "model %.100q is not a recent release", name)
		}
		return s.getWholeModel(ctx, state, source)
	}
	if source.encoding != api.EncodingPacked || isWithheld {
		return api.Model{Location: whole.formatLocation()}, nil
	}
	model, err := s.bodies.getModel(ctx, key, func(ctx context.Context) ([]byte, error) {
		baseBody, err := s.getBaseBody(ctx, state, base)
		if baseBody == nil || !s.bodies.admitDifference(state.Task.ParameterCount) {
			return nil, err
		}
		return s.encodeModel(ctx, state, source, baseName, baseBody)
	})
	if err == nil && model.Body == nil {
		model = api.Model{Location: whole.formatLocation()}
	}
	return model, err
}

// GetWorkingModel returns the trainable tensors of group that hold every applied update. They have no URL.
func (s *Store) GetWorkingModel(ctx context.Context, state *State, group *ledgerpb.Seed) (api.Model, error) {
	parameters, err := state.Groups[group.Id].ReadWorkingModel(ctx)
	if err != nil {
		return api.Model{}, err
	}
	body, err := state.Task.EncodeModel(parameters, api.EncodingF32)
	digest := blob.ComputeDigest(body)
	working := newModelSource(state, blobVector{digest: digest[:]}, api.EncodingF32)
	return api.Model{Group: group.Id, Version: state.GetVersion(), ETag: bodyKey{name: working.name}.formatETag(), Body: body}, err
}

// GetCandidateModel returns the trainable tensors of the model that the optimizer of group steps.
func (s *Store) GetCandidateModel(ctx context.Context, state *State, group *ledgerpb.Seed) (api.Model, error) {
	model, err := s.getWholeModel(ctx, state, newModelSource(state, state.Groups[group.Id].Vectors[engine.CandidateModel], api.EncodingF32))
	model.Group, model.Version = group.Id, state.GetVersion()
	return model, err
}

// modelSource is a stored model in one encoding.
type modelSource struct {
	name     string
	vector   engine.Vector
	encoding api.Encoding
}

var packedNameSuffix = fmt.Sprint("-", api.EncodingPacked, task.PackedModelVersion)

// newModelSource puts the task in the name, since the digest covers neither the reference nor the shapes.
func newModelSource(state *State, vector engine.Vector, encoding api.Encoding) modelSource {
	suffix := "-" + string(encoding)
	if encoding == api.EncodingPacked {
		suffix = packedNameSuffix
	}
	return modelSource{formatNameStem(state.View, vector) + suffix, vector, encoding}
}

// FormatModelName returns the name under which GetNamedModel finds a model of an engine.Assignment.
func (s *State) FormatModelName(model engine.Vector, encoding api.Encoding) string {
	return newModelSource(s, model, encoding).name
}

// formatNameStem returns the part of a model's name that all its encodings share.
func formatNameStem(view *ledger.View, vector engine.Vector) string {
	return fmt.Sprintf("%.16s-%.16x", view.Control.Task.Id, identifyVector(vector))
}

// identifyVector returns a digest that determines, within the task, the values of a downloadable model.
func identifyVector(vector engine.Vector) []byte {
	var digest blob.Digest
	switch vector := vector.(type) {
	case engine.Values: // Only the initial model of a decoded state has no blob.
	case engine.Point:
		digest = blob.ComputeDigest(fmt.Appendf(nil, "point %x %x %g", identifyVector(vector.From), identifyVector(vector.To), vector.Fraction))
	default:
		return vector.(blobVector).getIdentity()
	}
	return digest[:]
}

func getNameStem(name string) string { return name[:max(0, strings.LastIndexByte(name, '-'))] }

// findReleasedModel returns a source with only the name, unless a check-in of one of the last versions could name the model, or it is a checkpoint.
func findReleasedModel(state *State, name string) modelSource {
	if released, found := state.releasedModels[getNameStem(name)]; found {
		for _, encoding := range api.ListEncodings() {
			if source := newModelSource(state, released.vector, encoding); source.name == name {
				return source
			}
		}
	}
	return modelSource{name: name}
}

// releasedModel is a model that clients may read.
type releasedModel struct {
	vector engine.Vector
	// lastVersion is the last catalog that refers to the model. isCurrent is set if a check-in can name it now.
	lastVersion uint64
	isCurrent   bool
}

// listReleasedModels returns the released models whose blobs are retained, by the stem of their names. previous may be nil.
func listReleasedModels(state, previous *State) map[string]releasedModel {
	models, version := map[string]releasedModel{}, state.GetVersion()
	if previous != nil {
		for stem, model := range previous.releasedModels {
			if version-model.lastVersion < retainedVersionCount {
				models[stem] = releasedModel{model.vector, model.lastVersion, false}
			}
		}
	}
	for _, group := range state.Groups {
		for _, checkpoint := range group.Checkpoints {
			models[formatNameStem(state.View, checkpoint.ServedModel)] = releasedModel{checkpoint.ServedModel, version, false}
		}
	}
	for _, vector := range state.ListDownloadableModels() {
		models[formatNameStem(state.View, vector)] = releasedModel{vector, version, true}
	}
	return models
}

func (s *Store) getWholeModel(ctx context.Context, state *State, source modelSource) (api.Model, error) {
	return s.bodies.getModel(ctx, bodyKey{name: source.name}, func(ctx context.Context) ([]byte, error) {
		return s.encodeModel(ctx, state, source, "", nil)
	})
}

// getBaseBody returns the whole packed body of base, or nil if this node neither has it nor can encode it.
func (s *Store) getBaseBody(ctx context.Context, state *State, base modelSource) ([]byte, error) {
	if body, isCached := s.bodies.bases.Get(bodyKey{name: base.name}); isCached || base.encoding != api.EncodingPacked {
		return body, nil
	}
	model, err := s.getWholeModel(ctx, state, base)
	return model.Body, err
}

func (s *Store) encodeModel(ctx context.Context, state *State, source modelSource, baseName string, baseBody []byte) ([]byte, error) {
	parameters, err := source.vector.ReadValues(ctx)
	if err != nil {
		return nil, err
	}
	if source.encoding == api.EncodingPacked {
		return state.Task.EncodePackedModel(parameters, baseName, baseBody)
	}
	return state.Task.EncodeModel(parameters, source.encoding)
}
