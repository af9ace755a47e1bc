package server

import (
	"io"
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

// ReadFrom writes the range of a download that http.ServeContent has selected, without the copy through a buffer.
func (f *refusalFilter) ReadFrom(reader io.Reader) (count int64, err error) {
	body, offset, length := findDownloadRange(reader)
	if body == nil {
		return io.Copy(struct{ io.Writer }{f}, reader)
	}
	for _, part := range body.parts {
		skippedBytes := min(offset, int64(len(part)))
		offset, part = offset-skippedBytes, part[skippedBytes:]
		writtenBytes, err := f.Write(part[:min(int64(len(part)), length-count)])
		if count += int64(writtenBytes); err != nil {
			return count, err
		}
	}
	return count, nil
}

// findDownloadRange returns a nil body unless reader is a limited section of a download.
func findDownloadRange(reader io.Reader) (_ *download, offset, length int64) {
	if limited, ok := reader.(*io.LimitedReader); ok {
		if section, ok := limited.R.(*io.SectionReader); ok {
			outer, start, _ := section.Outer()
			position, err := section.Seek(0, io.SeekCurrent)
			if body, ok := outer.(download); ok && err == nil {
				return &body, start + position, limited.N
			}
		}
	}
	return nil, 0, 0
}
