package api

import (
	"encoding/json"
	"time"
)

// GroupList is the reply to GET /v1/groups. Spare seeds serve no client and are only counted.
type GroupList struct {
	Version        uint64  `json:"version"`
	Groups         []Group `json:"groups"`
	SpareSeedCount int     `json:"spare_seed_count"`
	// Withdrawals are those of the rollbacks.
	Withdrawals []Withdrawal `json:"withdrawals,omitempty"`
	// ReplacedVersion is the version at which a backup last replaced the live task, which withdrew every earlier entry, or 0.
	ReplacedVersion uint64 `json:"replaced_version,omitempty"`
	// PublishedVersions has, by group, the Head.Version of the last model that any publisher has recorded.
	PublishedVersions map[uint64]uint64 `json:"published_versions,omitempty"`
}

// Group describes a live seed that serves clients.
type Group struct {
	ID uint64 `json:"id"`
	// ShortID and Name are those of GroupLabel.
	ShortID string `json:"short_id,omitempty"`
	Name    string `json:"name,omitempty"`
	// AppliedUpdateCount includes the updates of the group's predecessors.
	AppliedUpdateCount uint64 `json:"applied_update_count"`
	// HeldUpdateCount counts the accepted updates that the published epochs have left to a later one, as they do with large models.
	// FirstHeldEpoch is the Receipt.Epoch of the oldest of them, or 0.
	HeldUpdateCount uint64 `json:"held_update_count,omitempty"`
	FirstHeldEpoch  uint64 `json:"first_held_epoch,omitempty"`
	CreatedVersion  uint64 `json:"created_version"`
	// ReleasedVersion is the version at which the served model last changed.
	ReleasedVersion uint64 `json:"released_version"`
	Head            Head   `json:"head,omitzero"`
	Pinned          bool   `json:"pinned"`
	GroupStatistics
	GroupFleet
	Release Release `json:"release"`
	// Locales has the locales that enough distinct clients have sent, largest first.
	Locales []LocaleShare `json:"locales,omitempty"`
	// UnhintedShare is the share, rounded to 5%, of the active clients that send no locale. It is 0 without Locales.
	UnhintedShare float64 `json:"unhinted_share,omitempty"`
	// Transition is nil unless the group is inherited, and too few of its clients have migrated.
	Transition *Transition `json:"transition,omitempty"`
	// MapPosition is the centroid projected on the two leading principal components of all groups.
	MapPosition [2]float64   `json:"map_position"`
	Checkpoints []Checkpoint `json:"checkpoints"`
}

// GroupStatistics are decaying estimates from a group's recent updates.
// The loss fields are null until clients report losses.
type GroupStatistics struct {
	// Support is the decaying sum of balance weights. It grows with the active client count.
	Support float64 `json:"support"`
	// MeanStalenessSeconds is the mean time from check-in to upload.
	MeanStalenessSeconds float64  `json:"mean_staleness_s"`
	IdleSeconds          float64  `json:"idle_s"`
	ServedLoss           *float64 `json:"served_loss"`
	LocalLoss            *float64 `json:"local_loss"`
	WorseThanLocalShare  *float64 `json:"worse_than_local_share"`
	// StepSize is the optimizer's multiple of the mean delta, or 0 before the group's first release.
	StepSize float64 `json:"step_size"`
	// ClippedShare is the share of recent updates that were scaled down as oversized.
	ClippedShare float64 `json:"clipped_share"`
	// ExcludedShare is the share of recent updates that were all zeros, or trained from a model that a rollback discarded.
	ExcludedShare float64 `json:"excluded_share"`
	// UnreleasedUpdateCount is the number of applied updates that are still buffered for the candidate.
	// It keeps growing if learning has stalled.
	UnreleasedUpdateCount uint64 `json:"unreleased_update_count"`
}

// Checkpoint is an earlier model that a group can be rolled back to.
type Checkpoint struct {
	Version uint64 `json:"version"`
	// MergedGroup is set if the checkpoint precedes the merge of that group into this one.
	MergedGroup uint64     `json:"merged_group,omitempty"`
	MergedLabel GroupLabel `json:"merged_label,omitzero"`
}

// GroupHistory is the reply to GET /v1/groups/{id}/history. Its lists are in order of version.
type GroupHistory struct {
	Group GroupLabel `json:"group"`
	// Successor is the live group that has taken over Group, if that was merged or retired.
	Successor GroupLabel `json:"successor,omitzero"`
	// RestoredAs is the group that received the clients of Group when a rollback or a split undid its merge.
	RestoredAs GroupLabel `json:"restored_as,omitzero"`
	// Samples include Releases. Their spacing grows with their age.
	Samples []GroupSample `json:"samples"`
	// Releases are the last changes of the served model.
	Releases []GroupSample `json:"releases"`
}

