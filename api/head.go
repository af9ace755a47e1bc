package api

// HeaderContributionVersion is Head.ContributionVersion. The reply to GET /v1/groups/{id}/model has it together with
// HeaderPublicEntry and HeaderEntryVersion, unless the model is the initial one.
const (
	HeaderContributionVersion = "Acfl-Contribution-Version"
	HeaderPublicEntry         = "Acfl-Public-Entry"
	HeaderEntryVersion        = "Acfl-Entry-Version"
)

// Head describes the served model of a group. It is zero for the initial model.
type Head struct {
	// Entry is opaque, except that a Withdrawal can hold it.
	Entry string `json:"entry"`
	// Version is the version at which the entry was released.
	Version uint64 `json:"version"`
	// ContributionVersion, unless it is 0, states that the model holds updates of min_publication_clients distinct clients
	// that the group applied at that version or later.
	ContributionVersion uint64 `json:"contribution_version"`
}
