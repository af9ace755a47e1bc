package server

import (
	"cmp"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/coalesce"
)

const (
	binaryContentType = "application/octet-stream"
	packedContentType = "application/gzip"
	// mutableCacheControl keeps a shared cache from serving a group's earlier model.
	mutableCacheControl = "private, no-cache"
	// immutableCacheControl lets a shared cache store a body, and makes it forward each request's token
	// with If-None-Match, so that the node still authorizes every reader (RFC 9111, 3.5 and 5.2.2.4).
	immutableCacheControl = "public, no-cache"
)

// download is a reply body in consecutive parts, with the values of its headers.
type download struct {
	api.Model
	parts [][]byte
}

func (d download) countBytes() (byteCount int64) {
	for _, part := range d.parts {
		byteCount += int64(len(part))
	}
	return byteCount
}

// ReadAt implements io.ReaderAt.
func (d download) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for _, part := range d.parts {
		skippedBytes := min(offset, int64(len(part)))
		offset -= skippedBytes
		if count += copy(buffer[count:], part[skippedBytes:]); count == len(buffer) {
			return count, nil
		}
	}
	return count, io.EOF
}

// buildDownload returns the body of model, with the task's frozen tensors if hasFrozen.
func (s *Server) buildDownload(e *exchange, model api.Model, hasFrozen bool) (download, error) {
	if !hasFrozen || model.IsPacked {
		return download{model, [][]byte{model.Body}}, nil
	}
	parts, err := e.coordinator.AddFrozenTensors(e.ctx, model.Body)
	if len(parts) > 1 {
		model.ETag, model.Location = strings.TrimSuffix(model.ETag, `"`)+`+frozen"`, ""
	}
	return download{model, parts}, err
}

// parseFrozenHeader reports whether the reply's model includes the frozen tensors.
func (e *exchange) parseFrozenHeader() (hasFrozen bool, _ error) {
	text := e.request.Header.Get(api.HeaderFrozen)
	if text != "" && !strings.EqualFold(text, api.FrozenOmit) {
		return false, api.NewProblem(api.CodeInvalidRequest, "%s must be %s or absent, got %.40q", api.HeaderFrozen, api.FrozenOmit, text)
	}
	return text == "", nil
}

// parseReferenceForm reads two parameters, because a node of release 0.2.0 refuses an unknown form but ignores compression.
func (e *exchange) parseReferenceForm() (api.ReferenceForm, error) {
	form, compression := api.ReferenceForm(e.request.URL.Query().Get("form")), e.request.URL.Query().Get("compression")
	switch {
	case form != api.ReferencePlain && form != api.ReferenceCompact:
		return "", api.NewProblem(api.CodeInvalidRequest, "form must be compact or absent, got %.40q", form)
	case compression == "":
		return form, nil
	case compression != api.CompressionPlanes || form != api.ReferenceCompact:
		return "", api.NewProblem(api.CodeInvalidRequest, "compression must be absent, or planes with form=compact, got %.40q", compression)
	}
	return api.ReferenceCompressed, nil
}

func (s *Server) getReference(e *exchange) error {
	form, err := e.parseReferenceForm()
	if err != nil {
		return err
	}
	model, err := e.coordinator.GetReference(e.ctx, form)
	if err != nil {
		return err
	}
	return s.serveModel(e, model, form == api.ReferencePlain, immutableCacheControl)
}

func (s *Server) getFrozenTensors(e *exchange) error {
	description, err := e.coordinator.GetTask(e.ctx)
	if err != nil {
		return err
	}
	// An earlier library would train with whatever values the app has for the tensors that the reply lacks.
	index := slices.IndexFunc(description.Tensors, api.TensorSchema.IsExternal)
	if index >= 0 && e.request.URL.Query().Get(api.ExternalParameter) != api.FrozenOmit {
		return api.NewProblem(api.CodeInvalidRequest,
			"tensor %q is external, so the client must verify it and send %s=%s; upgrade the client library to 0.4 or later",
			description.Tensors[index].Name, api.ExternalParameter, api.FrozenOmit)
	}
	return s.serveModel(e, api.Model{ETag: `"` + description.TaskID + `"`}, true, immutableCacheControl)
}

func (s *Server) getGraph(e *exchange) error {
	graph, err := e.coordinator.GetGraph(e.ctx)
	if err != nil {
		return err
	}
	return s.serveModel(e, graph, false, immutableCacheControl)
}

func (s *Server) getNamedModel(e *exchange) error {
	model, err := e.coordinator.GetNamedModel(e.ctx, e.request.PathValue("name"), e.request.URL.Query().Get("base"))
	if err != nil {
		return err
	}
	if model.Body == nil {
		e.writeRedirect(http.StatusTemporaryRedirect, model.Location)
		return nil
	}
	return s.serveModel(e, model, false, immutableCacheControl)
}

