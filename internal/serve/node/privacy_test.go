package node

import (
	"bytes"
	"errors"
	"flag"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const testWindowSeconds = 6 * 3600

// With epsilon 1e6 and privateClientCount updates in a window, each limit on a released model is at least 6 deviations of the noise away.
const privateClientCount = 16

var isFullPrivacyTest = flag.Bool("privacy.full", false, "run the fault test with 100 rounds")

func encodePrivateTask(parameterCount int, options *api.PrivacyOptions) []byte {
	return require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, parameterCount)}, Options: api.TaskOptions{
			SignatureSize: testSignatureSize, Privacy: options,
		},
	}))
}

func runWithPrivateCluster(t *testing.T, groupCount int, privacy api.PrivacyOptions, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, testNodeCount)
		c.configureNodes(func(options *Options) { options.Grouping.InitialSeeds = groupCount })
		c.formatNodes()
		c.startNodes()
		var err error
		c.task, _, err = c.nodes[1].CreateTask(c.ctx, c.taskName, encodePrivateTask(testParameterCount, &privacy), api.WithAudit)
		require.NoError(t, err)
		c.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
		test(c)
	})
}

// closeWindows advances the task time. The next epoch releases the models.
func (c *testCluster) closeWindows(count uint64) {
	require.Value(c.getCoordinator(1).Flush(c.ctx, api.FlushRequest{AdvanceSeconds: float64(count * c.task.Privacy.WindowSeconds)}))
}

func (c *testCluster) uploadWithSequence(nodeID uint64, marker int, sequence uint64) (api.Receipt, error) {
	request := c.prepareUpload(nodeID, 0, marker)
	request.Sequence = sequence
	return c.getCoordinator(nodeID).Upload(c.ctx, request)
}

const privateMomentum = 0.87

// sumObserver inverts the step of a group without a parent and without a backoff, as any client can.
type sumObserver struct{ model, velocity []float32 }

func newSumObserver(parameterCount int) *sumObserver {
	return &sumObserver{make([]float32, parameterCount), make([]float32, parameterCount)}
}

// followMerge applies the factor by which a merge with an untrained group has shrunk model, down to minFactor.
// Any other change remains for the next recoverSum.
func (o *sumObserver) followMerge(model []float32, minFactor float32) {
	if squaredNorm := tensor.Dot(o.model, o.model); squaredNorm > 0 {
		tensor.Scale(min(max(tensor.Dot(model, o.model)/squaredNorm, minFactor), 1), o.model)
	}
}

// recoverSum takes each release in turn, and returns a positive multiple of its noisy sum: about the mean delta, in a large group.
func (o *sumObserver) recoverSum(model []float32) []float32 {
	const deltaGain, velocityGain, momentum = 4, 3.5, privateMomentum
	sum := make([]float32, len(model))
	for index := range sum {
		sum[index] = (model[index] - o.model[index] - velocityGain*momentum*o.velocity[index]) / (deltaGain + velocityGain)
		o.velocity[index] = momentum*o.velocity[index] + sum[index]
	}
	o.model = model
	return sum
}

func TestPrivateTaskAcceptsOneUpdateOfAClientInEachWindow(t *testing.T) {
	runWithPrivateCluster(t, 2, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		request, outdated := c.prepareUpload(1, 0, 0), c.prepareUpload(1, 0, 1)
		if receipt := c.sendUpload(1, request); receipt.Index != 0 || receipt.Balance != 0.25 || !c.sendUpload(2, request).Duplicate {
			c.Errorf("the receipt is %+v, expected index 0, balance 0.25, and a duplicate for a resend", receipt)
		}
		require.NoError(c, c.getCoordinator(1).EraseClient(c.ctx, request.ClientID))
		c.stopNodes()
		c.startNodes()
		_, err := c.uploadWithSequence(3, 0, 2)
		c.expectCode(err, api.CodeWindowExhausted)
		status := c.getCoordinator(3).GetStatus().Privacy
		problem, _ := errors.AsType[*api.Problem](err)
		if delay := float64(problem.NextUploadSeconds) - status.WindowRemainingSeconds; delay < 0 || delay > testWindowSeconds/2+1 {
			c.Errorf("next_upload_s ends %v s after the window, expected the first half of the next one", delay)
		}
		for index, windowCount := range []uint64{1, 3, 119} {
			c.closeWindows(windowCount)
			if receipt := require.Value(c.uploadWithSequence(2, 0, uint64(2+index))); receipt.Balance != float64(min(windowCount, 4))/4 {
				c.Errorf("the balance is %v after %d windows", receipt.Balance, windowCount)
			}
		}
		_, err = c.getCoordinator(2).Upload(c.ctx, outdated)
		c.expectCode(err, api.CodeTicketExpired)
		if last := c.getCoordinator(2).GetStatus().Privacy; status.SpentEpsilon > 0.3 ||
			last.Window != 124 || last.SpentEpsilon > 3.3 || last.SpentEpsilon < 3.299 {
			c.Errorf("the status went from %+v to %+v, expected epsilon 3.3 at window 124", status, last)
		}
	})
}