// GroupSample holds the values that a Group had at one version.
type GroupSample struct {
	Version            uint64    `json:"version"`
	Time               time.Time `json:"time"`
	TaskTimeSeconds    float64   `json:"task_time_s"`
	AppliedUpdateCount uint64    `json:"applied_update_count"`
	// ReleaseCount is the number of versions so far that changed the served model.
	ReleaseCount        uint64   `json:"release_count"`
	Support             float64  `json:"support"`
	ServedLoss          *float64 `json:"served_loss"`
	LocalLoss           *float64 `json:"local_loss"`
	WorseThanLocalShare *float64 `json:"worse_than_local_share"`
	MetricSample
}

// EventType names a kind of event, and the operation that causes it.
type EventType string

// The event types.
const (
	EventMerge    EventType = "merge"
	EventSplit    EventType = "split"
	EventRetire   EventType = "retire"
	EventPin      EventType = "pin"
	EventUnpin    EventType = "unpin"
	EventRollback EventType = "rollback"
	EventSettings EventType = "settings"
	EventDiscard  EventType = "discard"
	EventRestore  EventType = "restore"
	EventRename   EventType = "rename"
)

// MaxEventsPerReply is the default and the maximum of EventQuery.Limit.
const MaxEventsPerReply = 10_000

// EventQuery holds the query parameters of GET /v1/events.
type EventQuery struct {
	// After selects the events with a higher sequence number.
	After uint64
	// Group, unless it is 0, selects the events that have it as Group, Successor or Child, or that undo its merge.
	Group uint64
	// Limit, unless it is 0, is the most events to return.
	Limit uint64
}

// EventList is the reply to GET /v1/events. HasMore reports that later events exist.
type EventList struct {
	Events  []Event `json:"events"`
	HasMore bool    `json:"has_more"`
}

// Event is one totally ordered change of the groups or the settings.
type Event struct {
	Sequence uint64    `json:"sequence"`
	Type     EventType `json:"type"`
	Version  uint64    `json:"version"`
	// Time is the leader's wall clock. It is zero in an event of release 0.1.x.
	Time time.Time `json:"time,omitzero"`
	// TaskTimeSeconds is the time for which the task had been running.
	TaskTimeSeconds float64 `json:"task_time_s"`
	// Source is "reviewer" or "operator".
	Source string `json:"source"`
	// Group is the group that was merged away, split, retired, pinned, unpinned, renamed or rolled back.
	Group uint64 `json:"group,omitempty"`
	// Successor takes over Group after a merge or a retirement.
	Successor uint64 `json:"successor,omitempty"`
	// Child is the group that a split created.
	Child    uint64          `json:"child,omitempty"`
	Evidence json.RawMessage `json:"evidence,omitempty"`
	// Name is the name of Group after a rename.
	Name string `json:"name,omitempty"`
	// Description says in one sentence what happened and why. Its wording can change between releases.
	Description string `json:"description,omitempty"`
	// Labels are those of Group, Successor and Child, where set, just before the event.
	Labels []GroupLabel `json:"labels,omitempty"`
	// Parts are the splits, renames and retirements with which a restore replaces the groups of a live task. They have its sequence number.
	Parts []Event `json:"parts,omitempty"`
}

// Operation is the body of POST /v1/operations. The reply is the Event that it caused.
type Operation struct {
	Type EventType `json:"type"`
	// Group may be 0 in a pause, a resumption or an approval, which then applies to all groups.
	Group uint64 `json:"group,omitempty"`
	// Successor is required for a merge. A retirement defaults to the nearest group.
	Successor uint64 `json:"successor,omitempty"`
	// Version selects the checkpoint of a rollback, or the epoch whose unrecoverable updates a discard drops.
	Version uint64 `json:"version,omitempty"`
	// Settings is a partial Settings object; absent fields keep their values.
	Settings json.RawMessage `json:"settings,omitempty"`
	// Name is the new name in a rename. If it is empty, the group's name is removed.
	Name string `json:"name,omitempty"`
	// IsForced makes an approval serve the latest candidate, whatever its trial shows.
	IsForced bool `json:"force,omitempty"`
}

