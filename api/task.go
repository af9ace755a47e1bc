package api

import (
	"regexp"
	"strings"
)

const (
	// DefaultTaskName names the task that is served without a base path.
	DefaultTaskName = "default"
	// TasksPath, followed by the name of a task, is the base path of that task's endpoints.
	TasksPath = "/tasks/"
)

// A name is also a path segment, a directory name and a metric label.
var taskNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// ValidateTaskName returns a Problem unless name can be the name of a task.
func ValidateTaskName(name string) error {
	if !taskNamePattern.MatchString(name) {
		return NewProblem(CodeInvalidRequest,
			`task name %.80q must have 1 to 63 lowercase letters, digits, "-" or "_", and start with a letter or a digit`, name)
	}
	return nil
}

// FormatTaskURL returns the base URL of a task on the node or load balancer at clusterURL.
func FormatTaskURL(clusterURL, name string) string {
	if name == DefaultTaskName {
		return clusterURL
	}
	return strings.TrimRight(strings.TrimSpace(clusterURL), "/") + TasksPath + name
}

// FormatTaskURLs is FormatTaskURL for each of clusterURLs.
func FormatTaskURLs(clusterURLs []string, name string) []string {
	taskURLs := make([]string, len(clusterURLs))
	for index, clusterURL := range clusterURLs {
		taskURLs[index] = FormatTaskURL(clusterURL, name)
	}
	return taskURLs
}

// TaskList is the reply to GET /v1/tasks. The default task is first, and the others are in order of creation.
type TaskList struct {
	Tasks        []TaskSummary `json:"tasks"`
	MaxTaskCount int           `json:"max_task_count"`
	// DeletedSeries has, by name, the backup series of the last tasks that this cluster has deleted.
	DeletedSeries map[string][]BackupSeries `json:"deleted_series,omitempty"`
}

// TaskSummary holds the values of Status that belong to one task.
type TaskSummary struct {
	Name string `json:"name"`
	// TaskID is empty until the task has a model.
	TaskID string `json:"task_id"`
	// OriginID is random, and a restore keeps it. It is empty for a task that release 0.4.0 or an earlier one created.
	OriginID            string `json:"origin_id,omitempty"`
	Version             uint64 `json:"version"`
	AcceptedUpdateCount uint64 `json:"accepted_update_count"`
	ClientCount         uint64 `json:"client_count"`
	GroupCount          int    `json:"group_count"`
	StalledEpoch        uint64 `json:"stalled_epoch,omitempty"`
	// ContinuedSeries are those of the other tasks whose backups have replaced this one.
	ContinuedSeries []BackupSeries `json:"continued_series,omitempty"`
	Succession
}

// BackupSeries identifies the backups of one task and of its restores, among those of other tasks that have had its name.
// A default task of release 0.4.0 has the ID of its model, which another cluster can repeat.
type BackupSeries struct {
	TaskID string `json:"task_id"`
	// OriginID is that of TaskSummary.
	OriginID string `json:"origin_id,omitempty"`
}

// ListBackupSeries returns the task's own series, and then those that it continues.
func (t TaskSummary) ListBackupSeries() []BackupSeries {
	return append([]BackupSeries{{t.TaskID, t.OriginID}}, t.ContinuedSeries...)
}

// Quota limits what one task may use of all nodes together. Zero means no limit.
type Quota struct {
	MaxCheckInsPerSecond float64 `json:"max_check_ins_per_second"`
	MaxUpdatesPerSecond  float64 `json:"max_updates_per_second"`
}
