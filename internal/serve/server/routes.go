package server

import (
	"net/http"
	"net/http/pprof"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/dashboard"
)

const (
	checkInRouteName    = "check_in"
	checkReadyRouteName = "check_ready"
	fallbackPattern     = "/"
	clientPathPrefix    = "/v1/clients/"
	// slashClientIDName names the path value that overrides {client_id}; see newRouter.
	slashClientIDName = "slash_client_id"
	// taskNameKey names the path value that selectTask sets.
	taskNameKey = "task_name"
)

// route is one endpoint. Its name is the OpenAPI operationId and the route label of the metrics.
type route struct {
	name    string
	pattern string
	// roles may call the route; nil means that it needs no token. A client may name only itself as {client_id}.
	roles  []auth.Role
	handle func(*exchange) error
}

var (
	clientRoles   = []auth.Role{auth.RoleClient}
	modelRoles    = []auth.Role{auth.RoleClient, auth.RoleAdmin}
	allRoles      = []auth.Role{auth.RoleClient, auth.RoleViewer, auth.RoleAdmin}
	operatorRoles = []auth.Role{auth.RoleViewer, auth.RoleAdmin}
	adminRoles    = []auth.Role{auth.RoleAdmin}
	backupRoles   = []auth.Role{auth.RoleBackup, auth.RoleAdmin}
	taskListRoles = []auth.Role{auth.RoleViewer, auth.RoleBackup, auth.RoleAdmin}
)

// isPrivileged reports whether the route's requests are logged, and their connections are never evicted.
func (r route) isPrivileged() bool {
	return slices.Equal(r.roles, adminRoles) || slices.Equal(r.roles, backupRoles)
}

// clusterRouteNames are the routes that need a token, but no existing task.
var clusterRouteNames = []string{"list_tasks", "list_client_tasks", "create_task", "restore_backup", "delete_task"}

// listAPIRoutes returns the routes of api/openapi.yaml.
func (s *Server) listAPIRoutes() []route {
	return []route{
		{"get_task", "GET /v1/task", allRoles, s.getTask},
		{"get_reference", "GET /v1/task/reference", modelRoles, s.getReference},
		{checkInRouteName, "POST /v1/clients/{client_id}/checkins", clientRoles, s.checkIn},
		{"report_evaluation", "POST /v1/clients/{client_id}/evaluations", clientRoles, s.reportEvaluation},
		{"report_metrics", "POST /v1/clients/{client_id}/metrics", clientRoles, s.reportMetrics},
		{"list_client_tasks", "GET /v1/clients/{client_id}/tasks", clientRoles, s.listClientTasks},
		{"get_frozen_tensors", "GET /v1/task/frozen", modelRoles, s.getFrozenTensors},
		{"get_graph", "GET /v1/task/graph", modelRoles, s.getGraph},
		{"upload", "PUT /v1/clients/{client_id}/updates/{sequence}", clientRoles, s.uploadUpdate},
		{"resume_upload", "POST /v1/clients/{client_id}/updates/{sequence}", clientRoles, s.uploadUpdate},
		{"get_latest_receipt", "GET /v1/clients/{client_id}/updates/latest", clientRoles, s.getLatestReceipt},
		{"get_group_model", "GET /v1/groups/{id}/model", modelRoles, s.getGroupModel},
		{"get_model", "GET " + api.ModelsPath + "{name}", modelRoles, s.getNamedModel},

		{"get_status", "GET /v1/status", operatorRoles, s.getStatus},
		{"list_tasks", "GET /v1/tasks", taskListRoles, s.listTasks},
		{"list_groups", "GET /v1/groups", operatorRoles, s.listGroups},
		{"search_groups", "GET /v1/groups/search", operatorRoles, s.searchGroups},
		{"get_group_history", "GET /v1/groups/{id}/history", operatorRoles, s.getGroupHistory},
		{"list_events", "GET /v1/events", operatorRoles, s.listEvents},
		{"get_settings", "GET /v1/settings", operatorRoles, s.getSettings},
		{"get_metrics", "GET /metrics", operatorRoles, adaptHandler(promhttp.HandlerFor(s.options.Registry, promhttp.HandlerOpts{}))},

		{"create_task", "PUT /v1/task", adminRoles, s.createTask},
		{"delete_task", "DELETE /v1/tasks/{name}", adminRoles, s.deleteTask},
		{"get_working_model", "GET /v1/groups/{id}/working-model", adminRoles, s.getWorkingModel},
		{"get_public_model", "GET /v1/groups/{id}/public-model", adminRoles, s.getPublicModel},
		{"record_publication", "PUT /v1/groups/{id}/publication", adminRoles, s.recordPublication},
		{"get_candidate_model", "GET /v1/groups/{id}/candidate-model", adminRoles, s.getCandidateModel},
		{"run_operation", "POST /v1/operations", adminRoles, s.runOperation},
		{"flush_updates", "POST /v1/flush", adminRoles, s.flushUpdates},
		{"add_member", "POST /v1/members", adminRoles, s.addMember},
		{"replace_member", "PUT /v1/members/{id}", adminRoles, s.replaceMember},
		{"remove_member", "DELETE /v1/members/{id}", adminRoles, s.removeMember},
		{"get_client_status", "GET /v1/clients/{client_id}", adminRoles, s.getClientStatus},
		{"block_client", "PUT /v1/clients/{client_id}/block", adminRoles, s.setClientBlocked},
		{"unblock_client", "DELETE /v1/clients/{client_id}/block", adminRoles, s.setClientBlocked},
		{"erase_client", "DELETE /v1/clients/{client_id}", adminRoles, s.eraseClient},
		{"write_backup", "GET /v1/backup", backupRoles, s.writeBackup},
		{"write_incremental_backup", "POST /v1/backup", backupRoles, s.writeIncrementalBackup},
		{"record_verified_backup", "PUT /v1/backup/verified", backupRoles, s.recordVerifiedBackup},
		{"restore_backup", "POST /v1/restore", adminRoles, s.restoreBackup},

		{"check_health", "GET /healthz", nil, s.checkHealth},
		{checkReadyRouteName, "GET /readyz", nil, s.checkReady},
	}
}

