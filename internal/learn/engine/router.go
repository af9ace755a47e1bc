package engine

import (
	"context"
	"math"

	"github.com/acfl/acfl/internal/learn/check"
)

// Router selects the model that a check-in returns. It is immutable.
type Router struct {
	state   *State
	traffic check.Traffic
	models  []*routedModel
	// servedModels has the elements of models that live groups serve.
	servedModels map[uint64]*routedModel
}

// routedModel is a served or a retained model, with the centroid for which it passed.
type routedModel struct {
	// group has served the model, and holder stores it. They differ for a retained model.
	group, holder                   uint64
	vector                          Vector
	centroid                        []float32
	squaredNorm, threshold, support float64
	isTrailing                      bool
}

// NewRouter reads the centroids of the served and the retained models.
func (s *State) NewRouter(ctx context.Context) (*Router, error) {
	router, reader := &Router{state: s, traffic: s.measureTraffic(), servedModels: map[uint64]*routedModel{}}, &vectorReader{ctx: ctx}
	for _, seed := range s.Pool.ListGroups() {
		group := s.Groups[seed.ID]
		if centroid := reader.readVector(group.Vectors[servedCentroid]); centroid != nil {
			model := &routedModel{
				group: seed.ID, holder: seed.ID, vector: group.Vectors[ServedModel], centroid: centroid, squaredNorm: group.Check.SquaredCentroidNorm,
				threshold: group.Check.ComputeThreshold(), support: seed.GetState().Support, isTrailing: group.Check.IsTrailing(),
			}
			router.models, router.servedModels[seed.ID] = append(router.models, model), model
		}
		for _, retained := range group.Check.RetainedModels {
			modelName, centroidName := formatRetainedNames(retained.Group)
			router.models = append(router.models, &routedModel{
				group: retained.Group, holder: seed.ID, vector: group.Vectors[modelName], centroid: reader.readVector(group.Vectors[centroidName]),
				squaredNorm: retained.SquaredCentroidNorm, support: retained.Support,
			})
		}
	}
	return router, reader.err
}

// Deployment is the model that a check-in returns to a client of Group.
type Deployment struct {
	Group uint64
	// Base describes that model. Its Group is 0 for the initial model, and is not live for a retained one.
	Base   Base
	route  check.Route
	models [check.SourceCount]Vector
}

// GetModel returns the model to deploy.
func (d Deployment) GetModel() Vector { return d.models[d.route.Deployed] }

// SelectModel returns the deployment of a client of the live group id. signature is nil if the client sent none.
func (r *Router) SelectModel(id uint64, signature []float32) Deployment {
	group, own := r.state.Groups[id], r.servedModels[id]
	deployment := Deployment{Group: id, Base: r.state.GetBase(id)}
	deployment.models[check.OwnSource], deployment.models[check.InitialSource] = group.Vectors[ServedModel], r.state.InitialModel
	if signature == nil || own == nil && (group.ReleasedVersion > 0 || !r.state.isChecked(group)) {
		return deployment
	}
	route, isCovered, ownScore := &deployment.route, false, math.Inf(-1)
	if own != nil {
		similarity := measureSimilarity(signature, own.centroid, own.squaredNorm)
		isCovered, ownScore = similarity >= own.threshold, own.computeScore(similarity)
		route.Similarity, route.NeedsInitialLoss = float32(similarity), !isCovered || similarity < check.TypicalSimilarity
	}
	substitute, score := r.findSubstitute(id, signature, ownScore)
	if substitute != nil {
		route.Substitute, deployment.models[check.SubstituteSource] = substitute.group, substitute.vector
	}
	switch {
	case substitute != nil && (!isCovered || ownScore < 0 ||
		group.Check.PrefersSubstitute(substitute.group, substitute.holder == id || own.isTrailing && substitute.support > own.support && 2*score > ownScore)):
		route.Deployed, deployment.Base = check.SubstituteSource, Base{Group: substitute.group, Version: r.state.Version}
	case !isCovered && own != nil:
		route.Deployed, deployment.Base = check.InitialSource, Base{Version: r.state.Version}
	}
	return deployment
}

// computeScore returns how much nearer a signature of that similarity is to the centroid than to the origin, in squared distance.
func (m *routedModel) computeScore(similarity float64) float64 {
	return (2*similarity - 1) * m.squaredNorm
}

// findSubstitute returns the nearest model that covers signature, apart from the served model of group id, and its score. A trailing model ranks last.
func (r *Router) findSubstitute(id uint64, signature []float32, ownScore float64) (best *routedModel, bestScore float64) {
	for _, model := range r.models {
		if model.group == id || r.state.Groups[id].Check.Paused && !r.state.Groups[model.holder].Check.Paused {
			continue
		}
		similarity := measureSimilarity(signature, model.centroid, model.squaredNorm)
		if similarity < max(model.threshold, check.DefaultThreshold) || model.group != model.holder && model.computeScore(similarity) < ownScore {
			continue
		}
		if score := model.computeScore(similarity); best == nil || best.isTrailing && !model.isTrailing || best.isTrailing == model.isTrailing && score > bestScore {
			best, bestScore = model, score
		}
	}
	return best, bestScore
}
