package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// DefaultMaxCandidates is the default of SelectOptions.MaxCandidates.
const DefaultMaxCandidates = 4

// SelectOptions configure SelectModel. BaseURL and StateDirectory are required.
type SelectOptions struct {
	// BaseURL is the URL of the directory that "acfl model publish" writes.
	BaseURL string
	// StateDirectory keeps the selected model. No Client or Cluster may use it.
	StateDirectory string
	// Locale is an optional language tag, such as "de-CH". It selects the candidates.
	Locale string
	// MaxCandidates bounds the groups whose models are downloaded and evaluated. Those of the locale come first.
	MaxCandidates int
	// These are as in Options.
	ExternalTensors map[string]Tensor
	RootCAs         *x509.CertPool
	HTTPClient      *http.Client
}

// Selection is the model that a device without training deploys. The caller owns its Parameters.
type Selection struct {
	*Model
	// Source is SourceServed for a new model, SourceIncumbent or SourceInitial.
	Source ModelSource
	// Group and Version are 0 for the initial model.
	Group, Version uint64
}

// LossFunc returns the mean loss of model on all of the device's data, or NaN if it has none. It must not modify model.
type LossFunc func(model *Model) (float64, error)

// SelectModel returns the best model for the device from a published directory, and stores it. It evaluates the new
// models for options.Locale, and applies the device rule. It needs no token and no cluster, and sends nothing about the
// device. It ignores a manifest that is older than one it has read. After an error, deploy the result of LoadSelectedModel.
func SelectModel(ctx context.Context, options SelectOptions, computeLoss LossFunc) (*Selection, error) {
	if computeLoss == nil || options.MaxCandidates < 0 {
		return nil, errors.New("SelectModel requires computeLoss, and a MaxCandidates that is not negative")
	}
	if options.HTTPClient == nil {
		options.HTTPClient = &http.Client{Transport: NewTransport(options.RootCAs)}
		defer options.HTTPClient.CloseIdleConnections()
	}
	s := &selector{options: options, store: selectionStore{options.StateDirectory}, computeLoss: computeLoss}
	s.host = &staticHost{options.BaseURL, restrictRedirects(*options.HTTPClient)}
	lock, err := s.store.lockDirectory(ctx)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	manifest, err := s.host.downloadManifest(ctx)
	if err != nil {
		return nil, err
	}
	if s.state, err = s.store.loadState(); err != nil {
		return nil, err
	}
	// Sequences order the manifests of one directory, and of its mirrors.
	if manifest.Sequence < s.state.Sequence && (manifest.TaskID == s.state.TaskID || options.BaseURL == s.state.BaseURL) {
		err = s.loadModels(ctx)
		return s.getSelection(), err
	}
	if err := s.adoptManifest(ctx, manifest); err != nil {
		return nil, err
	}
	return s.selectCandidate(ctx, manifest)
}

// LoadSelectedModel returns the last result of SelectModel without a request, or nil if there was none.
// It does not wait for a call of SelectModel.
func LoadSelectedModel(options SelectOptions) (_ *Selection, err error) {
	s := &selector{options: options, store: selectionStore{options.StateDirectory}}
	if s.state, err = s.store.loadState(); err != nil || s.state.TaskID == "" {
		return nil, err
	}
	loaded := s.state
	err = s.loadModels(context.Background())
	// SelectModel may have replaced the state meanwhile, and deleted its files.
	if latest, stateErr := s.store.loadState(); stateErr == nil && !slices.Equal(latest.listFiles(), loaded.listFiles()) {
		return LoadSelectedModel(options)
	}
	return s.getSelection(), err
}

// selector is one call of SelectModel or LoadSelectedModel.
type selector struct {
	options SelectOptions
	store   selectionStore
	// host is nil in LoadSelectedModel.
	host        *staticHost
	computeLoss LossFunc
	state       selectionState
	// incumbent is nil if state.Incumbent is.
	initial, incumbent *Model
}

// getSelection returns nil unless loadModels has succeeded.
func (s *selector) getSelection() *Selection {
	switch {
	case s.initial == nil:
		return nil
	case s.incumbent == nil:
		return &Selection{Model: s.initial, Source: SourceInitial}
	}
	return &Selection{s.incumbent, SourceIncumbent, s.state.Incumbent.ID, s.state.Incumbent.Version}
}

