package api

// The parts of a resumable upload. docs/api.md has the protocol.
const (
	// DigestParameter is the query parameter with the SHA-256 of the whole body, in hexadecimal.
	DigestParameter = "sha256"
	// HeaderUploadOffset is the position in the body at which a POST's content starts, or with CodeOffsetMismatch may start.
	HeaderUploadOffset = "Upload-Offset"
	// PartialUploadContentType is the Content-Type of that POST.
	PartialUploadContentType = "application/partial-upload"
)
