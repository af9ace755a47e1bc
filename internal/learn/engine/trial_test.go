package engine

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/registry"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// checkedTraining is a training whose clients report their mean squared distance from a noisy copy of the optimum.
type checkedTraining struct {
	*training
	evaluatorShare, heldOutNoise float64
	// falsifyReport, if set, is applied to a fifth of the reports. It returns their delay in epochs.
	falsifyReport func(report *check.Report) (delay int)
	// reports is keyed by the version at which they arrive.
	reports map[uint64][]check.Report
	// errors has the served error of group 1 after each epoch.
	errors []float64
}

func newCheckedTraining(t *testing.T, centroids ...[]float32) *checkedTraining {
	c := &checkedTraining{training: newTraining(t, centroids...), evaluatorShare: 1, heldOutNoise: 1, reports: map[uint64][]check.Report{}}
	c.ClientCount = 200 // Every client of so small a task is sampled.
	return c
}

// runRounds returns the updates of count clients of group, and queues their reports.
func (c *checkedTraining) runRounds(count int, group uint64) []testUpdate {
	updates := c.trainClients(count, group)
	for index := range updates {
		if c.random.Float64() < c.evaluatorShare {
			c.offerEvaluation(&updates[index])
		}
	}
	return updates
}

// offerEvaluation turns update into that of a client that offered to evaluate, and queues its report.
func (c *checkedTraining) offerEvaluation(update *testUpdate) {
	group := update.Group
	router := require.Value(c.NewRouter(c.t.Context()))
	assignment := router.AssignApplicant(router.SelectModel(group, registry.Client{}), check.Applicant{Client: update.Client.GetContributorID(), Draw: c.random.Float64(), Balance: 1})
	update.BaseMass, update.IsBaseLagging, update.IsEvaluator = assignment.Base.Mass, assignment.Base.IsLagging, assignment.Base.IsEvaluator
	if update.IsBaseInitial = assignment.Base.IsInitial; assignment.TrainingModel != nil {
		tensor.Axpy(c.clientRate, c.readVector(group, ServedModel), update.delta.(Values))
		tensor.Axpy(-c.clientRate, assignment.TrainingModel.(Values), update.delta.(Values))
		update.scaleDelta(1)
	}
	if assignment.Request != nil {
		c.queueReport(update.Client.GetContributorID(), assignment)
	}
}

func (c *checkedTraining) queueReport(client uint64, assignment Assignment) {
	heldOut := tensor.DrawNormal(c.random, trainingParameterCount, c.heldOutNoise)
	tensor.Axpy(1, c.optima[assignment.Base.Group], heldOut)
	computeLoss := func(model Vector) float32 {
		return tensor.SquaredDistance(require.Value(model.ReadValues(c.t.Context())), heldOut) / trainingParameterCount
	}
	report, arrival := check.Report{Request: *assignment.Request, Client: client, ServedLoss: computeLoss(c.Groups[assignment.Base.Group].Head.Model)}, c.Version
	for _, model := range assignment.Models {
		report.Losses = append(report.Losses, computeLoss(model))
	}
	if c.falsifyReport != nil && c.random.IntN(5) == 0 {
		arrival += uint64(c.falsifyReport(&report))
	}
	c.reports[arrival] = append(c.reports[arrival], report)
}

// runCheckedEpochs lets clientCount clients of each group run a round in each epoch.
func (c *checkedTraining) runCheckedEpochs(epochCount, clientCount int) {
	for range epochCount {
		var updates []testUpdate
		for _, seed := range c.Pool.ListGroups() {
			updates = append(updates, c.runRounds(clientCount, seed.ID)...)
		}
		c.runEpoch(updates, c.reports[c.Version]...)
		c.TaskTime += 300
		c.errors = append(c.errors, c.measureError(1))
	}
}

// shiftLosses returns a falsification that adds shift times the magnitude of each true difference, or replaces it with shift if isAbsolute.
func shiftLosses(shift float64, isAbsolute bool) func(*check.Report) int {
	return func(report *check.Report) int {
		for index, loss := range report.Losses {
			if report.Losses[index] = report.ServedLoss + float32(shift); !isAbsolute {
				report.Losses[index] = report.ServedLoss + float32(shift*math.Abs(float64(loss-report.ServedLoss)))
			}
		}
		return 0
	}
}

var falsifications = map[string]func(*check.Report) int{
	"honest":    nil,
	"huge gain": shiftLosses(-1e6, true), "huge rise": shiftLosses(1e6, true), "NaN": shiftLosses(math.NaN(), true),
	"subtle gain": shiftLosses(-2, false), "subtle rise": shiftLosses(2, false),
	"six hours late": func(*check.Report) int { return 72 },
}