// Settings are the values of one task that change without a restart. GET /v1/settings returns them.
type Settings struct {
	ClientConfig   json.RawMessage `json:"client_config"`
	ReviewerPaused bool            `json:"reviewer_paused"`
	// Grouping has the keys of the [grouping] section of the configuration file.
	Grouping json.RawMessage `json:"grouping"`
	Quota    Quota           `json:"quota"`
	Pacing   Pacing          `json:"pacing"`
	// Eligibility lists comparisons that the attributes of a client must all meet, such as "app_version >= 5.2".
	Eligibility []string `json:"eligibility"`
	// A client is selected if the hash of its ID, from 0 to 1, is within TrafficShare above TrafficOffset.
	TrafficShare  float64            `json:"traffic_share"`
	TrafficOffset float64            `json:"traffic_offset"`
	Metrics       []MetricDefinition `json:"metrics"`
	// Ended makes the task refuse check-ins and new updates with CodeTaskEnded.
	Ended bool `json:"ended"`
	// Audit is true if the task has working models. It can only change to false, which deletes them.
	Audit bool `json:"audit"`
}

// FlushRequest is the body of POST /v1/flush, which returns once every earlier update is published.
type FlushRequest struct {
	// AdvanceSeconds is added to the task time, for replaying a trace in compressed time.
	AdvanceSeconds float64 `json:"advance_s,omitempty"`
}

// FlushReply is the reply to POST /v1/flush.
type FlushReply struct {
	Version uint64 `json:"version"`
}

// LostParameter is the boolean query parameter of DELETE /v1/members/{id} that gives up a stopped node's disk.
const LostParameter = "lost"

// StateRepairing is the Status.State of a restarted voter that answers clients, but may still lack payloads or blobs.
const StateRepairing = "repairing"

// Status is the reply to GET /v1/status. It is the node's local state, so it is served without a quorum.
type Status struct {
	NodeID    uint64 `json:"node_id"`
	LeaderID  uint64 `json:"leader_id"`
	ClusterID string `json:"cluster_id"`
	// State is "starting", "recovering", "repairing", "serving", "unavailable", "draining", "removed" or "failed".
	State string `json:"state"`
	// UnavailableReason says why the node refuses clients. It is empty in the states "repairing" and "serving".
	UnavailableReason string `json:"unavailable_reason,omitempty"`
	ReviewerPaused    bool   `json:"reviewer_paused"`
	TaskID            string `json:"task_id"`
	// Version is the last published epoch.
	Version              uint64 `json:"version"`
	AcceptedUpdateCount  uint64 `json:"accepted_update_count"`
	AppliedUpdateCount   uint64 `json:"applied_update_count"`
	DiscardedUpdateCount uint64 `json:"discarded_update_count"`
	ClientCount          uint64 `json:"client_count"`
	GroupCount           int    `json:"group_count"`
	// DiskGroupLimit is the number of groups that the disks can carry, or nil if that is at least max_groups.
	DiskGroupLimit *int     `json:"disk_group_limit,omitempty"`
	EventCount     uint64   `json:"event_count"`
	AppliedIndex   uint64   `json:"applied_index"`
	StateHash      string   `json:"state_hash"`
	Members        []Member `json:"members"`
	Alarms         []string `json:"alarms"`
	// StalledEpoch is the epoch whose seal or publication is long overdue, or 0.
	StalledEpoch uint64 `json:"stalled_epoch,omitempty"`
	// Progress describes the flushes, operations and repairs of all tasks, for display.
	Progress string `json:"progress,omitempty"`
	// Privacy is nil unless the task is differentially private.
	Privacy *PrivacyStatus `json:"privacy,omitempty"`
	Succession
}

// Member is a node of the cluster. POST /v1/members takes NodeID and PeerAddress.
type Member struct {
	NodeID      uint64 `json:"node_id"`
	PeerAddress string `json:"peer_address"`
	Voter       bool   `json:"voter"`
	// Reachable reports whether the answering node has recently heard from this one.
	Reachable bool `json:"reachable"`
	// UnavailableReason is set only under ProbeMembersParameter, for a node that does not vote and serve under the answering node's leader.
	UnavailableReason string `json:"unavailable_reason,omitempty"`
	// Zone is set only under ProbeMembersParameter, for a node that serves and has one.
	Zone string `json:"zone,omitempty"`
}

// ProbeMembersParameter is the query parameter of GET /v1/status that, if "true", makes the node ask every member whether it serves.
const ProbeMembersParameter = "probe_members"
