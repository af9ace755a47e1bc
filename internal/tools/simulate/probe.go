package simulate

import (
	"context"
	"fmt"
	"slices"

	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// probedClientCount is the number of clients of each community whose deployed loss is measured every hour.
// A client whose test data is unlike its training data can lose over a nat, which would dominate a smaller sample.
const probedClientCount = 32

// LossSample is a community's test loss under the models that its clients had deployed at one time.
type LossSample struct {
	AtSeconds float64 `json:"at_s"`
	Loss      float64 `json:"loss"`
	// Group served most of those clients.
	Group uint64 `json:"group"`
}

// LossHistory is the deployed loss of a community over time, from its first check-in on.
type LossHistory struct {
	InitialLoss  float64      `json:"initial_loss"`
	ServedLosses []LossSample `json:"served_losses"`
	// WorstRise is the largest excess of a sample over an earlier one, and WorstExcess that over InitialLoss. Neither is negative.
	WorstRise   float64 `json:"worst_rise"`
	WorstExcess float64 `json:"worst_excess"`
}

func (h *LossHistory) addSample(sample LossSample) {
	for _, earlier := range h.ServedLosses {
		h.WorstRise = max(h.WorstRise, sample.Loss-earlier.Loss)
	}
	h.WorstExcess, h.ServedLosses = max(h.WorstExcess, sample.Loss-h.InitialLoss), append(h.ServedLosses, sample)
}

// lossProbe measures the LossHistory of each community. Its devices are copies of clients, with deployments of their own,
// and check in every hour. Those check-ins change nothing in the backend.
type lossProbe struct {
	deployer
	// deployments is in the order of the concatenated clients.
	deployments []deployment
	// These are in the order of listCommunities.
	clients      [][]int
	firstSeconds []float64
	histories    []*LossHistory
	nextSeconds  float64
}

func newLossProbe(d deployer) *lossProbe {
	w, p := d.population.Workload, &lossProbe{deployer: d}
	firstSeconds, duration := map[string]float64{}, w.ComputeDuration()
	for _, row := range w.Trace {
		name := w.Clients[row.Client].GetPhase(row.FetchSeconds).Community
		if first, found := firstSeconds[name]; !found || row.FetchSeconds < first {
			firstSeconds[name] = row.FetchSeconds
		}
	}
	for _, c := range listCommunities(w) {
		clients, history := sampleEvenly(c.clients, probedClientCount), &LossHistory{}
		for _, client := range clients {
			history.InitialLoss += computeTestLoss(w, client, duration, w.InitialParameters) / float64(len(clients))
		}
		p.deployments = append(p.deployments, make([]deployment, len(clients))...)
		p.clients = append(p.clients, clients)
		p.firstSeconds = append(p.firstSeconds, firstSeconds[c.name])
		p.histories = append(p.histories, history)
	}
	return p
}

func computeTestLoss(w *workload.Workload, client int, atSeconds float64, parameters []float32) float64 {
	return computeScore(parameters, w.Clients[client].GetPhase(atSeconds).Test).Loss
}

// measureLosses adds a sample to the history of each community that has appeared, unless the last one is less than an hour old.
// Each client has its final data throughout, so that a drift does not count as a rise.
func (p *lossProbe) measureLosses(ctx context.Context, progress Progress) error {
	if progress.AtSeconds < p.nextSeconds {
		return nil
	}
	p.nextSeconds = min(progress.AtSeconds+secondsPerHour, progress.DurationSeconds)
	clients := slices.Concat(p.clients...)
	losses, groups := make([]float64, len(clients)), make([]uint64, len(clients))
	err := syncutil.RunInParallel(ctx, len(clients), maxConcurrentClients, func(ctx context.Context, index int) error {
		checkIn := p.population.NewCheckIn(clients[index], progress.DurationSeconds)
		checkIn.IsProbe = true
		assignment, err := p.checkInAndDeploy(ctx, checkIn, &p.deployments[index])
		if err == nil {
			groups[index] = assignment.Group
			losses[index] = computeTestLoss(p.population.Workload, clients[index], progress.DurationSeconds, assignment.Deployed)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("measure the deployed losses at %.0f s: %w", progress.AtSeconds, err)
	}
	for index, history := range p.histories {
		clientCount, countByGroup := len(p.clients[index]), map[uint64]int{}
		for _, group := range groups[:clientCount] {
			countByGroup[group]++
		}
		if group, _, _ := findMainGroup(countByGroup); progress.AtSeconds >= p.firstSeconds[index] {
			history.addSample(LossSample{progress.AtSeconds, computeMean(losses[:clientCount]), group})
		}
		losses, groups = losses[clientCount:], groups[clientCount:]
	}
	return nil
}

// RiseSummary holds the largest WorstRise and WorstExcess of any community.
type RiseSummary struct {
	WorstRise          float64 `json:"worst_rise"`
	WorstRiseCommunity string  `json:"worst_rise_community"`
	WorstExcess        float64 `json:"worst_excess"`
}

func (r *Report) scoreHistories(histories []*LossHistory) {
	r.RiseSummary = &RiseSummary{}
	for index, history := range histories {
		r.Communities[index].LossHistory, r.WorstExcess = history, max(r.WorstExcess, history.WorstExcess)
		if index == 0 || history.WorstRise > r.WorstRise {
			r.WorstRise, r.WorstRiseCommunity = history.WorstRise, r.Communities[index].Name
		}
	}
}