func TestPrivateRollbackRefundsNoBudgetAndRefusesDiscardedModels(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, func(c *testCluster) {
		c.contributeUpdate(1, 0, 0)
		c.closeWindows(1)
		c.flushEpoch(1)
		c.contributeUpdate(1, 0, 1)
		discarded, checkpoint := c.prepareUpload(1, 0, 2), require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups[0].Checkpoints[0]
		c.applyOperation(api.Operation{Type: api.EventRollback, Group: 1, Version: checkpoint.Version})
		_, err := c.uploadWithSequence(1, 1, 2)
		c.expectCode(err, api.CodeWindowExhausted)
		_, err = c.getCoordinator(1).Upload(c.ctx, discarded)
		c.expectCode(err, api.CodeTicketExpired)
		for index := range privateClientCount {
			request := c.prepareUpload(1, 0, 3+index)
			request.Body = encodeBody(0, 3)
			c.sendUpload(1, request)
		}
		c.closeWindows(1)
		c.flushEpoch(1)
		if model := c.readServedModel(1); slices.Max(model[:3]) > 0.02 || model[3] < 1 {
			c.Errorf("the model begins with %v, expected only the update after the rollback", model[:4])
		}
	})
}

func TestOnlyTheCohortAffectsThePrivateGroups(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 0.01}, func(c *testCluster) {
		readCentroid := func() []float32 {
			c.readServedModel(1)
			return c.getCoordinator(2).Catalog.GetLoaded().Pool.GetSeed(1).Centroid
		}
		initialCentroid := readCentroid()
		for marker, isCohortMember := range []bool{false, true} {
			request := c.prepareUpload(1, 0, marker)
			reply := require.Value(c.getCoordinator(1).CheckIn(c.ctx, api.CheckInRequest{
				ClientID: request.ClientID, TaskID: c.task.TaskID, Encoding: api.EncodingF32,
				Body: encodeBody(0, -1), IsEvaluator: true, Locale: "de-CH",
			}))
			request.Ticket, request.IsCohortMember = reply.Ticket, isCohortMember
			c.sendUpload(1, request)
			c.flushEpoch(1)
			isMoved := !slices.Equal(readCentroid(), initialCentroid)
			state := c.getCoordinator(2).Catalog.GetLoaded().Pool.GetSeed(1).GetState()
			if isMoved != isCohortMember || (state.Support > 0) != isCohortMember ||
				(len(state.Locales) > 0) != isCohortMember || reply.Evaluation.Ticket != "" {
				c.Errorf("with isCohortMember %t: isMoved %t, state %v, evaluation ticket %q",
					isCohortMember, isMoved, state, reply.Evaluation.Ticket)
			}
			// The delta is 100 times the clip norm, and its gap of 1 allows the norm 1/2.
			if working, served := c.readWorkingModel(1)[marker], c.readServedModel(1); working < 0.489 ||
				working > 0.49 || tensor.Dot(served, served) != 0 {
				c.Errorf("the working model has %v and the served one is %v, expected 0.49 and zeros", working, served)
			}
		}
	})
}

func TestPrivateRestoreSkipsTheWindowsSinceTheBackup(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		var backup bytes.Buffer
		require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
		c.stopNodes()
		time.Sleep(10 * testWindowSeconds * time.Second)
		c = c.replaceFromBackup(backup.Bytes())
		// The original task may have accepted this client after the backup.
		_, err := c.uploadWithSequence(1, 0, 1)
		c.expectCode(err, api.CodeWindowExhausted)
		c.closeWindows(1)
		if receipt, status := require.Value(c.uploadWithSequence(1, 0, 1)), c.getCoordinator(1).GetStatus(); receipt.Balance != 0.25 ||
			status.Privacy.Window != 12 {
			c.Errorf("the balance is %v in window %d, expected 0.25 in window 12", receipt.Balance, status.Privacy.Window)
		}
	})
}

func TestPrivateTaskHasNoCopyAndNoSuccessor(t *testing.T) {
	runWithPrivateCluster(t, 1, api.PrivacyOptions{ClipNorm: 1}, func(c *testCluster) {
		c.contributeUpdate(1, 0, 0)
		var backup bytes.Buffer
		require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
		_, err := c.nodes[1].RestoreTask(c.ctx, "copy", &backup)
		require.ErrorContains(c, err, "private task")
		_, _, err = c.nodes[1].CreateSuccessor(c.ctx, "next", api.DefaultTaskName, encodePrivateTask(1, nil))
		require.ErrorContains(c, err, "private task")
		_, _, err = c.nodes[1].CreateTask(c.ctx, "plain", encodePrivateTask(1, nil))
		require.NoError(c, err)
		_, _, err = c.nodes[1].CreateSuccessor(c.ctx, "next", "plain", encodePrivateTask(1, &api.PrivacyOptions{ClipNorm: 1}))
		require.ErrorContains(c, err, "private task")
	})
}

