package client

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/acfl/acfl/api"
)

// uploadProgress is the state of a resumable PUT during one call. docs/api.md has the protocol.
type uploadProgress struct {
	// offset is the first byte of the next request. At the body's length, that request queries the offset.
	offset int
	// maxHeldBytes is the highest offset that the cluster has reported.
	maxHeldBytes int
	// restartsTimeout is set if the next failure restarts the retry timeout and the backoff. The failure of a long
	// transfer must be followed by a query, which alone shows its progress.
	restartsTimeout bool
}

// sendRemainder makes one attempt of put. It calls send with decreasing offsets, until the cluster accepts one.
func (u *uploadProgress) sendRemainder(put request, send func(request) error) error {
	defer func() { u.offset = len(put.body) }()
	for u.offset > 0 {
		post := put
		post.method, post.header, post.bodyOffset = http.MethodPost, put.header.Clone(), u.offset
		post.header.Set("Content-Type", api.PartialUploadContentType)
		post.header.Set(api.HeaderUploadOffset, strconv.Itoa(u.offset))
		err := send(post)
		reply, isReply := errors.AsType[*statusError](err)
		if !isReply || !HasCode(reply, api.CodeOffsetMismatch) && !refusesResumption(reply) {
			return err
		}
		heldBytes, err := strconv.Atoi(reply.uploadOffset)
		if err != nil || heldBytes < 0 || heldBytes >= u.offset {
			heldBytes = 0
		}
		if u.offset = heldBytes; heldBytes > u.maxHeldBytes {
			u.maxHeldBytes, u.restartsTimeout = heldBytes, true
		}
	}
	return send(put)
}

// refusesResumption reports whether reply is that of a node of release 0.3, or of a gateway that permits only the PUT.
// A node answers invalid_request if a gateway has removed the offset.
func refusesResumption(reply *statusError) bool {
	_, isProblem := errors.AsType[*api.Problem](reply)
	return reply.status == http.StatusMethodNotAllowed || HasCode(reply, api.CodeInvalidRequest) ||
		!isProblem && reply.status != http.StatusUnauthorized && classifyFailure(reply).isPermanent
}
