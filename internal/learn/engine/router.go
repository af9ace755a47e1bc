package engine

import (
	"context"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// Similarities are noisy if the squared norm of a centroid is below maxNoisyNormShare of its clients' squared distance from it.
	maxNoisyNormShare = 0.03
	// trailingScoreShare multiplies the score of a trailing model.
	trailingScoreShare = 0.25
	// A substitute is the default from defaultScoreMultiple times the score of the group's own model.
	// Below that, the boundaries between the groups are more precise than the distances.
	defaultScoreMultiple = 2
	// A centroid near the origin wins the atypical clients of every community. So for a group's clients, a model with
	// distantNormMultiple times its squared norm covers down to its measured threshold, though not below minSubstituteThreshold.
	distantNormMultiple, minSubstituteThreshold = 4, 0.3
)

// Router selects the model that a check-in returns. It is immutable.
//
// The competition assigns every client to some group, and changes its choice whenever a centroid moves. A trial is evidence only
// for clients like its voters. So the group decides where an update goes, while the model to deploy is the first of these:
//
//  1. The group's served model, if it covers the client, and the reports do not prefer the substitute.
//  2. The substitute, which is the nearest other model that covers the client, unless the reports reject it. A folded group's model still counts.
//  3. The initial model.
//
// A model that was released without a check has no coverage, and all clients of its group get it.
type Router struct {
	state   *State
	traffic check.Traffic
	models  []*routedModel
	// servedModels has the elements of models that live groups serve.
	servedModels map[uint64]*routedModel
	// isPinValid has the result of State.isPinValid for the pins of all groups.
	isPinValid map[*check.Pin]bool
	// centroids has a row for each of models. It excludes most of them as substitutes at a quarter of the cost of their scores.
	centroids *tensor.QuantizedMatrix
}

// routedModel is a served or a retained model.
type routedModel struct {
	coverage
	// group released the model, and holder stores it. They differ for a retained model.
	group, holder                   uint64
	vector                          Vector
	squaredNorm, threshold, support float64
	isTrailing                      bool
}

// NewRouter reads the coverage of the served and the retained models.
func (s *State) NewRouter(ctx context.Context) (*Router, error) {
	router := &Router{state: s, traffic: s.measureTraffic(), servedModels: map[uint64]*routedModel{}, isPinValid: map[*check.Pin]bool{}}
	reader := &vectorReader{ctx: ctx}
	for _, seed := range s.Pool.ListGroups() {
		group := s.Groups[seed.ID]
		for _, pin := range group.Check.Pins {
			router.isPinValid[pin] = s.isPinValid(seed.ID, pin)
		}
		if values := reader.readVector(group.Vectors[servedCoverage]); values != nil {
			isNoisy := group.Check.SquaredCentroidNorm < maxNoisyNormShare*seed.GetState().SquaredRadius.GetValue()
			model := &routedModel{
				coverage: values, group: seed.ID, holder: seed.ID, vector: group.Vectors[ServedModel], squaredNorm: group.Check.SquaredCentroidNorm,
				threshold: group.Check.ComputeThreshold(isNoisy), support: seed.GetState().Support, isTrailing: group.Check.Trailing,
			}
			router.models, router.servedModels[seed.ID] = append(router.models, model), model
		}
		for _, retained := range group.Check.RetainedModels {
			modelName, coverageName := formatRetainedNames(retained.Group)
			router.models = append(router.models, &routedModel{
				coverage: reader.readVector(group.Vectors[coverageName]), group: retained.Group, holder: seed.ID, vector: group.Vectors[modelName],
				squaredNorm: retained.SquaredCentroidNorm, threshold: check.DefaultThreshold, support: retained.Support,
			})
		}
	}
	if reader.err != nil {
		return nil, reader.err
	}
	centroids := make([][]float32, len(router.models))
	for index, model := range router.models {
		centroids[index] = model.getCentroid()
	}
	router.centroids = tensor.NewQuantizedMatrix(centroids)
	return router, nil
}

// Deployment is the model that a check-in returns to a client of Group.
type Deployment struct {
	Group uint64
	// Base describes that model. Its Group is 0 for the initial model, and is not live for a retained one.
	Base Base
	// PinnedVersion is a version at which Base.Group served the model, if it has since released another, and otherwise 0.
	PinnedVersion uint64
	route         check.Route
	models        [check.SourceCount]Vector
}

// GetModel returns the model to deploy.
func (d Deployment) GetModel() Vector { return d.models[d.route.Deployed] }

