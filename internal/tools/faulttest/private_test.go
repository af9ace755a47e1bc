package faulttest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/privacy"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// A privacyAudit returns the violation that it finds. None depends on a constant of the step.
type privacyAudit func(*testing.T, processCluster) error

var privacyAudits = map[string]privacyAudit{
	"noise": auditNoise, "sensitivity": auditSensitivity, "canaries": auditCanaries, "faults": auditFaults, "restores": auditRestores,
}

// With negligibleNoise, one update is about 600 deviations of the noise.
var negligibleNoise = api.PrivacyOptions{ClipNorm: 1, Epsilon: 1e6, WindowSeconds: api.PrivacyPeriodSeconds}

func TestPrivacyOnProcesses(t *testing.T) {
	t.Parallel()
	cluster := startProcesses(t, "")
	for name, audit := range privacyAudits {
		t.Run(name, func(t *testing.T) { require.NoError(t, audit(t, cluster)) })
	}
}

func TestPrivacyMutationIsDetected(t *testing.T) {
	if !*runsMutations {
		t.Skip("each mutation needs its own cluster; pass -mutations")
	}
	overlayFile, _ := writeOverlay(t)
	executable := filepath.Join(t.ArtifactDir(), "acfl-planted")
	runGo(t, "build", "-buildvcs=false", "-overlay", overlayFile, "-o", executable, "github.com/acfl/acfl/cmd/acfl")
	for name, auditNames := range map[string][]string{
		"halved noise": {"noise", "canaries"}, "two updates in a window": {"sensitivity", "canaries", "faults"},
		"restore releases the sums with ordinary noise": {"restores"}, "restore draws the backup's noise again": {"restores"},
		"restore drops the unreleased sums": {"faults"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(mutationVariable, name)
			cluster := startProcesses(t, executable)
			for _, auditName := range auditNames {
				violation := privacyAudits[auditName](t, cluster)
				if t.Logf("%s: %v", auditName, violation); violation == nil {
					t.Errorf("the audit %q found no violation", auditName)
				}
			}
		})
	}
}

// computeWindowWeight returns the norm of an update over the deviation of the noise, which the status implies for a gap of 1.
func computeWindowWeight(status api.Status) float64 {
	return math.Sqrt(2 * privacy.ComputeRho(status.Privacy.SpentEpsilon) / float64(status.Privacy.Window))
}

// auditNoise reads a first release, which is a multiple of the noisy sum. Parameter 0 has a known signal, and the others only noise.
func auditNoise(t *testing.T, cluster processCluster) error {
	const clientCount, deltaShare = 32, 0.98
	parameterCount, taskCount := 100_000, 1
	if *isFullPrivacyTest {
		parameterCount, taskCount = 2_000_001, 5
	}
	var samples []float64
	for range taskCount {
		p := cluster.createPrivateTask(t, parameterCount, negligibleNoise)
		p.uploadTwice(p.newClients("client", clientCount, p.credentials.IssueClientToken), func(int) (_, _ []float32) {
			return newUnitVector(privateSignatureSize, 0), newUnitVector(parameterCount, 0)
		})
		p.closeWindow()
		model, signal := p.readServedModel(), clientCount*deltaShare*computeWindowWeight(p.flushEpoch(0))
		for _, value := range model[1:] {
			samples = append(samples, float64(value/model[0])*signal)
		}
		p.deleteTask()
	}
	count, variance, kurtosis := float64(len(samples)), stat.Variance(samples, nil), 3+stat.ExKurtosis(samples, nil)
	t.Logf("%.0f samples have variance %.4f and kurtosis %.3f", count, variance, kurtosis)
	if !(math.Abs(variance-1) < 6*math.Sqrt(2/count) && math.Abs(kurtosis-3) < 6*math.Sqrt(24/count)) {
		return fmt.Errorf("the noise has variance %.4f and kurtosis %.3f, expected 1 and 3", variance, kurtosis)
	}
	return nil
}

