package api

// ReplaceParameter is the query parameter of POST /v1/restore that allows a task with a model.
const ReplaceParameter = "replace"

// VerifiedBackup reports a backup that was stored, read back and verified.
type VerifiedBackup struct {
	// AgeSeconds is the time since the backup was requested.
	AgeSeconds float64 `json:"age_seconds"`
}