// adoptManifest stores the state before any candidate is downloaded, so that a withdrawal outlasts a failure.
func (s *selector) adoptManifest(ctx context.Context, manifest *api.Manifest) error {
	state, isNew := &s.state, manifest.Sequence != s.state.Sequence || manifest.TaskID != s.state.TaskID
	if state.TaskID != manifest.TaskID {
		state.dropIncumbent()
	} else if incumbent := state.Incumbent; incumbent != nil && api.IsWithdrawn(incumbent.Entry, manifest.Withdrawals) {
		if state.dropIncumbent(); incumbent.Model != state.Initial {
			s.store.deleteFile(incumbent.Model)
		}
	}
	state.BaseURL, state.TaskID, state.Sequence = s.options.BaseURL, manifest.TaskID, manifest.Sequence
	state.Tensors, state.Initial, state.Frozen = manifest.Tensors, manifest.Initial, manifest.Frozen
	if err := s.loadModels(ctx); err != nil || !isNew {
		return err
	}
	return s.store.saveState(s.state)
}

// loadModels sets s.initial and s.incumbent. It drops an incumbent whose file is lost.
func (s *selector) loadModels(ctx context.Context) error {
	frozen, err := s.loadFrozenTensors(ctx)
	if err != nil {
		return err
	}
	if s.state.Incumbent != nil {
		body, err := s.store.readFile(s.state.Incumbent.Model)
		if err == nil {
			s.incumbent, err = s.decodeModel(body, frozen)
		}
		if isLost(err) {
			s.state.dropIncumbent()
		} else if err != nil {
			return err
		}
	}
	body, err := s.loadFile(ctx, s.state.Initial)
	if err == nil {
		s.initial, err = s.decodeModel(body, frozen)
	}
	return err
}

func (s *selector) loadFrozenTensors(ctx context.Context) (map[string]Tensor, error) {
	external, err := selectExternalTensors(s.options.ExternalTensors, s.state.Tensors)
	if err != nil {
		return nil, err
	}
	file := &tensor.File{}
	if s.state.Frozen != nil {
		body, err := s.loadFile(ctx, *s.state.Frozen)
		if err != nil {
			return nil, err
		}
		if file, err = tensor.Parse(body); err != nil {
			return nil, describeInvalidModel(err)
		}
	}
	frozen, err := selectFrozenTensors(file, s.state.Tensors)
	if err != nil {
		return nil, describeInvalidModel(err)
	}
	maps.Copy(frozen, external)
	return frozen, nil
}

// loadFile downloads and stores a file that the store lacks.
func (s *selector) loadFile(ctx context.Context, file api.File) ([]byte, error) {
	body, err := s.store.readFile(file)
	if !isLost(err) || s.host == nil {
		return body, err
	}
	if body, err = s.host.downloadFile(ctx, file); err != nil {
		return nil, err
	}
	return body, s.store.writeFile(file.GetName(), body)
}

func (s *selector) decodeModel(body []byte, frozen map[string]Tensor) (*Model, error) {
	parameters, err := parseParameters(body, s.state.Tensors)
	if err == nil {
		err = requireFiniteParameters(parameters, s.state.Tensors)
	}
	if err != nil {
		return nil, err
	}
	return &Model{Parameters: parameters, Frozen: frozen, Shapes: listShapes(s.state.Tensors)}, nil
}

// listCandidates also returns the next selectionState.Tried. The last candidate is ownGroup, unless it is an earlier one.
func (s *selector) listCandidates(manifest *api.Manifest, ownGroup uint64) (candidates []*api.PublishedGroup, tried []string) {
	ids, maxCount := manifest.ListLocaleGroups(s.options.Locale), cmp.Or(s.options.MaxCandidates, DefaultMaxCandidates)
	ids = slices.Clone(ids[:min(len(ids), maxCount)])
	// Groups of other locales fill the unused slots, since the device's text can be of another language.
	// Each is tried once: its later models would cost downloads, and rarely win.
	otherIDs := slices.DeleteFunc(slices.Clone(manifest.Locales[""]), func(id uint64) bool { return slices.Contains(ids, id) })
	slotCount := maxCount - len(ids)
	for index, id := range otherIDs {
		if key := fmt.Sprint(id); slices.Contains(s.state.Tried, key) {
			tried = append(tried, key)
		} else if index < slotCount {
			ids, tried = append(ids, id), append(tried, key)
		}
	}
	if !slices.Contains(ids, ownGroup) {
		ids = append(ids, ownGroup)
	}
	for _, id := range ids {
		if group := manifest.FindGroup(id); group != nil {
			candidates, tried = append(candidates, group), append(tried, group.Model.SHA256)
		}
	}
	return candidates, tried
}

// offer is a downloaded candidate.
type offer struct {
	group *api.PublishedGroup
	body  []byte
	model *Model
	loss  float64
}

