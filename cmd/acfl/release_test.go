package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

// checkedFleet holds clients that move a model toward one optimum, at the learning_rate of client_config.
type checkedFleet struct {
	*testCluster
	cluster *client.Cluster
	random  *rand.Rand
	optimum []float32
	// evaluated holds every model whose loss a client has reported.
	evaluated [][]float32
}

func startCheckedFleet(t *testing.T, encoding api.Encoding) *checkedFleet {
	const rowCount, rowLength = 128, 64
	f := &checkedFleet{
		testCluster: startTestCluster(t, 1, func(c *config.Config) {
			c.Grouping.InitialSeeds, c.EpochInterval.Duration = 1, time.Hour
		}), random: rand.New(rand.NewPCG(1, 2)),
	}
	f.optimum = tensor.DrawNormal(f.random, rowCount*rowLength, 1)
	definition := require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"weight": tensor.DrawNormal(f.random, len(f.optimum), 1)},
		Shapes:     map[string][]int{"weight": {rowCount, rowLength}},
		Options:    api.TaskOptions{SignatureSize: testSignatureSize, ClientConfig: json.RawMessage(`{"learning_rate":0.3}`)},
	}))
	options := client.Options{
		Endpoints: f.GetEndpoints(), Encoding: encoding, RootCAs: f.Credentials.RootCAs, Token: f.newTokenFunc("reader"),
	}
	admin := require.Value(client.NewAdmin(options, f.Credentials.AdminToken))
	defer admin.Close()
	require.Value(admin.CreateTask(t.Context(), definition))
	f.cluster = require.Value(client.Connect(t.Context(), options))
	t.Cleanup(f.cluster.Close)
	return f
}

func (f *checkedFleet) newTokenFunc(id string) client.TokenFunc {
	return func(context.Context) (string, error) { return f.Credentials.IssueClientToken(id) }
}

func (f *checkedFleet) computeLoss(model []float32) float32 {
	return tensor.SquaredDistance(model, f.optimum) / float32(len(model))
}

// runEpochs returns the last served model, and fails if a client is served a new one that none has evaluated.
func (f *checkedFleet) runEpochs(epochCount int) (served []float32) {
	for range epochCount {
		for index := range 8 {
			var upload func()
			served, upload = f.trainClient(index)
			upload()
		}
		queryCluster[api.FlushReply](f.testCluster, "epoch", "flush")
	}
	return served
}

func (f *checkedFleet) trainClient(index int) (served []float32, upload func()) {
	id := fmt.Sprint("client", index)
	device := require.Value(f.cluster.NewClient(id, client.ClientOptions{Token: f.newTokenFunc(id)}))
	signature := newSignature(0).values
	earlier := f.evaluated
	assignment := require.Value(device.CheckInAndEvaluate(f.t.Context(), signature, func(parameters client.Parameters) (float32, error) {
		f.evaluated = append(f.evaluated, parameters["weight"])
		return f.computeLoss(parameters["weight"]), nil
	}))
	served = assignment.Parameters["weight"]
	if earlier != nil && !slices.ContainsFunc(earlier, func(model []float32) bool { return slices.Equal(model, served) }) {
		f.t.Fatalf("version %d serves a model that no client has evaluated", assignment.Version)
	}
	var settings map[string]float32
	require.NoError(f.t, json.Unmarshal(assignment.ClientConfig, &settings))
	trained := slices.Clone(assignment.TrainingParameters["weight"])
	for range 2 {
		tensor.Scale(1-settings["learning_rate"], trained)
		tensor.Axpy(settings["learning_rate"], f.optimum, trained)
	}
	tensor.Axpy(1, tensor.DrawNormal(f.random, len(trained), 0.1), trained)
	return served, func() {
		require.Value(device.Upload(f.t.Context(), assignment, client.Update{
			Trained: client.Parameters{"weight": trained}, Signature: signature, ExampleCount: 1,
		}))
	}
}

func TestExcessiveLearningRateIsHeld(t *testing.T) {
	t.Parallel()
	for _, encoding := range []api.Encoding{api.EncodingI8, api.EncodingPacked} {
		f := startCheckedFleet(t, encoding)
		learnedLoss := f.computeLoss(f.runEpochs(16))
		f.requireOutput("settings", "settings", "set", `client_config={"learning_rate":10}`)
		if heldLoss := f.computeLoss(f.runEpochs(16)); learnedLoss > 0.5 || heldLoss > learnedLoss {
			t.Errorf("%s: the served loss went from 2 to %v, and then to %v", encoding, learnedLoss, heldLoss)
		}
		f.requireOutput("held", "release", "status")
		if metrics := string(f.sendRequest(0, f.Credentials.AdminToken, "GET /metrics",
			nil).body); !strings.Contains(metrics, `acfl_group_release_state{group="1",state="held"} 1`) {
			t.Errorf("%s: the metrics do not show a held release", encoding)
		}
		if release := queryCluster[api.GroupList](f.testCluster, "release", "status").Groups[0].Release; release.ResetCount < 2 {
			t.Errorf("%s: the release is %+v, expected the 2 resets that raise the alert", encoding, release)
		}
	}
}

func TestStaleUploadsAreCheckedWithoutAnotherRound(t *testing.T) {
	t.Parallel()
	f := startCheckedFleet(t, api.EncodingF32)
	var uploads []func()
	for index := range 16 {
		_, upload := f.trainClient(index)
		uploads = append(uploads, upload)
	}
	for index, upload := range uploads {
		if index%8 == 0 {
			queryCluster[api.FlushReply](f.testCluster, "epoch", "flush", "--advance", "3h")
		}
		upload()
	}
	queryCluster[api.FlushReply](f.testCluster, "epoch", "flush")
	f.requireOutput("passed", "release", "status")
}

func TestOperatorPausesAndApprovesReleases(t *testing.T) {
	t.Parallel()
	f := startCheckedFleet(t, api.EncodingF32)
	f.requireFailure("no model awaits approval", "release", "approve")
	f.requireFailure("group 999 is not a live group", "release", "pause", "--group", 999)
	f.requireOutput("An operator paused the releases of 1 group.", "release", "pause")
	initialLoss := f.computeLoss(f.runEpochs(1))
	pausedLoss := f.computeLoss(f.runEpochs(4))
	f.requireOutput("a model awaits approval", "release", "status")
	f.requireOutput("An operator approved the waiting release of group 1.", "release", "approve", "--group", 1)
	approvedLoss := f.computeLoss(f.runEpochs(1))
	f.requireOutput("An operator resumed the releases of group 1.", "release", "resume", "--group", 1)
	if resumedLoss := f.computeLoss(f.runEpochs(4)); pausedLoss != initialLoss ||
		approvedLoss >= pausedLoss || resumedLoss >= approvedLoss {
		t.Errorf("the losses are %v at first, %v in the pause, %v after the approval and %v after the resumption",
			initialLoss, pausedLoss, approvedLoss, resumedLoss)
	}
}