// restartLeaderDuringEpoch stops the leader once it has applied the next seal, and returns when that epoch is published.
func (c *testCluster) restartLeaderDuringEpoch() {
	leaderID := c.getCoordinator(1).GetStatus().LeaderID
	leader, follower := c.getCoordinator(leaderID), c.getCoordinator(leaderID%testNodeCount+1)
	epoch := leader.Ledger.GetView().GetOpenEpoch()
	var flush sync.WaitGroup
	flush.Go(func() { _, _ = follower.Flush(c.ctx, api.FlushRequest{}) })
	require.Value(leader.Ledger.WaitForView(c.ctx, func(view *ledger.View) bool { return view.GetOpenEpoch() > epoch }))
	c.stopNode(leaderID)
	time.Sleep(startupDuration)
	c.startNode(leaderID)
	time.Sleep(startupDuration)
	flush.Wait()
	c.flushEpoch(1)
}

// In each round every client races three updates, which have the round's marker. Each release must hold that marker alone.
func TestPrivateSumIsReleasedOnceAcrossLeaderChangesMergesAndRestores(t *testing.T) {
	roundCount := 4
	if *isFullPrivacyTest {
		roundCount = 100
	}
	runWithPrivateCluster(t, roundCount+1, api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6}, func(c *testCluster) {
		var group, receiptCount, sequence atomic.Uint64
		raceUploads := func(marker int) {
			var uploads sync.WaitGroup
			for index := range privateClientCount {
				request := c.prepareUpload(1, 0, index)
				for id := range c.nodes {
					request := request
					request.Sequence, request.Body = sequence.Add(1), encodeBody(0, marker)
					uploads.Go(func() {
						if receipt, err := c.getCoordinator(id).Upload(c.ctx, request); err == nil {
							group.Store(receipt.Group)
							receiptCount.Add(1)
						}
					})
				}
			}
			uploads.Wait()
		}
		mergeGroup := func(observer *sumObserver) {
			groups := slices.DeleteFunc(require.Value(c.getCoordinator(1).ListGroups(c.ctx)).Groups,
				func(other api.Group) bool { return other.ID == group.Load() })
			pool := c.getCoordinator(1).Catalog.GetLoaded().Pool
			mergedMass := max(pool.GetSeed(groups[0].ID).GetState().Aggregator.GetMeanMass(), 0)
			mass := max(pool.GetSeed(group.Load()).GetState().Aggregator.GetMeanMass(), 1)
			c.applyOperation(api.Operation{Type: api.EventMerge, Group: groups[0].ID, Successor: group.Load()})
			const minFoldWeight = 1e-4
			observer.followMerge(c.readServedModel(group.Load()), float32(mass/(mass+mergedMass)-minFoldWeight))
		}
		expectRelease := func(observer *sumObserver, marker int) {
			c.Helper()
			for index, value := range observer.recoverSum(c.readServedModel(group.Load())) {
				if index == marker && (value < 0.9 || value > 1) || index != marker && math.Abs(float64(value)) > 0.025 {
					c.Fatalf("the released mean has %v at index %d, expected only marker %d", value, index, marker)
				}
			}
		}
		observer := newSumObserver(testParameterCount)
		for round := range roundCount {
			marker := round % testParameterCount
			raceUploads(marker)
			mergeGroup(observer)
			c.restartLeaderDuringEpoch()
			raceUploads(marker)
			var backup bytes.Buffer
			require.NoError(c, c.getCoordinator(1).WriteBackup(c.ctx, &backup))
			modelAtBackup, velocityAtBackup := observer.model, slices.Clone(observer.velocity)
			c.closeWindows(1)
			c.restartLeaderDuringEpoch()
			expectRelease(observer, marker)
			if round%2 == 1 {
				c = c.replaceFromBackup(backup.Bytes())
				raceUploads(marker)
				c.closeWindows(1)
				c.flushEpoch(1)
				// The backup's noise shortens this step by a factor that the observer does not know.
				model, record := c.readServedModel(group.Load()), c.getCoordinator(1).Ledger.GetView().FindSeed(group.Load())
				if model[marker] < modelAtBackup[marker]+0.5 || record.ReleasedUpdateCount != receiptCount.Load() {
					c.Fatalf("the restored task moved marker %d from %v to %v, and released %d of %d updates",
						marker, modelAtBackup[marker], model[marker], record.ReleasedUpdateCount, receiptCount.Load())
				}
				observer = &sumObserver{
					model, require.Value(c.getCoordinator(2).Catalog.GetLoaded().Groups[record.Id].Vectors["velocity"].ReadValues(c.ctx)),
				}
				// That factor does not scale the velocity. The noisier sum has about half of the usual weight in it.
				for index, velocity := range observer.velocity {
					value := velocity - privateMomentum*velocityAtBackup[index]
					if index == marker && (value < 0.25 || value > 0.75) || index != marker && math.Abs(float64(value)) > 0.025 {
						c.Fatalf("the restored task released %v at index %d, expected only marker %d, once", value, index, marker)
					}
				}
			}
			if status, expected := c.getCoordinator(1).GetStatus(), uint64(privateClientCount*(round+1)); receiptCount.Load() != expected ||
				status.AppliedUpdateCount != expected {
				c.Fatalf("%d updates were acknowledged and %d applied, expected %d",
					receiptCount.Load(), status.AppliedUpdateCount, expected)
			}
		}
	})
}
