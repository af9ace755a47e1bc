package bench

import (
	"bytes"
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
	_, query, _ := strings.Cut(reply.Header.Get(api.HeaderModelURL), "?")
	parameters, _ := url.ParseQuery(query)
	name := parameters.Get("base")
	if name == "" || name == scope.baseName {
		return reply, nil
	}
	// Reading the body frees the connection for the download.
	body, err := io.ReadAll(reply.Body)
	if err := errors.Join(err, reply.Body.Close()); err != nil {
		return nil, err
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	taskURL, _, _ := strings.Cut(checkIn.URL.String(), "/v1/clients/")
	request, err := http.NewRequestWithContext(checkIn.Context(), http.MethodGet, taskURL+api.FormatModelURL(name, scope.baseName), nil)
	if err != nil {
		return nil, err
	}
	request.Header["Authorization"] = checkIn.Header["Authorization"]
	download, err := (&http.Client{Transport: t}).Do(request)
	if err != nil || download.StatusCode != http.StatusOK && download.StatusCode != http.StatusNotFound {
		return download, err
	}
	_, err = io.Copy(io.Discard, download.Body)
	if err := errors.Join(err, download.Body.Close()); err != nil {
		return nil, err
	}
	if download.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("the base %s has expired", name)
	}
	scope.baseName = name
	return reply, nil
}
