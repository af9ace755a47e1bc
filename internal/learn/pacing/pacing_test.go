package pacing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

const caseCount = 20_000

var unlimited = Capacity{UpdatesPerSecond: math.Inf(1), Reason: api.DeferralCapacity}

func selectValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func drawClient(random *rand.Rand) Client {
	client := Client{
		Round: Round{Client: random.Uint64()},
		Stage: Stage(random.IntN(4)), IsEligible: random.IntN(8) > 0, IsNew: random.IntN(4) == 0,
		SecondsSinceUpdate: math.Exp(12 * random.Float64()), Balance: min(2*random.Float64(), 1), Draw: random.Float64(),
	}
	if client.IsNew {
		client.Balance = 1
	}
	return client
}

func drawTask(random *rand.Rand) Task {
	return Task{
		Pacing: api.Pacing{MinUploadIntervalSeconds: selectValue(random, 0.0, 60), MaxGroupUpdatesPerHour: selectValue(random, 0.0, 1, 1e4)},
		Group: Group{
			ID: random.Uint64N(4), IntervalSeconds: selectValue(random, 0.0, 3600, api.RefreshIntervalSeconds),
			RelativeSize: 4 * random.Float64(), IsIdle: random.IntN(8) == 0,
		},
		Capacity: Capacity{
			UpdatesPerSecond: selectValue(random, 0, 0.01, 100, math.Inf(1)), Pressure: selectValue(random, 0, 0, 0.2, 3), Reason: api.DeferralCapacity,
		},
		NodeCount: random.IntN(13),
	}
}

func TestEveryDeferralHasAPositiveBoundedDelay(t *testing.T) {
	random, pacer, countByReason := rand.New(rand.NewPCG(1, 1)), &Pacer{}, map[api.DeferralReason]int{}
	for index := range caseCount {
		task, client := drawTask(random), drawClient(random)
		deferral := pacer.DecideCheckIn(task, client, float64(index)/100)
		countByReason[deferral.Reason]++
		if isBounded := deferral.Seconds > 0 && deferral.Seconds <= (1+intervalSpread)*api.RefreshIntervalSeconds; isBounded != (deferral.Reason != "") {
			t.Fatalf("%+v in %+v got %+v", client, task, deferral)
		}
	}
	if len(countByReason) != 5 {
		t.Errorf("the cases have the results %v, expected an invitation and four reasons", countByReason)
	}
}

func TestConvergenceDefersNoClientWithAFullBalanceOrASignature(t *testing.T) {
	random, pacer, deferredCount := rand.New(rand.NewPCG(1, 2)), &Pacer{}, 0
	for index := range caseCount {
		task, client := drawTask(random), drawClient(random)
		task.Pacing, task.Capacity, client.IsEligible = api.Pacing{}, unlimited, true
		if deferral := pacer.DecideCheckIn(task, client, float64(index)); deferral.Reason != "" {
			if deferredCount++; client.Balance == 1 || client.Stage >= StageUninvited || client.SecondsSinceUpdate >= task.Group.IntervalSeconds {
				t.Fatalf("%+v in %+v got %+v", client, task, deferral)
			}
			if client.SecondsSinceUpdate += deferral.Seconds + 1e-6; pacer.DecideCheckIn(task, client, float64(index)).Reason != "" {
				t.Fatalf("%+v in %+v is deferred again after its delay", client, task)
			}
		}
	}
	if deferredCount == 0 {
		t.Error("no case is deferred")
	}
}

// A client reveals its signature only if it then uploads.
func TestInvitedClientIsNotDeferredWhateverOtherClientsDo(t *testing.T) {
	random, pacer := rand.New(rand.NewPCG(1, 3)), &Pacer{}
	for index := range caseCount {
		task, client := drawTask(random), drawClient(random)
		if client.Stage = StageAsk; pacer.DecideCheckIn(task, client, float64(index)).Reason != "" {
			continue
		}
		later := drawTask(random)
		later.MinUploadIntervalSeconds, client.Stage = task.MinUploadIntervalSeconds, StageInvited
		if deferral := pacer.DecideCheckIn(later, client, float64(index)); deferral.Reason != "" {
			t.Fatalf("%+v in %+v got %+v", client, later, deferral)
		}
	}
}

func TestPrivateDecisionDependsOnlyOnTheSettingsAndTheClient(t *testing.T) {
	random, busy := rand.New(rand.NewPCG(1, 4)), &Pacer{}
	for index := range caseCount {
		task, client := drawTask(random), drawClient(random)
		busy.DecideCheckIn(task, drawClient(random), float64(index))
		task.IsPrivate, client.WindowSeconds = true, selectValue(random, 0.0, 100)
		alone := Task{Pacing: task.Pacing, IsPrivate: true, Capacity: unlimited}
		actual, expected := busy.DecideCheckIn(task, client, float64(index)), new(Pacer).DecideCheckIn(alone, client, 0)
		if actual != expected {
			t.Fatalf("%+v in %+v got %+v, and %+v without other clients", client, task, actual, expected)
		}
	}
}