func (s *selector) selectCandidate(ctx context.Context, manifest *api.Manifest) (*Selection, error) {
	// The incumbent's group or its successor. No group has the ID 0.
	var ownGroup uint64
	if incumbent := s.state.Incumbent; incumbent != nil {
		ownGroup = cmp.Or(manifest.Successors[incumbent.ID], incumbent.ID)
	}
	candidates, tried := s.listCandidates(manifest, ownGroup)
	if !slices.ContainsFunc(candidates, s.isUntried) {
		return s.getSelection(), nil
	}
	initialLoss, err := s.evaluateModel(SourceInitial, s.initial)
	if err != nil {
		return nil, err
	}
	incumbentLoss, err := s.evaluateModel(SourceIncumbent, s.incumbent)
	if err != nil {
		return nil, err
	}
	if math.IsInf(min(incumbentLoss, initialLoss), 1) {
		return s.selectWithoutLoss(ctx, manifest, candidates[0])
	}
	best := offer{loss: math.Inf(1)}
	for _, group := range candidates {
		if !s.isUntried(group) || s.isIncumbent(group) {
			continue
		}
		next, err := s.downloadOffer(ctx, group)
		if err == nil {
			next.loss, err = s.evaluateModel(SourceServed, next.model)
		}
		if err != nil {
			return nil, err
		}
		// The rule's tolerance prefers a newer model. It must not move the device to a worse group.
		if next.loss < best.loss && (group.ID == ownGroup || next.loss < incumbentLoss) {
			best = next
		}
	}
	losses := map[api.ModelSource]float64{api.SourceOffer: best.loss, api.SourceIncumbent: incumbentLoss, api.SourceInitial: initialLoss}
	source, excess := api.SelectModel(losses, s.state.Excess)
	if s.state.Excess, s.state.Tried = excess, tried; source == api.SourceOffer {
		return s.deployOffer(best)
	}
	if source == api.SourceInitial {
		s.state.Incumbent, s.incumbent = nil, nil
	}
	if err := s.store.saveState(s.state); err != nil {
		return nil, err
	}
	return s.getSelection(), nil
}

// selectWithoutLoss is the choice of a device on whose data, if it has any, no stored model has a finite loss.
func (s *selector) selectWithoutLoss(ctx context.Context, manifest *api.Manifest, first *api.PublishedGroup) (*Selection, error) {
	if manifest.NeedsLocalStatistics {
		// Only a model that the device has evaluated leaves Tried set.
		return s.deployWithoutOffer(len(s.state.Tried) > 0)
	}
	if key := manifest.FindLocaleKey(s.options.Locale); slices.Contains(manifest.UnpublishedLocales, key) {
		return s.deployWithoutOffer(s.incumbent != nil && slices.Contains(manifest.Locales[key], s.state.Incumbent.ID))
	}
	return s.deployUnchecked(ctx, first)
}

func (s *selector) isUntried(group *api.PublishedGroup) bool {
	return !slices.Contains(s.state.Tried, group.Model.SHA256)
}

func (s *selector) isIncumbent(group *api.PublishedGroup) bool {
	return s.state.Incumbent != nil && s.state.Incumbent.Model == group.Model
}

// evaluateModel returns positive infinity if model is nil, or has no finite loss.
func (s *selector) evaluateModel(source ModelSource, model *Model) (float64, error) {
	if model == nil {
		return math.Inf(1), nil
	}
	loss, err := s.computeLoss(model)
	if err != nil {
		return 0, fmt.Errorf("evaluate the %s model: %w", source, err)
	}
	if convertIfFinite[float64](loss) == nil {
		return math.Inf(1), nil
	}
	return loss, nil
}

func (s *selector) downloadOffer(ctx context.Context, group *api.PublishedGroup) (result offer, err error) {
	result.group = group
	if result.body, err = s.host.downloadFile(ctx, group.Model); err == nil {
		result.model, err = s.decodeModel(result.body, s.initial.Frozen)
	}
	return result, err
}

// deployUnchecked is the choice of a device without data. It compares all candidates once it has data.
func (s *selector) deployUnchecked(ctx context.Context, group *api.PublishedGroup) (*Selection, error) {
	if s.state.Excess, s.state.Tried = 1, nil; s.isIncumbent(group) {
		return s.getSelection(), s.store.saveState(s.state)
	}
	first, err := s.downloadOffer(ctx, group)
	if err != nil {
		return nil, err
	}
	return s.deployOffer(first)
}

// deployWithoutOffer is the choice of a device without data that no candidate suits: the incumbent or the initial model.
func (s *selector) deployWithoutOffer(keepsIncumbent bool) (*Selection, error) {
	if s.state.Incumbent == nil || keepsIncumbent {
		return s.getSelection(), nil
	}
	s.state.dropIncumbent()
	s.incumbent = nil
	return s.getSelection(), s.store.saveState(s.state)
}

func (s *selector) deployOffer(selected offer) (*Selection, error) {
	s.state.Incumbent = selected.group
	if err := s.store.writeFile(selected.group.Model.GetName(), selected.body); err != nil {
		return nil, err
	}
	if err := s.store.saveState(s.state); err != nil {
		return nil, err
	}
	return &Selection{selected.model, SourceServed, selected.group.ID, selected.group.Version}, nil
}
