package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// partialBody is the part of an immutable body that has arrived.
type partialBody struct {
	etag string
	data []byte
}

// readReply adds the body of reply to p. A reply that is not a range replaces p's content.
func (p *partialBody) readReply(reply *http.Response, maxBytes int64) error {
	if reply.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		// A chunked reply was cut after its last byte. Decoding rejects an incomplete body.
		return nil
	}
	if reply.StatusCode != http.StatusPartialContent {
		*p = partialBody{etag: reply.Header.Get("ETag")}
	} else if contentRange, offset := reply.Header.Get("Content-Range"), len(p.data); !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		*p = partialBody{}
		return fmt.Errorf("reply header Content-Range is %q, expected offset %d", contentRange, offset)
	}
	buffer := bytes.NewBuffer(p.data)
	if reply.ContentLength > 0 && reply.ContentLength <= maxBytes {
		buffer.Grow(int(reply.ContentLength) + bytes.MinRead)
	}
	_, err := buffer.ReadFrom(http.MaxBytesReader(nil, reply.Body, maxBytes-int64(len(p.data))))
	p.data = buffer.Bytes()
	if _, isOversized := errors.AsType[*http.MaxBytesError](err); isOversized {
		*p = partialBody{}
		return fmt.Errorf("the reply body exceeds %d bytes", maxBytes)
	}
	return err
}

// setRangeHeaders makes header request the bytes that p lacks.
func (p *partialBody) setRangeHeaders(header http.Header) {
	clear(header)
	if len(p.data) > 0 && p.etag != "" {
		header.Set("Range", fmt.Sprintf("bytes=%d-", len(p.data)))
		header.Set("If-Range", p.etag)
	}
}

// downloadBody completes body from the immutable URL r.path, and passes it to decode. Each attempt continues where
// the last one ended, on any node, and the retry timeout restarts while that makes progress.
// An error of decode discards the body and fails the attempt. r.readReply, if set, verifies the headers of each reply.
func (s *sender) downloadBody(ctx context.Context, r request, body partialBody, maxBytes int64, decode func([]byte) error) error {
	r.method, r.header = http.MethodGet, http.Header{}
	body.setRangeHeaders(r.header)
	verifyReply := r.readReply
	r.readReply = func(reply *http.Response) error {
		if verifyReply != nil {
			if err := verifyReply(reply); err != nil {
				return err
			}
		}
		err := body.readReply(reply, maxBytes)
		if err == nil {
			err = decode(body.data)
			body = partialBody{}
		}
		body.setRangeHeaders(r.header)
		return err
	}
	for {
		startLength := len(body.data)
		if err := s.sendRequest(ctx, r); err == nil || len(body.data) <= startLength {
			return err
		}
	}
}
