package coordinator

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// metricsCollector reports the node's status and the statistics of each group.
type metricsCollector struct {
	*Coordinator
}

// Describe describes nothing, which registers the collector as unchecked: its set of group labels changes.
func (metricsCollector) Describe(chan<- *prometheus.Desc) {}

func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	emit := func(name, help string, valueType prometheus.ValueType, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), valueType, value)
	}
	counter, gauge, status := prometheus.CounterValue, prometheus.GaugeValue, c.GetStatus()
	emit("acfl_accepted_updates_total", "Updates that the cluster accepted.", counter, float64(status.AcceptedUpdateCount), nil)
	emit("acfl_applied_updates_total", "Updates that the cluster applied and published.", counter, float64(status.AppliedUpdateCount), nil)
	emit("acfl_discarded_updates_total", "Unpublished updates that an operator discarded, or dropped by a restore.",
		counter, float64(status.DiscardedUpdateCount), nil)
	emit("acfl_events_total", "Events that the cluster published.", counter, float64(status.EventCount), nil)
	emit("acfl_clients", "Clients with an accepted update.", gauge, float64(status.ClientCount), nil)
	emit("acfl_catalog_version", "The last epoch that this node knows to be published.", gauge, float64(status.Version), nil)
	emit("acfl_groups", "Live groups.", gauge, float64(status.GroupCount), nil)
	emit("acfl_alarms", "Alarms in this node's status.", gauge, float64(len(status.Alarms)), nil)
	emit("acfl_publication_delay_seconds", "Age of the sealed, unpublished epoch.", gauge, c.Ledger.GetPublicationDelay().Seconds(), nil)
	emit("acfl_requests_in_flight", "Check-ins and uploads in progress on this node.", gauge, float64(c.requestsInFlight.Load()), nil)
	if privacy := status.Privacy; privacy != nil {
		emit("acfl_privacy_epsilon", "A private task's bound on the privacy loss of one client in 30 days.", gauge, privacy.Epsilon, nil)
		emit("acfl_privacy_spent_epsilon",
			"A private task's bound on the privacy loss of one client since the task was created.", gauge, privacy.SpentEpsilon, nil)
		emit("acfl_privacy_window", "The number of a private task's open window.", gauge, float64(privacy.Window), nil)
	}

	state := c.Catalog.GetLoaded()
	if state == nil {
		return
	}
	emit("acfl_backup_age_seconds", "Time since the start of the last verified backup, or +Inf.", gauge, c.getBackupAgeSeconds(), nil)
	emit("acfl_disk_group_limit", "The number of groups that the disks can carry.",
		gauge, float64(c.Capacity.GetPlan(state).CountMaxGroups()), nil)
	fleets := describeFleets(state)
	for _, seed := range state.Pool.ListSeeds() {
		if seed.Spare {
			continue
		}
		emitGroup := func(name, help string, value *float64) {
			if value != nil {
				emit(name, help, gauge, *value, prometheus.Labels{"group": strconv.FormatUint(seed.ID, 10)})
			}
		}
		statistics := seed.Summarize(state.GetTaskTime())
		emitGroup("acfl_group_support", "Decaying sum of the group's balance weights.", &statistics.Support)
		emitGroup("acfl_group_staleness_seconds", "Mean time from check-in to upload.", &statistics.MeanStalenessSeconds)
		emitGroup("acfl_group_step_size", "The optimizer's multiple of the mean delta.", &statistics.StepSize)
		emitGroup("acfl_group_clipped_share", "Share of recent updates that were scaled down as oversized.", &statistics.ClippedShare)
		emitGroup("acfl_group_excluded_share",
			"Share of recent updates that were all zeros or trained from a discarded model.", &statistics.ExcludedShare)
		emitGroup("acfl_group_unreleased_updates", "Applied updates that are still buffered for the candidate.",
			new(float64(statistics.UnreleasedUpdateCount)))
		emitGroup("acfl_group_served_loss", "Mean held-out loss under the served model.", statistics.ServedLoss)
		emitGroup("acfl_group_local_loss", "Mean held-out loss under local training.", statistics.LocalLoss)
		emitGroup("acfl_group_worse_than_local_share", "Share of clients that do worse than local training.",
			statistics.WorseThanLocalShare)
		fleet, group := fleets[seed.ID], strconv.FormatUint(seed.ID, 10)
		emitGroup("acfl_group_active_clients", "Estimated number of the group's clients that have not departed.",
			new(float64(fleet.ActiveClientCount)))
		emitGroup("acfl_group_upload_interval_seconds", "Time for which a client of a converged group is deferred.",
			&fleet.UploadIntervalSeconds)
		for name, summary := range fleet.Metrics {
			emit("acfl_group_metric", "Mean of a declared metric over the group's clients.",
				gauge, summary.Mean, prometheus.Labels{"group": group, "metric": name})
		}
		for reason, share := range fleet.FailureShares {
			emit("acfl_group_failure_share", "Share of the reported rounds that failed.",
				gauge, share, prometheus.Labels{"group": group, "reason": string(reason)})
		}
		release := state.DescribeRelease(seed.ID)
		emit("acfl_group_release_state", "1 for the state of the group's release check.",
			gauge, 1, prometheus.Labels{"group": strconv.FormatUint(seed.ID, 10), "state": string(release.State)})
		emitGroup("acfl_group_held_candidates",
			"Candidates that were worse than the served model, since the last one that passed.", new(float64(release.HeldCount)))
		emitGroup("acfl_group_diverged_candidates", "Held candidates that were so much worse that they were reset.",
			new(float64(release.ResetCount)))
		emitGroup("acfl_group_dropped_updates",
			"Updates that resets of diverged candidates have dropped, since the last rollback.", new(float64(release.DroppedUpdateCount)))
		emitGroup("acfl_group_evaluator_share",
			"Share of recent updates whose clients offered to evaluate; only confirmed offers while requests stay unanswered.",
			&release.EvaluatorShare)
		if release.LastTrial != nil {
			emitGroup("acfl_group_trial_loss_change", "Mean change of the held-out loss in the last trial.", &release.LastTrial.LossChange)
		}
	}
}