func (s *Server) getGroupModel(e *exchange) error {
	encoding, err := e.parseEncoding()
	if err != nil {
		return err
	}
	return s.serveGroupModel(e, func(group uint64) (api.Model, error) {
		return e.coordinator.GetGroupModel(e.ctx, group, encoding)
	})
}

func (s *Server) getPublicModel(e *exchange) error {
	encoding, err := e.parseEncoding()
	if err != nil {
		return err
	}
	return s.serveGroupModel(e, func(group uint64) (api.Model, error) { return e.coordinator.GetPublicModel(e.ctx, group, encoding) })
}

func (s *Server) getWorkingModel(e *exchange) error {
	return s.serveGroupModel(e, func(group uint64) (api.Model, error) { return e.coordinator.GetWorkingModel(e.ctx, group) })
}

func (s *Server) getCandidateModel(e *exchange) error {
	return s.serveGroupModel(e, func(group uint64) (api.Model, error) { return e.coordinator.GetCandidateModel(e.ctx, group) })
}

// serveGroupModel replies with the model of group {id}, or redirects to the same endpoint of its successor.
func (s *Server) serveGroupModel(e *exchange, getModel func(group uint64) (api.Model, error)) error {
	group, err := e.parsePathInteger("id")
	if err != nil {
		return err
	}
	hasFrozen, err := e.parseFrozenHeader()
	if err != nil {
		return err
	}
	model, err := getModel(group)
	if err != nil {
		return err
	}
	if model.Group != group {
		e.writeRedirect(http.StatusPermanentRedirect,
			path.Join("/v1/groups", strconv.FormatUint(model.Group, 10), path.Base(e.request.URL.Path)))
		return nil
	}
	if head := model.Head; head.Entry != "" {
		e.Header().Set(api.HeaderPublicEntry, head.Entry)
		e.setIntegerHeader(api.HeaderEntryVersion, head.Version)
		e.setIntegerHeader(api.HeaderContributionVersion, head.ContributionVersion)
	}
	e.Header().Set("Vary", api.HeaderEncoding+", "+api.HeaderFrozen)
	return s.serveModel(e, model, hasFrozen, mutableCacheControl)
}

func (e *exchange) writeRedirect(status int, location string) {
	e.Header().Set("Cache-Control", mutableCacheControl)
	e.Header().Set("Location", api.FormatTaskURL("", e.taskName)+location)
	e.WriteHeader(status)
}

// serveModel answers a GET, with its preconditions and ranges.
func (s *Server) serveModel(e *exchange, model api.Model, hasFrozen bool, cacheControl string) error {
	body, err := s.buildDownload(e, model, hasFrozen)
	if err != nil {
		return err
	}
	e.setModelHeaders(body, cacheControl)
	return e.coalesceWrites(func() error {
		return e.runLibraryHandler(func(writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(body, 0, body.countBytes()))
		})
	})
}

// writeCheckInModel sends body, or status 204 if the client has it or prefers to get it from its URL.
func (e *exchange) writeCheckInModel(body download) error {
	e.setModelHeaders(body, mutableCacheControl)
	// An ETag includes its quotes, so a substring is a whole entry of the list.
	if strings.Contains(e.request.Header.Get(api.HeaderHave), body.ETag) ||
		(body.Location != "" && strings.Contains(e.request.Header.Get("Prefer"), api.PreferMinimal)) {
		e.WriteHeader(http.StatusNoContent)
		return nil
	}
	e.setIntegerHeader("Content-Length", uint64(body.countBytes()))
	return e.coalesceWrites(func() error {
		for _, part := range body.parts {
			if _, err := e.Write(part); err != nil {
				return err
			}
		}
		return nil
	})
}

func (e *exchange) setModelHeaders(body download, cacheControl string) {
	e.replyDeadline = e.computeDeadline(body.countBytes())
	e.Header().Set("Cache-Control", cacheControl)
	e.Header().Set("ETag", body.ETag)
	e.Header().Set("Content-Type", binaryContentType)
	if body.IsPacked {
		e.Header().Set("Content-Type", packedContentType)
	}
	// An immutable body belongs to no group.
	if body.Group == 0 {
		return
	}
	e.setIntegerHeader(api.HeaderGroup, body.Group)
	e.setIntegerHeader(api.HeaderVersion, body.Version)
	if body.Location != "" {
		e.Header().Set(api.HeaderModelURL, body.Location)
	}
}

// coalesceWrites joins the TLS records that write produces on an HTTP/1.1 connection.
func (e *exchange) coalesceWrites(write func() error) error {
	connection, ok := e.ctx.Value(connectionKey{}).(*coalesce.Conn)
	if !ok || e.request.ProtoMajor != 1 {
		return write()
	}
	connection.BeginMessage()
	return cmp.Or(write(), connection.EndMessage())
}
