package server

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/storage/spool"
)

// upload is a PUT of a whole body, or a POST of the part from offset to the end.
type upload struct {
	api.UploadRequest
	// digest is the SHA-256 of the whole body in hexadecimal, or empty if the upload is not resumable.
	digest string
	offset int64
}

// getName identifies the body among those of its client and task.
func (u *upload) getName() string { return fmt.Sprintf("%d-%s", u.Sequence, u.digest) }

func (e *exchange) parseUpload() (u *upload, err error) {
	header := e.request.Header
	u = &upload{UploadRequest: api.UploadRequest{
		ClientID: e.clientID, Ticket: header.Get(api.HeaderTicket), IsCohortMember: e.isCohortMember,
	}}
	if u.Sequence, err = e.parsePathInteger("sequence"); err != nil {
		return nil, err
	}
	// The coordinator refuses a count of 0, but only after it has looked for a duplicate.
	if count, err := strconv.ParseUint(header.Get(api.HeaderExampleCount), 10, 32); err == nil {
		u.ExampleCount = uint32(count)
	}
	isResumed := e.request.Method == http.MethodPost
	if text := e.request.URL.Query().Get(api.DigestParameter); text != "" || isResumed {
		digest, err := hex.DecodeString(text)
		if err != nil || len(digest) != sha256.Size {
			return nil, api.NewProblem(api.CodeInvalidRequest, "%s must be 64 hexadecimal digits, got %.80q", api.DigestParameter, text)
		}
		u.digest, u.DeclaredDigest = hex.EncodeToString(digest), binary.BigEndian.Uint32(digest)
	}
	if !isResumed && header.Get(api.HeaderUploadOffset) != "" {
		return nil, api.NewProblem(api.CodeInvalidRequest,
			"a PUT sends the whole body; with %s the method must be POST", api.HeaderUploadOffset)
	}
	if isResumed {
		offset, err := parseInteger(api.HeaderUploadOffset, header.Get(api.HeaderUploadOffset), 1)
		u.offset = int64(offset)
		return u, err
	}
	return u, nil
}

func (s *Server) uploadUpdate(e *exchange) (err error) {
	u, err := e.parseUpload()
	if err != nil {
		return err
	}
	maxBytes, err := e.coordinator.AdmitUpload(e.ctx, e.clientID, u.Sequence)
	if err != nil {
		return err
	}
	// The body of an accepted update has left the spool, so a client that lost its receipt would send all of it again.
	// A body of unknown length can be empty too.
	if mayBeQuery := u.offset > 0 && e.request.ContentLength <= 0; mayBeQuery {
		if receipt, err := e.coordinator.FindReceipt(e.ctx, u.UploadRequest); receipt != nil || err != nil {
			return e.writeResult(receipt, err)
		}
	}
	body, err := e.openBody(u.offset, maxBytes)
	if err != nil {
		return err
	}
	defer func() { body.Close(isResent(err)) }()
	if u.offset > 0 {
		if err := e.fetchPrefix(u, body); err != nil {
			return err
		}
	}
	if u.digest != "" {
		body.SetName(u.getName(), u.Sequence)
	}
	if u.Body, err = e.receiveBody(body, maxBytes-u.offset); err != nil {
		return err
	}
	if u.offset > 0 && fmt.Sprintf("%x", sha256.Sum256(u.Body)) != u.digest {
		return e.refuseOffset(0, "the parts of the body do not have the digest of the URL")
	}
	receipt, err := e.coordinator.Upload(e.ctx, u.UploadRequest)
	if err == nil && receipt.IsEvaluationRequested {
		e.Header().Set(api.HeaderEvaluate, api.EvaluateOffer)
	}
	return e.writeResult(receipt, err)
}

// fetchPrefix writes the bytes before the upload's offset to body.
func (e *exchange) fetchPrefix(u *upload, body *spool.Body) error {
	prefix := e.coordinator.GetSpool().FindPrefix(e.ctx, e.clientID, u.getName(), u.offset)
	if prefix.Length < u.offset {
		return e.refuseOffset(prefix.Length, fmt.Sprintf("the cluster holds %d bytes of the body, expected %d", prefix.Length, u.offset))
	}
	if err := body.MovePrefix(e.ctx, prefix); err != nil {
		return fmt.Errorf("%w: %w", e.refuseOffset(0, "the partial body is lost"), err)
	}
	return nil
}

func (e *exchange) refuseOffset(validOffset int64, cause string) error {
	e.setIntegerHeader(api.HeaderUploadOffset, uint64(validOffset))
	return api.NewProblem(api.CodeOffsetMismatch, "%s; continue at offset %d", cause, validOffset)
}

// isResent reports whether a client sends the same body again after err.
func isResent(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	if !isProblem {
		return err != nil
	}
	return problem.Code == api.CodeTruncatedBody || problem.Code == api.CodeBodyTimeout ||
		problem.Status == http.StatusTooManyRequests || problem.Status >= http.StatusInternalServerError
}