// auditSensitivity sends one oversized update with an outlying signature. The working model shows its exact contribution.
func auditSensitivity(t *testing.T, cluster processCluster) error {
	const parameterCount = 1000
	p, random := cluster.createPrivateTask(t, parameterCount, api.PrivacyOptions{ClipNorm: 1}), rand.New(rand.NewPCG(1, 1))
	p.splitGroup(parameterCount)
	for _, isCohortMember := range []bool{false, true} {
		issueToken := map[bool]func(string) (string, error){false: p.credentials.IssueClientToken, true: p.credentials.IssueCohortToken}[isCohortMember]
		before, workingBefore, eventCount := p.listGroups(), p.readWorkingModels(), p.flushEpoch(0).EventCount
		p.uploadTwice(p.newClients(fmt.Sprint(isCohortMember), 1, issueToken), func(int) (_, _ []float32) {
			return tensor.DrawNormal(random, privateSignatureSize, 10), tensor.DrawNormal(random, parameterCount, 100)
		})
		hasEvent := p.flushEpoch(0).EventCount != eventCount
		isRegrouped := !slices.EqualFunc(before, p.listGroups(), func(old, group api.Group) bool {
			return group.MapPosition == old.MapPosition && group.Support <= old.Support
		})
		// A gap of 1 permits half the norm of the largest gap.
		movement := 2 * math.Sqrt(float64(tensor.SquaredDistance(workingBefore, p.readWorkingModels())))
		t.Logf("isCohortMember %t: all sums moved by %.4f of the bound, and isRegrouped is %t", isCohortMember, movement, isRegrouped)
		if movement > 1 || movement < 0.9 || isRegrouped != isCohortMember || hasEvent {
			return fmt.Errorf("the sums moved by %.4f of the bound, isRegrouped is %t, and hasEvent is %t", movement, isRegrouped, hasEvent)
		}
	}
	return nil
}

func (p *privateTask) readWorkingModels() (values []float32) {
	for _, group := range p.listGroups() {
		model := require.Value(p.admin.ExportWorkingModel(p.ctx, group.ID))
		values = append(values, require.Value(client.DecodeParameters(p.schema, model.Body))["w"]...)
	}
	return values
}

// splitGroup has a cohort of two communities upload zero deltas, and splits p.group between them. It returns the count of receipts.
func (p *privateTask) splitGroup(parameterCount int) (receiptCount int) {
	for attempt := 0; ; attempt++ {
		// A new leader may lack the signatures, and each client has only one update in the window.
		receiptCount += len(p.uploadTwice(p.newClients(fmt.Sprintf("cohort%d-", attempt),
			24, p.credentials.IssueCohortToken), func(index int) (_, _ []float32) {
			signature := tensor.DrawNormal(rand.New(rand.NewPCG(uint64(index), 0)), privateSignatureSize, 0.02)
			signature[index%2]++
			return signature, make([]float32, parameterCount)
		}))
		p.flushEpoch(0)
		if _, err := p.admin.Operate(p.ctx, api.Operation{Type: api.EventSplit, Group: p.group}); err == nil || attempt == 20 {
			return require.Value(receiptCount, err)
		}
	}
}

// computeOrthogonalPart returns the part of model that is orthogonal to the mutually orthogonal earlierParts.
// A served model is a linear combination of the sums so far, which are almost orthogonal, so that part is its last sum.
func computeOrthogonalPart(model []float32, earlierParts [][]float32) []float32 {
	part := slices.Clone(model)
	for _, earlier := range earlierParts {
		tensor.Axpy(-tensor.Dot(part, earlier)/tensor.Dot(earlier, earlier), earlier, part)
	}
	return part
}

// auditCanaries estimates the privacy loss from the served models alone, as in Andrew et al., arXiv:2302.03098.
// Each canary uploads one random direction in every window. The mean correlation of those directions with the
// total of the noisy sums, in deviations of chance, estimates the sensitivity over the noise, which is sqrt(2 * rho).
func auditCanaries(t *testing.T, cluster processCluster) error {
	// A large epsilon lets few canaries measure the noise.
	canaryCount, windowCount, parameterCount, deviationCount := 32, 6, 16_384, 6.0
	options := api.PrivacyOptions{ClipNorm: 1, Epsilon: 80, WindowSeconds: 5 * 24 * 3600}
	if *isFullPrivacyTest {
		canaryCount, windowCount, deviationCount, options = 1000, 120, 3.5, api.PrivacyOptions{ClipNorm: 1}
	}
	p, random := cluster.createPrivateTask(t, parameterCount, options), rand.New(rand.NewPCG(1, 1))
	directionSum, total := make([]float32, parameterCount), make([]float32, parameterCount)
	addNormalized := func(values, sum []float32) []float32 {
		tensor.Scale(float32(1/math.Sqrt(float64(tensor.Dot(values, values)))), values)
		tensor.Axpy(1, values, sum)
		return values
	}
	var directions, sums [][]float32
	for range canaryCount {
		directions = append(directions, addNormalized(tensor.DrawNormal(random, parameterCount, 1), directionSum))
	}
	canaries := p.newClients("canary", canaryCount, p.credentials.IssueClientToken)
	var budget *api.PrivacyStatus
	for range windowCount {
		p.uploadTwice(canaries, func(index int) (_, _ []float32) { return newUnitVector(privateSignatureSize, 0), directions[index] })
		budget = p.flushEpoch(0).Privacy
		p.closeWindow()
		sums = append(sums, addNormalized(computeOrthogonalPart(p.readServedModel(), sums), total))
	}
	correlation := float64(tensor.Dot(directionSum, total)) / float64(canaryCount) /
		math.Sqrt(float64(tensor.Dot(total, total))/float64(parameterCount))
	limit, tolerance := math.Sqrt(2*privacy.ComputeRho(budget.SpentEpsilon)), deviationCount/math.Sqrt(float64(canaryCount))
	t.Logf("the correlation is %.3f, and epsilon %.3f after %d windows allows %.3f", correlation, budget.SpentEpsilon, budget.Window, limit)
	// The lower bound shows that the audit sees the canaries.
	if !(correlation < limit+tolerance && correlation > 0.9*limit-tolerance) {
		return fmt.Errorf("the correlation is %.3f, expected %.3f with a tolerance of %.3f", correlation, limit, tolerance)
	}
	return nil
}