// SelectModel returns the deployment of a client of the live group id. signature is nil if the client sent none.
func (r *Router) SelectModel(id uint64, signature []float32) Deployment {
	group, own := r.state.Groups[id], r.servedModels[id]
	deployment := Deployment{Group: id, Base: r.state.GetBase(id)}
	deployment.models[check.OwnSource], deployment.models[check.InitialSource] = group.Vectors[ServedModel], r.state.InitialModel
	if signature == nil || own == nil && group.ReleasedVersion > 0 {
		return deployment
	}
	// ownScore stays 0 for a client that the group's model does not cover.
	route, ownScore := &deployment.route, 0.0
	if own != nil {
		similarity := own.measureSimilarity(signature)
		route.Similarity, ownScore = float32(similarity), own.computeScore(signature, check.DefaultThreshold)
		if seed := r.state.Pool.GetSeed(id); !seed.GetState().Composite {
			route.IsForeign = 2*tensor.Dot(signature, seed.GetCentroid()) < tensor.Dot(seed.GetCentroid(), seed.GetCentroid())-float32(seed.GetState().CentroidNoise)
		}
		switch {
		case similarity < own.threshold:
			route.Position, route.Deployed, ownScore = check.Uncovered, check.InitialSource, 0
		case ownScore <= 0:
			route.Position = check.Remote
		case similarity < check.TypicalSimilarity:
			route.Position = check.Atypical
		}
	}
	if substitute, score := r.findSubstitute(id, signature, ownScore); substitute != nil {
		route.Substitute, deployment.models[check.SubstituteSource] = substitute.group, substitute.vector
		isDefault := own == nil || route.Position == check.Uncovered || substitute.isDefaultOver(own, score, ownScore)
		if group.Check.PrefersSubstitute(*route, isDefault, len(r.state.Pool.GetSeed(id).GetState().Aggregator.RecentUpdates)) {
			route.Deployed = check.SubstituteSource
		}
	}
	switch route.Deployed {
	case check.SubstituteSource:
		// The update can still be assigned to the substitute's group, whose running statistics count only deltas from its candidate.
		source := r.state.Groups[route.Substitute]
		deployment.Base = Base{Group: route.Substitute, Version: r.state.Version, Mass: substituteMass, IsLagging: source != nil && source.Check.Lag != nil}
		if pin := group.Check.FindPin(route.Substitute); r.isPinValid[pin] && !route.IsForeign {
			r.applyPin(group, pin, &deployment)
		}
	case check.InitialSource:
		deployment.Base = Base{Version: r.state.Version, Mass: initialModelMass}
	}
	return deployment
}

// applyPin replaces the deployed substitute with the version that the group's clients have accepted.
func (r *Router) applyPin(group *Group, pin *check.Pin, deployment *Deployment) {
	// The model that a folded group has left can be a release that was never accepted.
	if r.state.Groups[pin.Group] != nil && !r.state.hasReleasedSince(pin.Group, pin.Version) {
		return
	}
	pinnedName, pendingName := formatPinNames(pin.Group)
	deployment.PinnedVersion, deployment.models[check.SubstituteSource] = pin.Version, group.Vectors[pinnedName]
	deployment.Base.IsLagging = true
	if pin.PendingVersion != 0 {
		deployment.route.Deployed = check.PinnedSource
		deployment.models[check.PinnedSource], deployment.models[check.SubstituteSource] = group.Vectors[pinnedName], group.Vectors[pendingName]
	}
}

// computeScore is positive if the projection of signature on the centroid exceeds threshold. At check.DefaultThreshold,
// it is how much nearer signature is to the centroid than to the origin, in squared distance.
func (m *routedModel) computeScore(signature []float32, threshold float64) float64 {
	score := 2 * (float64(tensor.Dot(signature, m.getCentroid())) - threshold*m.squaredNorm)
	if m.isTrailing {
		score *= trailingScoreShare
	}
	return score
}

// isDefaultOver reports whether the substitute m replaces own, which also covers the client, until reports favor own.
func (m *routedModel) isDefaultOver(own *routedModel, score, ownScore float64) bool {
	isFarNearer := score > defaultScoreMultiple*ownScore && m.squaredNorm > own.squaredNorm
	return m.holder == own.group || isFarNearer || score > ownScore && own.isTrailing && (m.group != m.holder || m.support > own.support)
}

// findSubstitute returns the covering model with the highest positive score, apart from the served model of group id.
// A retained model must also exceed ownScore, so that the clients of its successor do not judge it.
func (r *Router) findSubstitute(id uint64, signature []float32, ownScore float64) (best *routedModel, bestScore float64) {
	if len(r.models) == 0 {
		return nil, 0
	}
	own := r.servedModels[id]
	productBounds := r.centroids.AppendUpperBounds(nil, signature)
	for index, model := range r.models {
		if model.group == id {
			continue
		}
		threshold := check.DefaultThreshold
		if own != nil && !model.isTrailing && model.squaredNorm > distantNormMultiple*own.squaredNorm {
			threshold = min(max(model.threshold, minSubstituteThreshold), threshold)
		}
		if productBounds[index] <= threshold*model.squaredNorm {
			continue
		}
		score := model.computeScore(signature, threshold)
		if score > bestScore && (model.group == model.holder || score > ownScore) && model.measureSimilarity(signature) >= max(model.threshold, threshold) {
			best, bestScore = model, score
		}
	}
	return best, bestScore
}
