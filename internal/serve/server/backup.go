package server

import (
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/coalesce"
	"github.com/acfl/acfl/internal/storage/blob"
)

// maxKnownDigestBytes holds the digests of a million chunks.
const maxKnownDigestBytes = 32 << 20

// maxBackupBodyCount bounds the requests of backups whose bodies are in memory. A backup releases its own before it streams.
const maxBackupBodyCount = 8

func (s *Server) writeBackup(e *exchange) error { return streamBackup(e, nil) }

func (s *Server) writeIncrementalBackup(e *exchange) error {
	var knownDigests []blob.Digest
	err := s.handleBackupBody(e, maxKnownDigestBytes, func(body []byte) error {
		if digestBytes := len(blob.Digest{}); len(body)%digestBytes != 0 {
			return api.NewProblem(api.CodeMalformedBody, "the body has %d bytes, expected digests of %d bytes each", len(body), digestBytes)
		}
		knownDigests = blob.Manifest(body).AppendDigests(nil)
		return nil
	})
	if err != nil {
		return err
	}
	// After an empty body, the deadline would end net/http's background read, which cancels the request.
	if err := e.controller.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	return streamBackup(e, knownDigests)
}

func (s *Server) recordVerifiedBackup(e *exchange) error {
	var verified api.VerifiedBackup
	if err := s.handleBackupBody(e, maxJSONBytes, func(body []byte) error { return decodeJSON(body, &verified) }); err != nil {
		return err
	}
	return e.writeNoContent(e.coordinator.RecordVerifiedBackup(e.ctx, verified))
}

func streamBackup(e *exchange, knownDigests []blob.Digest) error {
	e.Header().Set("Content-Type", binaryContentType)
	e.Header().Set("Cache-Control", "no-store")
	e.isReplyUnbounded = true
	// HTTP/2 also gives each write to the connection a deadline.
	if connection, ok := e.ctx.Value(connectionKey{}).(*coalesce.Conn); ok {
		defer connection.SuspendWriteDeadlines()()
	}
	err := e.coordinator.WriteIncrementalBackup(e.ctx, knownDigests, e)
	if err != nil && e.status != 0 {
		// The last frame can name the cause, and the abort of the connection drops buffered bytes.
		_ = e.controller.Flush()
	}
	return err
}

func (s *Server) restoreBackup(e *exchange) error {
	if replaces, err := e.parseQueryBoolean(api.ReplaceParameter); err != nil {
		return err
	} else if replaces {
		return e.writeResult(s.tasks.ReplaceTask(e.ctx, e.taskName, streamReader{e}))
	}
	return e.writeResult(s.tasks.RestoreTask(e.ctx, e.taskName, streamReader{e}))
}