func TestFalseReportsNeitherStopLearningNorReleaseADivergedModel(t *testing.T) {
	const learningEpochCount = 40
	for name, falsify := range falsifications {
		t.Run(name, func(t *testing.T) {
			c := newCheckedTraining(t, []float32{1})
			c.clientRate, c.falsifyReport = 0.1, falsify
			c.runCheckedEpochs(learningEpochCount, 6)
			c.expectErrorBelow(1, 0.1)
			c.clientRate, c.clientNoise = 10, 10
			c.runCheckedEpochs(200, 6)
			if learned, peak := c.errors[learningEpochCount-1], slices.Max(c.errors[learningEpochCount:]); peak*peak > learned*learned+0.005 {
				t.Errorf("the served error rose from %.3g to %.3g", learned, peak)
			}
			if release := c.DescribeRelease(1); release.State != api.ReleaseHeld || release.ResetCount < 2 {
				t.Errorf("the release is %+v, expected it to be held after at least 2 resets", release)
			}
			c.clientRate, c.clientNoise, c.optima[1] = 0.1, 0.3, tensor.DrawNormal(c.random, trainingParameterCount, 0.7)
			c.runCheckedEpochs(200, 6)
			c.expectErrorBelow(1, 0.2)
		})
	}
}

func TestFirstReleaseIsChecked(t *testing.T) {
	for evaluatorShare, expectedState := range map[float64]api.ReleaseState{0: api.ReleaseUnchecked, 1: api.ReleaseEvaluating} {
		c := newCheckedTraining(t, []float32{1})
		c.evaluatorShare = evaluatorShare
		c.runCheckedEpochs(1, 8)
		if state, isReleased := c.DescribeRelease(1).State, c.Groups[1].ReleasedVersion != 0; state != expectedState || isReleased != (evaluatorShare == 0) {
			t.Errorf("evaluator share %v: state is %s, expected %s; released: %t", evaluatorShare, state, expectedState, isReleased)
		}
	}
}

func TestIdleFleetReleasesNothing(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.runCheckedEpochs(1, 8)
	for range 30 {
		c.TaskTime += secondsPerDay
		c.runEpoch(nil)
	}
	c.expectVector(1, ServedModel, c.InitialModel.(Values)...)
	if state := c.DescribeRelease(1).State; state != api.ReleaseEvaluating {
		t.Errorf("state is %s, expected evaluating", state)
	}
}

func TestMixedFleetsLearn(t *testing.T) {
	for _, evaluatorShare := range []float64{0.02, 0.3, 0.7} {
		t.Run(fmt.Sprint(evaluatorShare), func(t *testing.T) {
			c := newCheckedTraining(t, []float32{1})
			c.clientRate, c.evaluatorShare = 0.1, evaluatorShare
			c.runCheckedEpochs(100, 6)
			c.expectErrorBelow(1, 0.1)
		})
	}
}

func TestLargeFleetLearnsFromASampleOfEvaluators(t *testing.T) {
	const epochCount, clientCount = 60, 400
	c := newCheckedTraining(t, []float32{1})
	c.ClientCount, c.clientRate, c.falsifyReport = 2_000_000, 0.1, falsifications["subtle rise"]
	c.runCheckedEpochs(epochCount, clientCount)
	c.expectErrorBelow(1, 0.3)
	// The share must also hold for the first check-ins after an outage.
	for range 6 {
		epoch := c.PlanEpoch(nil, nil, c.TaskTime+secondsPerHour)
		seed, group, err := epoch.StepSeed(t.Context(), 1, Sums{})
		require.NoError(t, err)
		c.State = epoch.BuildState([]*grouping.Seed{seed}, map[uint64]*Group{1: group})
	}
	clear(c.reports)
	c.runRounds(10*clientCount, 1)
	if share := float64(len(c.reports[c.Version])) / (10 * clientCount); share < 0.015 || share > 0.035 {
		t.Errorf("%.3f of the clients were asked to evaluate, expected about 0.025", share)
	}
}

func TestClientsThatOfferButNeverReportLearn(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	for range 20 {
		c.runEpoch(c.runRounds(6, 1))
	}
	c.expectErrorBelow(1, 0.2)
}

func TestTrialReleasesTheBestPointAndResetsAnOvershoot(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.runCheckedEpochs(1, 8)
	overshoot := require.Value(Point{c.InitialModel, Values(c.optima[1]), 4, c.Layout.Geometry, ShareValues(c.InitialModel)}.ReadValues(t.Context()))
	c.Groups[1].Vectors[frozenModel], c.Groups[1].Vectors[CandidateModel] = Values(overshoot), Values(overshoot)
	c.runRounds(8, 1)
	c.runEpoch(nil, c.reports[c.Version]...)
	c.expectVector(1, ServedModel, c.optima[1]...)
	c.expectVector(1, CandidateModel, c.optima[1]...)
}