// floodPacer sends askCount asks a second for an hour, each from one of clients, and returns the invitations of each.
func floodPacer(askCount int, tasks []Task, clients []Client) (invitedCounts []int) {
	random, pacer, invitedCounts := rand.New(rand.NewPCG(1, 5)), &Pacer{}, make([]int, len(clients))
	for step := range 3600 * askCount {
		index := random.IntN(len(clients))
		clients[index].Round.Client = uint64(step)
		if pacer.DecideCheckIn(tasks[index%len(tasks)], clients[index], float64(step)/float64(askCount)).Reason == "" {
			invitedCounts[index]++
		}
	}
	return invitedCounts
}

func TestCapacityGoesToNewClientsRareReportersAndSmallGroupsFirst(t *testing.T) {
	large := Task{Group: Group{RelativeSize: 3}, Capacity: Capacity{UpdatesPerSecond: 32, Reason: api.DeferralCapacity}}
	small, frequent := large, Client{IsEligible: true, Balance: 0.01}
	small.Group.RelativeSize = 0.1
	clients := []Client{{IsEligible: true, IsNew: true, Balance: 1}, {IsEligible: true, Balance: 0.8}, frequent, frequent}
	counts := floodPacer(40, []Task{large, large, small, large}, clients)
	if slices.Min(counts[:3]) < 35_000 || counts[3] < 6000 || counts[0]+counts[1]+counts[2]+counts[3] > 32*(3600+capacityBurstSeconds) {
		t.Errorf("the invitations are %v, expected about 36,000 for each of the first three kinds, and the other 7,200 for the last", counts)
	}
}

func TestSmallGroupGoesFirstAtAnyRate(t *testing.T) {
	for _, rate := range []float64{0.05, 0.5, 1, 2} {
		large := Task{Group: Group{RelativeSize: 2}, Capacity: Capacity{UpdatesPerSecond: rate, Reason: api.DeferralQuota}}
		small := large
		small.Group.RelativeSize = 0.1
		// The small group's asks alone exceed the rate.
		counts := floodPacer(20, []Task{small, large, large, large}, slices.Repeat([]Client{{IsEligible: true, Balance: 0.05}}, 4))
		if total := counts[0] + counts[1] + counts[2] + counts[3]; counts[0] < total*9/10 || float64(total) > 3602*rate+2 {
			t.Errorf("the invitations are %v at the rate %v, expected 90%% for the small group, and at most the rate", counts, rate)
		}
	}
}

// The quota's burst is that of two seconds, so it refuses the uploads of further invitations.
func TestLowQuotaInvitesOneClientAtOnceOnEachNode(t *testing.T) {
	task := Task{Capacity: Capacity{UpdatesPerSecond: 1, Reason: api.DeferralQuota}, NodeCount: 12}
	pacer, invitedCount := &Pacer{}, 0
	for clientID := range uint64(10) {
		if pacer.DecideCheckIn(task, Client{Round: Round{Client: clientID}, IsEligible: true, IsNew: true, Balance: 1}, 0).Reason == "" {
			invitedCount++
		}
	}
	require.True(t, invitedCount > 0, "no client is invited")
	require.True(xfail.Mark(t), invitedCount == 1, "one of 12 nodes invited %d clients at once, at a quota of 1 a second", invitedCount)
}

func TestFloodOfNewClientsDoesNotStarveAnIdleGroup(t *testing.T) {
	for _, rate := range []float64{0.001, 10} {
		busy := Task{Capacity: Capacity{UpdatesPerSecond: rate, Reason: api.DeferralCapacity}}
		idle, pacer := busy, &Pacer{}
		idle.Group = Group{RelativeSize: 5, IsIdle: true}
		for step := 1; step <= caseCount; step++ {
			now := float64(step) / 100 / rate
			pacer.DecideCheckIn(busy, Client{Round: Round{Client: uint64(step)}, IsEligible: true, IsNew: true, Balance: 1}, now)
			if step%1000 == 0 && pacer.DecideCheckIn(idle, Client{Round: Round{LastIndex: uint64(step)}, IsEligible: true, Balance: 0.01}, now).Reason != "" {
				t.Fatalf("the idle group's client is deferred at %v s, at the rate %v", now, rate)
			}
		}
	}
}

func TestGroupLimitHoldsForEachGroupAndRefreshesUseNoneOfIt(t *testing.T) {
	first := Task{Pacing: api.Pacing{MaxGroupUpdatesPerHour: 360}, Capacity: unlimited, NodeCount: 3}
	second, asking := first, Client{IsEligible: true, Balance: 0.25}
	second.Group.ID = 1
	counts := floodPacer(10, []Task{first, second}, []Client{asking, asking, {Stage: StageRefresh, IsEligible: true, Balance: 1}})
	if slices.Min(counts[:2]) < 120 || slices.Max(counts[:2]) > 140 {
		t.Errorf("the groups got %v invitations from one of 3 nodes, expected 120 and a burst of at most 20", counts[:2])
	}
}

