package server

import (
	"net/http"

	"github.com/acfl/acfl/api"
)

// runLibraryHandler calls a handler of net/http, and returns its 404 or 412 as a problem.
func (e *exchange) runLibraryHandler(handler http.HandlerFunc) error {
	filter := &refusalFilter{exchange: e}
	handler(filter, e.request)
	return filter.problem
}

// refusalFilter drops a reply that it converts to problem.
type refusalFilter struct {
	*exchange
	problem error
}

func (f *refusalFilter) WriteHeader(status int) {
	switch status {
	case http.StatusNotFound:
		f.problem = refuseUnknownPath(f.exchange)
	case http.StatusPreconditionFailed:
		f.problem = api.NewProblem(api.CodePreconditionFailed, "If-Match does not list the ETag, %s", f.Header().Get("ETag"))
	default:
		f.exchange.WriteHeader(status)
	}
}

func (f *refusalFilter) Write(data []byte) (int, error) {
	if f.problem != nil {
		return len(data), nil
	}
	return f.exchange.Write(data)
}