// listOtherRoutes returns the routes that are not part of the API.
func (s *Server) listOtherRoutes() []route {
	routes := []route{
		// The dashboard's files are static; the page calls the API with the operator's token.
		{"dashboard", "GET " + dashboard.Path, nil, adaptHandler(dashboard.NewHandler())},
		{"dashboard", "GET /{$}", nil, adaptHandler(http.RedirectHandler(dashboard.Path, http.StatusFound))},
		{"dashboard", "GET " + path.Clean(dashboard.Path), nil, redirectToDashboard},
		{"unknown", fallbackPattern, nil, s.refuseUnknownRoute},
	}
	if s.options.EnableProfiling {
		routes = append(routes,
			route{"pprof", "GET /debug/pprof/", adminRoles, adaptHandler(http.HandlerFunc(pprof.Index))},
			route{"pprof", "GET /debug/pprof/profile", adminRoles, adaptHandler(http.HandlerFunc(pprof.Profile))},
			route{"pprof", "GET /debug/pprof/trace", adminRoles, adaptHandler(http.HandlerFunc(pprof.Trace))},
		)
	}
	return routes
}

// newRouter returns the mux, under the base path of each task and corrected for the values of {client_id} that it mishandles.
func (s *Server) newRouter() http.Handler {
	refuseClientID := s.newHandler(route{name: "unknown", handle: func(e *exchange) error {
		return auth.ValidateClientID(e.request.PathValue("client_id"))
	}})
	refusePath := s.newHandler(route{name: "unknown", handle: refuseUnknownPath})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The request is changed in place: with a copy, net/http would keep the fields that discardBody frees.
		selectTask(request)
		if suffix, isClientPath := strings.CutPrefix(request.URL.EscapedPath(), clientPathPrefix); isClientPath {
			switch segment, _, _ := strings.Cut(suffix, "/"); segment {
			case "", ".", "..":
				// The mux would redirect to the cleaned path, which can name another client.
				request.SetPathValue("client_id", segment)
				refuseClientID.ServeHTTP(writer, request)
				return
			case "%2F", "%2f":
				// The mux takes a segment that decodes to "/" for a trailing slash, so it gets the undecoded path.
				request.URL.Path, request.URL.RawPath = clientPathPrefix+suffix, ""
				request.SetPathValue(slashClientIDName, "/")
			}
		}
		// A redirect of the mux would lack the base path, and so lead to the default task.
		// The mux refuses the target "*" and that of CONNECT without a problem document.
		if request.PathValue(taskNameKey) != "" && !isFinalPath(request.URL.EscapedPath()) || !strings.HasPrefix(request.URL.Path, "/") {
			refusePath.ServeHTTP(writer, request)
			return
		}
		if !isFinalPath(request.URL.EscapedPath()) {
			s.anonymous.sendReply(writer, request, func() { s.mux.ServeHTTP(writer, request) })
			return
		}
		s.mux.ServeHTTP(writer, request)
	})
}

// selectTask moves the name of the task from the base path of request to the path value taskNameKey.
func selectTask(request *http.Request) {
	suffix, isNamed := strings.CutPrefix(request.URL.EscapedPath(), api.TasksPath)
	name, suffix, _ := strings.Cut(suffix, "/")
	if !isNamed || name == "" {
		return
	}
	request.URL.RawPath = "/" + suffix
	request.URL.Path, _ = url.PathUnescape(request.URL.RawPath) // EscapedPath returns a valid encoding.
	request.SetPathValue(taskNameKey, name)
}

// isFinalPath reports whether the mux serves escapedPath without a redirect.
func isFinalPath(escapedPath string) bool {
	return escapedPath == dashboard.Path || escapedPath == path.Clean(escapedPath) && escapedPath != "/"
}

// redirectToDashboard uses a relative URL, which keeps the base path of a task.
func redirectToDashboard(e *exchange) error {
	e.Header().Set("Location", path.Base(dashboard.Path)+"/")
	e.WriteHeader(http.StatusFound)
	return nil
}

func refuseUnknownPath(e *exchange) error {
	return api.NewProblem(api.CodeNotFound, "no endpoint has the path %.200q", e.request.URL.Path)
}

func adaptHandler(handler http.Handler) func(*exchange) error {
	return func(e *exchange) error {
		return e.runLibraryHandler(handler.ServeHTTP)
	}
}

// refuseUnknownRoute replaces the mux's plain-text 404 and 405 with problem documents.
func (s *Server) refuseUnknownRoute(e *exchange) error {
	methods := []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete}
	allowed := slices.DeleteFunc(methods, func(method string) bool {
		_, pattern := s.mux.Handler(&http.Request{Method: method, URL: e.request.URL})
		return pattern == fallbackPattern
	})
	if len(allowed) == 0 {
		return refuseUnknownPath(e)
	}
	allow := strings.Join(allowed, ", ")
	e.Header().Set("Allow", allow)
	return api.NewProblem(api.CodeMethodNotAllowed, "method %.20q is not allowed; expected %s", e.request.Method, allow)
}