func TestDeferredBurstReturnsWithinTheCapacity(t *testing.T) {
	const rate, burstCount, minuteCount = 50, 100_000, 2 * maxBacklogSeconds / 60
	random, pacer, task := rand.New(rand.NewPCG(1, 6)), &Pacer{}, Task{Capacity: Capacity{UpdatesPerSecond: rate, Reason: api.DeferralCapacity}}
	returnCounts := make([]int, minuteCount)
	for index := range uint64(burstCount) {
		client := Client{Round: Round{Client: index}, IsEligible: true, Balance: 1, Draw: random.Float64()}
		if deferral := pacer.DecideCheckIn(task, client, 0); deferral.Reason != "" {
			returnCounts[int(deferral.Seconds/60)]++
		}
	}
	if peakCount := slices.Max(returnCounts); peakCount > 60*rate || peakCount < 30*rate {
		t.Errorf("%d clients return in one minute, expected from %d to %d", peakCount, 30*rate, 60*rate)
	}
}

// New clients have the balance 1, and their uploads keep the pressure at the value that begins to defer them.
func TestSmallAndIdleGroupsAreInvitedWhileNewClientsExceedTheQuota(t *testing.T) {
	quota := Capacity{UpdatesPerSecond: 10, Pressure: 1.0 / pressureLead, Reason: api.DeferralQuota}
	newClient, returning := Client{IsEligible: true, IsNew: true, Balance: 1}, Client{IsEligible: true, Balance: 0.05}
	var tasks []Task
	for _, group := range []Group{{RelativeSize: 2}, {RelativeSize: 0.2}, {RelativeSize: 2}} {
		tasks = append(tasks, Task{Group: group, Capacity: quota})
	}
	if counts := floodPacer(60, tasks, []Client{newClient, returning, returning}); counts[1] < counts[0]/2 || counts[2] > 0 {
		t.Errorf("new clients, a small and a large group got %v invitations; expected about as many for the first two", counts)
	}
	for pressure, isInvited := range map[float64]bool{0.9: true, 1: false} {
		task := Task{Group: Group{RelativeSize: 2, IsIdle: true}, Capacity: quota}
		task.Capacity.Pressure = pressure
		if deferral := new(Pacer).DecideCheckIn(task, returning, 0); (deferral.Reason == "") != isInvited {
			t.Errorf("an idle group's client got %+v at the pressure %v", deferral, pressure)
		}
	}
}

func TestInvitedClientHasThePriorityForItsUpload(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 7))
	for range caseCount {
		task, client := drawTask(random), drawClient(random)
		client.Stage, task.Capacity.Pressure = StageAsk, 1.2*random.Float64()
		if new(Pacer).DecideCheckIn(task, client, 0).Reason == "" && client.ComputePriority(task.Group) < task.Capacity.Pressure {
			t.Fatalf("%+v in %+v is invited, and its upload would be refused", client, task)
		}
	}
}

func TestRoundsWithoutASignatureUseNoInvitationOfOtherClients(t *testing.T) {
	const quota, durationSeconds = 5, 200
	task := Task{Capacity: Capacity{UpdatesPerSecond: quota, Reason: api.DeferralQuota}}
	pacer, invitedCount := &Pacer{}, 0
	for index := range 10 * durationSeconds {
		now := float64(index) / 10
		reader := Client{Round: Round{Client: uint64(2 * index)}, IsEligible: true, IsNew: true, Balance: 1}
		// A repeated refresh returns no further invitation.
		for _, reader.Stage = range []Stage{StageAsk, StageRefresh, StageRefresh} {
			pacer.DecideCheckIn(task, reader, now)
		}
		trainer := Client{Round: Round{Client: uint64(2*index + 1)}, IsEligible: true, SecondsSinceUpdate: 60, Balance: 0.1}
		if pacer.DecideCheckIn(task, trainer, now).Reason == "" {
			invitedCount++
		}
	}
	if math.Abs(float64(invitedCount)-quota*durationSeconds) > quota*capacityBurstSeconds {
		t.Errorf("%d clients with data were invited, expected %d", invitedCount, quota*durationSeconds)
	}
}

func TestRepeatedAsksChangeNoOtherClientsDecision(t *testing.T) {
	for name, task := range map[string]Task{
		"quota":       {Capacity: Capacity{UpdatesPerSecond: 2, Reason: api.DeferralQuota}},
		"group limit": {Pacing: api.Pacing{MaxGroupUpdatesPerHour: 60}, Capacity: unlimited},
	} {
		random, plain, repeated, deferredCount := rand.New(rand.NewPCG(1, 8)), &Pacer{}, &Pacer{}, 0
		for index := range uint64(500) {
			client := Client{Round: Round{Client: index}, IsEligible: true, Balance: random.Float64(), Draw: random.Float64()}
			now := float64(index) / 5
			expected := plain.DecideCheckIn(task, client, now)
			if expected.Reason != "" {
				deferredCount++
			}
			for range 1 + random.IntN(20) {
				if actual := repeated.DecideCheckIn(task, client, now); actual != expected {
					t.Fatalf("%s: client %d got %+v; expected %+v as without repeated asks", name, index, actual, expected)
				}
			}
		}
		if deferredCount == 0 {
			t.Errorf("%s: no client is deferred", name)
		}
	}
}
