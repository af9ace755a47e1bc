package api

import "encoding/json"

// GroupList is the reply to GET /v1/groups. Spare seeds serve no client and are only counted.
type GroupList struct {
	Version        uint64  `json:"version"`
	Groups         []Group `json:"groups"`
	SpareSeedCount int     `json:"spare_seed_count"`
}

// Group describes a live seed that serves clients.
type Group struct {
	ID uint64 `json:"id"`
	// AppliedUpdateCount includes the updates of the group's predecessors.
	AppliedUpdateCount uint64 `json:"applied_update_count"`
	CreatedVersion     uint64 `json:"created_version"`
	// ReleasedVersion is the version at which the served model last changed.
	ReleasedVersion uint64 `json:"released_version"`
	Pinned          bool   `json:"pinned"`
	GroupStatistics
	// MapPosition is the centroid projected on the two leading principal components of all groups.
	MapPosition [2]float64   `json:"map_position"`
	Checkpoints []Checkpoint `json:"checkpoints"`
}

// GroupStatistics are decaying estimates from a group's recent updates.
// The loss fields are null until clients report losses.
type GroupStatistics struct {
	// Support is the decaying sum of balance weights; it is proportional to the active client count.
	Support float64 `json:"support"`
	// MeanStalenessSeconds is the mean time from check-in to upload.
	MeanStalenessSeconds float64  `json:"mean_staleness_s"`
	IdleSeconds          float64  `json:"idle_s"`
	ServedLoss           *float64 `json:"served_loss"`
	LocalLoss            *float64 `json:"local_loss"`
	WorseThanLocalShare  *float64 `json:"worse_than_local_share"`
}

// Checkpoint is an earlier model that a group can be rolled back to.
type Checkpoint struct {
	Version uint64 `json:"version"`
	// MergedGroup is set if the checkpoint precedes the merge of that group into this one.
	MergedGroup uint64 `json:"merged_group,omitempty"`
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
)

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
	// TaskTimeSeconds is the time for which the task had been running.
	TaskTimeSeconds float64 `json:"task_time_s"`
	// Source is "reviewer" or "operator".
	Source string `json:"source"`
	// Group is the group that was merged away, split, retired, pinned, unpinned or rolled back.
	Group uint64 `json:"group,omitempty"`
	// Successor takes over Group after a merge or a retirement.
	Successor uint64 `json:"successor,omitempty"`
	// Child is the group that a split created.
	Child    uint64          `json:"child,omitempty"`
	Evidence json.RawMessage `json:"evidence,omitempty"`
}

// Operation is the body of POST /v1/operations. The reply is the Event that it caused.
type Operation struct {
	Type  EventType `json:"type"`
	Group uint64    `json:"group,omitempty"`
	// Successor is required for a merge. A retirement defaults to the nearest group.
	Successor uint64 `json:"successor,omitempty"`
	// Version selects the checkpoint of a rollback, or the epoch whose unrecoverable updates a discard drops.
	Version uint64 `json:"version,omitempty"`
	// Settings is a partial Settings object; absent fields keep their values.
	Settings json.RawMessage `json:"settings,omitempty"`
}

// Settings are the cluster-wide values that change without a restart. GET /v1/settings returns them.
type Settings struct {
	ClientConfig   json.RawMessage `json:"client_config"`
	ReviewerPaused bool            `json:"reviewer_paused"`
	// Grouping has the keys of the [grouping] section of the configuration file.
	Grouping json.RawMessage `json:"grouping"`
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

// Status is the reply to GET /v1/status. It is the node's local state, so it is served without a quorum.
type Status struct {
	NodeID    uint64 `json:"node_id"`
	LeaderID  uint64 `json:"leader_id"`
	ClusterID string `json:"cluster_id"`
	// State is "starting", "recovering", "serving", "draining", "removed" or "failed".
	State  string `json:"state"`
	TaskID string `json:"task_id"`
	// Version is the last published epoch.
	Version              uint64   `json:"version"`
	AcceptedUpdateCount  uint64   `json:"accepted_update_count"`
	AppliedUpdateCount   uint64   `json:"applied_update_count"`
	DiscardedUpdateCount uint64   `json:"discarded_update_count"`
	ClientCount          uint64   `json:"client_count"`
	GroupCount           int      `json:"group_count"`
	EventCount           uint64   `json:"event_count"`
	AppliedIndex         uint64   `json:"applied_index"`
	StateHash            string   `json:"state_hash"`
	Members              []Member `json:"members"`
	Alarms               []string `json:"alarms"`
}

// Member is a node of the cluster. POST /v1/members takes NodeID and PeerAddress.
type Member struct {
	NodeID      uint64 `json:"node_id"`
	PeerAddress string `json:"peer_address"`
	Voter       bool   `json:"voter"`
	// Reachable reports whether the answering node has recently heard from this one.
	Reachable bool `json:"reachable"`
}
