package simulate

import (
	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

// Thresholds of the report's verdicts. Losses are in nats.
const (
	minGroupClientCount    = 3
	globalLossTolerance    = 0.01
	maxMeanRegret          = 0.03
	maxMeanRegretShare     = 0.10
	maxRegret              = 0.10
	maxRegretShare         = 0.25
	settledIntervalSeconds = 24 * secondsPerHour
	maxSettledEventCount   = 10
	secondsPerHour         = 3600
)

// Baselines holds every client's score under the three reference methods.
type Baselines struct{ Local, Global, Oracle []Score }

// Report is the JSON result of a simulation. docs/simulation.md defines its fields.
type Report struct {
	Workload string `json:"workload"`
	Partition
	LiveGroupCount    int     `json:"live_group_count"`
	AcknowledgedCount uint64  `json:"acknowledged_count"`
	DeferredCount     uint64  `json:"deferred_count"`
	RefreshCount      uint64  `json:"refresh_count"`
	AppliedCount      uint64  `json:"applied_count"`
	DivergedCount     uint64  `json:"diverged_count"`
	PriorUpdateCount  uint64  `json:"prior_update_count"`
	CheckInsPerSecond float64 `json:"checkins_per_second"`
	// MeanLoss weighs every community equally; Accuracy weighs every client equally.
	MeanLoss         float64  `json:"mean_loss"`
	Accuracy         *float64 `json:"accuracy,omitempty"`
	RecentEventCount int      `json:"last_day_event_count"`
	IsSettled        bool     `json:"settled"`
	// Verdicts is nil without baselines.
	*Verdicts
	// GapSummary is nil without central losses.
	*GapSummary
	// RiseSummary is nil without loss histories.
	*RiseSummary
	Comparison  []MethodReport    `json:"comparison,omitempty"`
	Communities []CommunityReport `json:"communities"`
	Events      []EventReport     `json:"events"`
}

// Partition compares the final groups with the communities.
type Partition struct {
	GroupCount        int     `json:"group_count"`
	RecoveredCount    int     `json:"recovered_count"`
	AdjustedRandIndex float64 `json:"adjusted_rand_index"`
}

// MethodReport is one row of the comparison between methods.
type MethodReport struct {
	Method   string   `json:"method"`
	Setting  string   `json:"setting"`
	Accuracy *float64 `json:"accuracy,omitempty"`
	// Partition is nil for the baselines.
	*Partition
	Verdicts
}

// Verdicts compare a run with the baselines.
type Verdicts struct {
	MeanRegret     float64 `json:"mean_regret"`
	MeanGain       float64 `json:"mean_gain"`
	WorstRegret    float64 `json:"worst_regret"`
	WorstCommunity string  `json:"worst_community"`
	HasNoHarm      bool    `json:"no_harm"`
	IsNearOracle   bool    `json:"near_oracle"`
}

// CommunityReport describes one true community.
type CommunityReport struct {
	Name        string `json:"name"`
	ClientCount int    `json:"client_count"`
	// Group holds most of its clients.
	Group       uint64 `json:"group"`
	IsRecovered bool   `json:"recovered"`
	// The discovery fields are null for a community that is not recovered.
	DiscoveredAtSeconds *float64 `json:"discovered_at_s"`
	ClientsAtDiscovery  *int     `json:"clients_at_discovery"`
	Loss                float64  `json:"loss"`
	// BaselineLosses is nil without baselines.
	*BaselineLosses
	// CentralGap is nil without central losses.
	*CentralGap
	*LossHistory
}

// BaselineLosses are a community's losses under the baselines, and its own verdicts.
type BaselineLosses struct {
	LocalLoss    float64 `json:"local_loss"`
	GlobalLoss   float64 `json:"global_loss"`
	OracleLoss   float64 `json:"oracle_loss"`
	Regret       float64 `json:"regret"`
	HasNoHarm    bool    `json:"no_harm"`
	IsNearOracle bool    `json:"near_oracle"`
}

// EventReport is an event with its simulated time.
type EventReport struct {
	AtSeconds float64 `json:"at_s"`
	api.Event
}

// NewReport scores a run of w. baselines may be nil.
func NewReport(w *workload.Workload, run *Run, baselines *Baselines) *Report {
	report := &Report{
		Workload: w.Name, LiveGroupCount: run.LiveGroupCount, Events: []EventReport{}, PriorUpdateCount: run.PriorUpdateCount,
		AcknowledgedCount: run.AcknowledgedCount, AppliedCount: run.AppliedCount, DivergedCount: run.DivergedCount,
		DeferredCount: run.DeferredCount, RefreshCount: run.RefreshCount,
		CheckInsPerSecond: float64(len(w.Trace)) / max(run.ReplayTime.Seconds(), 1e-9),
	}
	recentStart := w.ComputeDuration() - settledIntervalSeconds
	for _, event := range run.Events {
		report.Events = append(report.Events, EventReport{event.TaskTimeSeconds, event})
		if event.TaskTimeSeconds > recentStart && event.Type != api.EventReset {
			report.RecentEventCount++
		}
	}
	report.IsSettled = report.RecentEventCount <= maxSettledEventCount
	communities := listCommunities(w)
	report.scoreGroups(w, run, communities)
	report.scoreModels(communities, run.Scores, baselines)
	if run.LossHistories != nil {
		report.scoreHistories(run.LossHistories)
	}
	if w.CentralLosses != nil {
		report.scoreGaps(w.CentralLosses)
	}
	return report
}

// NewMethodReport compares a method's scores with the baselines.
func NewMethodReport(method, setting string, w *workload.Workload, scores []Score, baselines *Baselines) MethodReport {
	communities := listCommunities(w)
	report := &Report{Communities: make([]CommunityReport, len(communities))}
	report.scoreModels(communities, scores, baselines)
	return MethodReport{Method: method, Setting: setting, Accuracy: report.Accuracy, Verdicts: *report.Verdicts}
}

func (r *Report) scoreModels(communities []community, scores []Score, baselines *Baselines) {
	var scoredClients []int
	for i, c := range communities {
		r.Communities[i].Loss = averageScores(scores, c.clients).Loss
		r.MeanLoss += r.Communities[i].Loss / float64(len(communities))
		scoredClients = append(scoredClients, c.clients...)
	}
	r.Accuracy = averageScores(scores, scoredClients).Accuracy
	if baselines != nil {
		r.compareWithBaselines(communities, baselines)
	}
}

func (r *Report) scoreGroups(w *workload.Workload, run *Run, communities []community) {
	checkInCounts := make([]int, len(w.Clients))
	for _, row := range w.Trace {
		checkInCounts[row.Client]++
	}
	all := newContingencyTable(communities, run.FinalGroups, func(int) bool { return true })
	returning := newContingencyTable(communities, run.FinalGroups, func(client int) bool { return checkInCounts[client] >= 2 })
	for _, size := range all.groupSizes {
		if size >= minGroupClientCount {
			r.GroupCount++
		}
	}
	r.AdjustedRandIndex = all.computeAdjustedRandIndex()
	fetches := listFetches(w, run.ServedGroups)
	r.Communities = make([]CommunityReport, len(communities))
	for i, c := range communities {
		entry := &r.Communities[i]
		entry.Name, entry.ClientCount = c.name, len(c.clients)
		if entry.IsRecovered, entry.Group = returning.isRecovered(i); !entry.IsRecovered {
			continue
		}
		r.RecoveredCount++
		atSeconds, found := findDiscovery(fetches, c)
		if !found {
			atSeconds = w.ComputeDuration()
		}
		entry.DiscoveredAtSeconds, entry.ClientsAtDiscovery = &atSeconds, new(countReportedClients(w, c.name, atSeconds))
	}
}

func (r *Report) compareWithBaselines(communities []community, baselines *Baselines) {
	verdicts := &Verdicts{HasNoHarm: true, IsNearOracle: true}
	for i, c := range communities {
		loss := r.Communities[i].Loss
		b := &BaselineLosses{
			LocalLoss:  averageScores(baselines.Local, c.clients).Loss,
			GlobalLoss: averageScores(baselines.Global, c.clients).Loss,
			OracleLoss: averageScores(baselines.Oracle, c.clients).Loss,
		}
		gain := b.GlobalLoss - b.OracleLoss
		b.Regret = loss - b.OracleLoss
		b.HasNoHarm = loss <= b.LocalLoss && loss <= b.GlobalLoss+globalLossTolerance
		b.IsNearOracle = b.Regret <= max(maxRegret, maxRegretShare*gain)
		r.Communities[i].BaselineLosses = b
		verdicts.MeanRegret += b.Regret / float64(len(communities))
		verdicts.MeanGain += gain / float64(len(communities))
		verdicts.HasNoHarm = verdicts.HasNoHarm && b.HasNoHarm
		verdicts.IsNearOracle = verdicts.IsNearOracle && b.IsNearOracle
		if i == 0 || b.Regret > verdicts.WorstRegret {
			verdicts.WorstRegret, verdicts.WorstCommunity = b.Regret, c.name
		}
	}
	verdicts.IsNearOracle = verdicts.IsNearOracle && verdicts.MeanRegret <= max(maxMeanRegret, maxMeanRegretShare*verdicts.MeanGain)
	r.Verdicts = verdicts
}
