package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/acfl/acfl/api"
)

// staticHost reads a published directory. It sends only GETs, without credentials.
type staticHost struct {
	baseURL    string
	httpClient *http.Client
}

func (h staticHost) downloadManifest(ctx context.Context) (*api.Manifest, error) {
	var body partialBody
	url := h.formatURL(api.ManifestFileName)
	if err := h.sendRequest(ctx, url, http.Header{"Cache-Control": {"no-cache"}}, &body, api.MaxManifestBytes); err != nil {
		return nil, err
	}
	var manifest api.Manifest
	err := json.Unmarshal(body.data, &manifest)
	if err == nil {
		err = manifest.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is no valid manifest: %w", url, err)
	}
	return &manifest, nil
}

// downloadFile continues an interrupted transfer for as long as each attempt adds bytes.
func (h staticHost) downloadFile(ctx context.Context, file api.File) ([]byte, error) {
	var body partialBody
	url, header := h.formatURL(api.ModelDirectoryName+"/"+file.GetName()), http.Header{}
	for {
		startLength := len(body.data)
		body.setRangeHeaders(header)
		err := h.sendRequest(ctx, url, header, &body, min(file.ByteCount, maxReplyBytes))
		if err == nil {
			break
		}
		if len(body.data) <= startLength {
			return nil, err
		}
	}
	if actual := api.DescribeFile(body.data); actual != file {
		return nil, fmt.Errorf("%s has %d bytes with SHA-256 %s, expected %d bytes with that of its name",
			url, actual.ByteCount, actual.SHA256, file.ByteCount)
	}
	return body.data, nil
}

func (h staticHost) formatURL(path string) string {
	return strings.TrimRight(strings.TrimSpace(h.baseURL), "/") + "/" + path
}

// sendRequest fails once the request has transferred no bytes for DefaultAttemptTimeout.
func (h staticHost) sendRequest(ctx context.Context, url string, header http.Header, body *partialBody, maxBytes int64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := startWatchdog(DefaultAttemptTimeout, DefaultAttemptTimeout, func() bool { return false }, cancel)
	defer watchdog.stopTimers()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header = header.Clone()
	reply, err := h.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode/100 != 2 && reply.StatusCode != http.StatusRequestedRangeNotSatisfiable {
		return fmt.Errorf("GET %s: status %s", url, reply.Status)
	}
	reply.Body = progressReader{reply.Body, watchdog.recordReceived}
	if err := body.readReply(reply, maxBytes); err != nil {
		return fmt.Errorf("GET %s: %w", url, err)
	}
	return nil
}
