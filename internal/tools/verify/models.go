package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
)

// markRiseTolerance is above the rounding error of a merge.
const markRiseTolerance = 1.001

var modelResources = map[ModelKind]string{
	ModelServed: "model", ModelExact: "model", ModelCandidate: "candidate-model", ModelWorking: "working-model",
}

func (r *Run) readModel(ctx context.Context, endpointIndex int, group uint64, kind ModelKind) (Read, []byte, error) {
	q := request{kind: RequestModel, method: http.MethodGet, path: fmt.Sprintf("/v1/groups/%d/%s", group, modelResources[kind])}
	if kind != ModelServed {
		q.encoding = api.EncodingF32
	}
	received, err := r.sendRequest(ctx, endpointIndex, q)
	if err != nil {
		return Read{}, nil, err
	}
	read := received.describeModel()
	read.RequestedGroup, read.Kind = group, kind
	r.recordRead(read)
	return read, received.body, nil
}

// groupModels holds the parameters of every group at one version.
type groupModels struct {
	working, served map[uint64][]float32
}

// readAllModels reads every group's models at one version, and records how the marks changed.
// It returns the working models. Calls must not overlap.
func (r *Run) readAllModels(ctx context.Context, endpointIndex int) (map[uint64][]float32, error) {
	var list api.GroupList
	received, err := r.sendJSON(ctx, endpointIndex, "/v1/groups", nil, &list)
	if err != nil {
		return nil, err
	}
	r.recordRead(Read{Interval: received.Interval, EndpointIndex: endpointIndex, Version: list.Version})
	if len(list.Groups) == 0 {
		return nil, errors.New("the group list is empty")
	}
	models, err := r.downloadModels(ctx, endpointIndex, list)
	if err != nil {
		return nil, err
	}
	r.recordHistory(func(history *History) { r.latestModels = history.addModels(list, models, r.latestModels) })
	return models.working, nil
}

func (r *Run) downloadModels(ctx context.Context, endpointIndex int, list api.GroupList) (groupModels, error) {
	const maxParallelReads = 8
	models := groupModels{map[uint64][]float32{}, map[uint64][]float32{}}
	var modelsMutex sync.Mutex
	// Until the first update no model changes, so the many groups of a new task may take several epochs to download.
	var hasUpdates, hasOtherVersion bool
	var maxVersion uint64
	r.recordHistory(func(history *History) { hasUpdates = len(history.Updates) > 0 })
	var reads errgroup.Group
	reads.SetLimit(maxParallelReads)
	for _, group := range list.Groups {
		servedKind := ModelExact
		if hasUnservedCandidate(group) {
			servedKind = ModelCandidate
		}
		targets := map[ModelKind]map[uint64][]float32{servedKind: models.served}
		if !r.options.OmitsAudit {
			targets[ModelWorking] = models.working
		}
		for kind, target := range targets {
			reads.Go(func() error {
				read, body, err := r.readModel(ctx, endpointIndex, group.ID, kind)
				if err != nil {
					return err
				}
				modelsMutex.Lock()
				defer modelsMutex.Unlock()
				hasOtherVersion, maxVersion = hasOtherVersion || read.Version != list.Version, max(maxVersion, read.Version)
				target[group.ID], err = r.workload.decodeModel(body)
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil || !hasUpdates || !hasOtherVersion {
		return models, err
	}
	return models, r.checkGroupsUnchanged(ctx, endpointIndex, list, maxVersion)
}

// checkGroupsUnchanged returns nil if no version from that of list to maxVersion has changed a model, as in a task without traffic.
func (r *Run) checkGroupsUnchanged(ctx context.Context, endpointIndex int, list api.GroupList, maxVersion uint64) error {
	var later api.GroupList
	if _, err := r.sendJSON(ctx, endpointIndex, "/v1/groups", nil, &later); err != nil {
		return err
	}
	if later.Version < maxVersion || !slices.EqualFunc(list.Groups, later.Groups, func(a, b api.Group) bool {
		return a.ID == b.ID && a.AppliedUpdateCount == b.AppliedUpdateCount && a.UnreleasedUpdateCount == b.UnreleasedUpdateCount &&
			a.ReleasedVersion == b.ReleasedVersion && a.Release.State == b.Release.State && a.Release.ResetVersion == b.Release.ResetVersion
	}) {
		return fmt.Errorf("the groups changed from version %d to %d between reads", list.Version, later.Version)
	}
	return nil
}

// addModels records list and the changes since previous, and returns the next previous. Only summaries are kept, which bounds memory.
func (h *History) addModels(list api.GroupList, models, previous groupModels) groupModels {
	var previousVersion uint64
	if len(h.GroupLists) > 0 {
		if previousVersion = h.GroupLists[len(h.GroupLists)-1].Version; list.Version <= previousVersion {
			// checkReads reports a stale reply, and a second body of one version.
			return previous
		}
	}
	served, summarize := map[uint64]ServedModel{}, summarizeServedModel
	if h.IsPrivate {
		summarize = summarizeNoisyModel
	}
	parameterCount, weights := len(models.served[list.Groups[0].ID]), models.working
	if h.OmitsAudit {
		weights = h.estimateMarkWeights(list, parameterCount)
	}
	for group, model := range models.served {
		served[group] = summarize(weights[group], model, previous.served[group])
	}
	h.GroupLists, h.ServedModels = append(h.GroupLists, list), append(h.ServedModels, served)
	previousValues, previousGroups := previous.computeMaxMagnitudes(parameterCount)
	values, groups := models.computeMaxMagnitudes(parameterCount)
	for mark, value := range values {
		previousValue, group := previousValues[mark], cmp.Or(groups[mark], previousGroups[mark])
		// The comparison is negated so that a NaN counts as a rise.
		if mark != noMark && (!(value <= previousValue*markRiseTolerance) || value == 0 && previousValue > 0) {
			h.MarkChanges = append(h.MarkChanges, MarkChange{mark, previousVersion, list.Version, previousValue, value, group})
		}
	}
	return models
}

// estimateMarkWeights stands in for the working models at the version of list. Each mark has the balance in its receipt.
func (h *History) estimateMarkWeights(list api.GroupList, parameterCount int) map[uint64][]float32 {
	weights := map[uint64][]float32{}
	for _, group := range list.Groups {
		weights[group.ID] = make([]float32, parameterCount)
	}
	if len(h.GroupLists) == 0 {
		return weights
	}
	groups := h.buildLineage()
	for _, update := range h.listAcknowledged() {
		receipt := update.Receipts[0]
		group := groups.locateUpdate(receipt, list.Version)
		if model := weights[group]; model != nil && update.Mark != noMark && isApplied(list, group, receipt.Epoch) {
			model[update.Mark] = float32(receipt.Balance)
		}
	}
	return weights
}

// computeMaxMagnitudes returns each parameter's largest magnitude over the working models, and a group that has it unless it is zero.
func (m groupModels) computeMaxMagnitudes(parameterCount int) (values []float32, groups []uint64) {
	values, groups = make([]float32, parameterCount), make([]uint64, parameterCount)
	for group, model := range m.working {
		for mark, value := range model {
			if maximum := max(values[mark], float32(math.Abs(float64(value)))); maximum != values[mark] {
				values[mark], groups[mark] = maximum, group
			}
		}
	}
	return values, groups
}
