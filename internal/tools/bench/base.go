package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/acfl/acfl/api"
)

// transferBase follows the reply to a check-in with the download of its packed model's base, as a phone does.
// All clients of this process share the library's decoded bases, so it would download each one only once.
// The result replaces reply. It is the refusal of the download if the library has to repeat the check-in.
func (t scopedTransport) transferBase(scope *connectionScope, checkIn *http.Request, reply *http.Response) (*http.Response, error) {
	location := reply.Header.Get(api.HeaderModelURL)
	if location == "" {
		return reply, nil
	}
	_, query, _ := strings.Cut(location, "?")
	parameters, _ := url.ParseQuery(query)
	name := parameters.Get("base")
	scope.lastCheckIn, scope.namedBase = checkIn, name
	if name == "" || name == scope.baseName || scope.skipsModels() {
		return reply, nil
	}
	// Reading the body frees the connection for the download.
	body, err := io.ReadAll(reply.Body)
	if err := errors.Join(err, reply.Body.Close()); err != nil {
		return nil, err
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	download, err := t.getPath(checkIn.Context(), scope, api.FormatModelURL(name, scope.baseName))
	if err != nil {
		return nil, err
	}
	if download.StatusCode != http.StatusOK && download.StatusCode != http.StatusNotFound {
		download.Request = checkIn // The library takes a reply to another method for a redirect.
		return download, nil
	}
	_, err = io.Copy(io.Discard, download.Body)
	if err := errors.Join(err, download.Body.Close()); err != nil {
		return nil, err
	}
	if download.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("the base %s has expired", name)
	}
	scope.isBaseRefused = scope.baseName != "" && !download.Request.URL.Query().Has("base")
	scope.baseName = name
	return reply, nil
}

// downloadReference downloads what a new installation needs besides its first model.
func (t scopedTransport) downloadReference(ctx context.Context, scope *connectionScope) error {
	reply, err := t.getPath(ctx, scope, "/v1/task/reference?form=compact&compression="+api.CompressionPlanes)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("the reference has status %d, expected 200", reply.StatusCode)
	}
	_, err = io.Copy(io.Discard, reply.Body)
	return err
}

// getPath sends a GET to the node and with the token of scope.lastCheckIn.
func (t scopedTransport) getPath(ctx context.Context, scope *connectionScope, path string) (*http.Response, error) {
	taskURL, _, _ := strings.Cut(scope.lastCheckIn.URL.String(), "/v1/clients/")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, taskURL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header["Authorization"] = scope.lastCheckIn.Header["Authorization"]
	return (&http.Client{Transport: t}).Do(request)
}