func TestPausedGroupServesOnlyApprovedModels(t *testing.T) {
	// Clients that do not evaluate train from the served model, so their candidate stays one step ahead of it.
	for evaluatorShare, approvedError := range map[float64]float64{0: 0.95, 1: 0.15} {
		c := newCheckedTraining(t, []float32{1})
		c.clientRate, c.evaluatorShare = 0.1, evaluatorShare
		approval := api.Operation{Type: api.EventApprove, Group: 1}
		expectRejectedApproval := func() {
			t.Helper()
			if _, err := NewEditor(c.State).ApplyOperation(t.Context(), approval, nil); !errors.As(err, &RejectionError{}) {
				t.Errorf("evaluator share %v: an approval without a passed model returned %v, expected a rejection", evaluatorShare, err)
			}
		}
		c.applyOperation(api.Operation{Type: api.EventPause})
		expectRejectedApproval()
		c.runCheckedEpochs(40, 6)
		c.expectVector(1, ServedModel, c.InitialModel.(Values)...)
		c.applyOperation(approval)
		c.expectErrorBelow(1, approvedError)
		c.runEpoch(nil)
		expectRejectedApproval()

		c.optima[1] = tensor.DrawNormal(c.random, trainingParameterCount, 0.7)
		c.applyOperation(api.Operation{Type: api.EventResume, Group: 1})
		c.runCheckedEpochs(100, 6)
		c.expectErrorBelow(1, 0.2)
	}
}

func TestForcedApprovalServesTheCandidate(t *testing.T) {
	c := newCheckedTraining(t, []float32{1})
	c.runCheckedEpochs(1, 8)
	candidate := c.readVector(1, CandidateModel)
	c.applyOperation(api.Operation{Type: api.EventApprove, IsForced: true})
	c.expectVector(1, ServedModel, candidate...)
	if state := c.DescribeRelease(1).State; state != api.ReleaseCurrent {
		t.Errorf("state is %s, expected current", state)
	}
}

func TestMergeKeepsTheSuccessorsCheckedModel(t *testing.T) {
	c := newCheckedTraining(t, []float32{1, 0}, []float32{0, 1})
	c.optima[2] = tensor.DrawNormal(c.random, trainingParameterCount, 0.7)
	c.runCheckedEpochs(30, 6)
	served := c.readVector(1, ServedModel)
	c.applyOperation(api.Operation{Type: api.EventMerge, Group: 2, Successor: 1})
	c.expectVector(1, ServedModel, served...)
	c.runCheckedEpochs(10, 6)
	if peak := slices.Max(c.errors[30:]); peak > 0.15 {
		t.Errorf("the successor's error rose to %.3g", peak)
	}
}

func TestReviewerSeesThatATrainedGroupCanBeMeasured(t *testing.T) {
	c := newCheckedTraining(t, []float32{1, 0}, []float32{0, 1})
	for range 10 {
		c.runEpoch(c.runRounds(8, 1), c.reports[c.Version]...)
	}
	if c.Pool.GetSeed(1).GetState().NeighborComparison == nil {
		t.Error("the reviewer cannot tell that a merge of group 1 needs a measurement")
	}
}

func TestChildOfASplitLeavesAModelThatIsWorseThanTheInitialOne(t *testing.T) {
	c := newCheckedTraining(t, []float32{1, 0})
	c.runCheckedEpochs(30, 6)
	child := c.applyOperation(api.Operation{Type: api.EventSplit, Group: 1}, []float32{1, 0}, []float32{0, 1})[0].Child
	c.expectVector(child, ServedModel, c.InitialModel.(Values)...)
	c.optima[child] = c.InitialModel.(Values)
	// The child's clients report at once, and none of their updates has arrived yet.
	for range 8 {
		c.runRounds(6, child)
		c.TaskTime += 300
		c.runEpoch(nil, c.reports[c.Version]...)
	}
	c.expectErrorBelow(child, 0.01)
	expectedGain := float64(tensor.SquaredDistance(c.readVector(1, ServedModel), c.optima[child])) / trainingParameterCount
	if comparison := c.Pool.GetSeed(child).GetState().NeighborComparison; comparison.GetNeighbor() != 1 || math.Abs(comparison.MeanGain-expectedGain) > 0.2 {
		t.Errorf("the comparison is %v, expected a gain of %.3g over group 1", comparison, expectedGain)
	}
}
