package api

// PredecessorParameter is the query parameter of PUT /v1/task that names the task whose groups the new one inherits.
const PredecessorParameter = "from"

// EventInherit follows the predecessor's events in a task that has one. No operation has this type.
const EventInherit EventType = "inherit"

// Transition describes an inherited group that the reviewer may not merge or retire yet.
type Transition struct {
	// FormerClientCount is the number of the group's active clients in the predecessor task.
	FormerClientCount uint64 `json:"former_client_count"`
	// MigratedClientCount is the number of its former clients with an update in this task.
	MigratedClientCount uint64 `json:"migrated_client_count"`
	// RequiredClientCount is the MigratedClientCount that ends the transition.
	RequiredClientCount uint64 `json:"required_client_count"`
}

// Succession is the part of a task's status that concerns a change of the base model.
type Succession struct {
	// Predecessor is the name of the task whose groups this one inherited, if any.
	Predecessor string `json:"predecessor,omitempty"`
	// TransitionGroupCount is the number of groups that have a Transition.
	TransitionGroupCount int `json:"transition_group_count,omitempty"`
	// Ended is Settings.Ended.
	Ended bool `json:"ended,omitempty"`
}