// killLeaderDuring kills and restarts the leader of a local cluster, at a random time within about one epoch of the call's start.
func (p *privateTask) killLeaderDuring(t *testing.T, call func()) {
	var restart sync.WaitGroup
	if leaderID := require.Value(p.admin.GetStatus(p.ctx)).LeaderID; p.local != nil {
		restart.Go(func() {
			time.Sleep(rand.N(20 * time.Millisecond))
			// The ID is 0 during an election.
			if err := errors.Join(p.local.Restart(max(leaderID, 1)), p.local.WaitUntilReady(p.ctx, max(leaderID, 1))); err != nil {
				t.Error(err)
			}
		})
	}
	call()
	restart.Wait()
}

// auditFaults gives each client one parameter in each window.
// A round has a split, a merge, two leader kills and a restore of a backup with unreleased sums.
func auditFaults(t *testing.T, cluster processCluster) error {
	const clientCount = 8
	// A release bounds the norm of its noise. Many parameters share that norm, so noise cannot resemble a mark.
	parameterCount := max(clientCount**privacyRoundCount, 16_384)
	p := cluster.createPrivateTask(t, parameterCount, api.PrivacyOptions{ClipNorm: 1, Epsilon: negligibleNoise.Epsilon})
	clients, receiptCount := p.newClients("client", clientCount, p.credentials.IssueClientToken), 0
	uploadMarks := func(round int) int {
		return len(p.uploadTwice(clients, func(index int) (_, _ []float32) {
			return newUnitVector(privateSignatureSize, index%2), newUnitVector(parameterCount, round*clientCount+index)
		}))
	}
	var sums [][]float32
	for round := range *privacyRoundCount {
		cohortCount := p.splitGroup(parameterCount)
		windowReceiptCount := cohortCount + uploadMarks(round)
		p.killLeaderDuring(t, p.mergeGroups)
		windowReceiptCount += uploadMarks(round)
		var backup bytes.Buffer
		repeatCall(func() error { backup.Reset(); return p.admin.Backup(p.ctx, &backup) })
		var released []float32
		p.closeWindow()
		p.killLeaderDuring(t, func() { released = p.readServedModel() })

		var evidence struct {
			RemovedUpdateCount int `json:"removed_update_count"`
		}
		require.NoError(t, json.Unmarshal(p.replaceFromBackup(backup.Bytes()).Evidence, &evidence))
		windowReceiptCount += uploadMarks(round)
		p.closeWindow()
		marks := computeOrthogonalPart(released, sums)[round*clientCount:][:clientCount]
		sums = append(sums, computeOrthogonalPart(p.readServedModel(), sums))
		restoredMarks := sums[round][round*clientCount:][:clientCount]
		if all := slices.Concat(marks, restoredMarks); !(slices.Max(all) < 1.3*slices.Min(all)) {
			return fmt.Errorf("the marks are %v, and %v after the restore; expected all to be equal and positive", marks, restoredMarks)
		}
		receiptCount += windowReceiptCount
		if status := p.flushEpoch(0); windowReceiptCount != cohortCount+clientCount ||
			evidence.RemovedUpdateCount != 0 || status.AppliedUpdateCount != uint64(receiptCount) {
			return fmt.Errorf("%d clients got %d receipts in a window, and the restore removed %d updates; %d of all %d are applied",
				cohortCount+clientCount, windowReceiptCount, evidence.RemovedUpdateCount, status.AppliedUpdateCount, receiptCount)
		}
	}
	t.Logf("%d rounds: %d updates were acknowledged and applied", *privacyRoundCount, receiptCount)
	return nil
}
