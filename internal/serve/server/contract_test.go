package server

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
)

type specification struct {
	Paths      map[string]map[string]yaml.Node
	Components struct {
		Schemas map[string]struct {
			Properties map[string]struct{ Enum []api.Code }
		}
	}
}

type specifiedOperation struct {
	ID       string `yaml:"operationId"`
	Security []map[auth.Role][]string
}

func readSpecification(t *testing.T) (document specification) {
	content, err := os.ReadFile("../../../api/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(content, &document))
	return document
}

// listOperations returns the operations by their mux pattern.
func (s specification) listOperations(t *testing.T) map[string]specifiedOperation {
	operations := map[string]specifiedOperation{}
	for path, item := range s.Paths {
		for method, node := range item {
			if method != "parameters" {
				var operation specifiedOperation
				require.NoError(t, node.Decode(&operation))
				operations[strings.ToUpper(method)+" "+path] = operation
			}
		}
	}
	return operations
}

func TestOpenAPIListsEveryRoute(t *testing.T) {
	specified, served := map[string]string{}, map[string]string{}
	for pattern, operation := range readSpecification(t).listOperations(t) {
		specified[pattern] = operation.ID
	}
	for _, r := range startServer(t, nil, nil).server.listAPIRoutes() {
		served[r.pattern] = r.name
	}
	if !maps.Equal(specified, served) {
		t.Fatalf("openapi.yaml has\n%v\nbut the server has\n%v", specified, served)
	}
}

func TestEveryRouteEnforcesItsSpecifiedRoles(t *testing.T) {
	verifier, tokens := createTokens(t)
	f := startServer(t, &fakeCoordinator{}, func(options *Options) { options.Verifier = verifier })
	for pattern, operation := range readSpecification(t).listOperations(t) {
		if len(operation.Security) == 0 {
			continue
		}
		target := strings.NewReplacer("{client_id}", "alice", "{id}", "1", "{name}", "a", "{sequence}", "1").Replace(pattern)
		f.requireCode(f.sendRequest(target, nil), api.CodeUnauthenticated)
		f.requireCode(f.sendRequest(target, nil, "Authorization", "Bearer unknown"), api.CodeUnauthenticated)
		for role, token := range tokens {
			isAllowed := slices.ContainsFunc(operation.Security, func(scheme map[auth.Role][]string) bool { return scheme[role] != nil })
			status := f.sendRequest(target, nil, "Authorization", "Bearer "+token).status
			if status == http.StatusUnauthorized || (status == http.StatusForbidden) == isAllowed {
				t.Errorf("%s as %s: status %d, but allowed = %t", target, role, status, isAllowed)
			}
		}
		if strings.Contains(pattern, "{client_id}") {
			otherTarget := strings.Replace(target, "alice", "bob", 1)
			f.requireCode(f.sendRequest(otherTarget, nil, "Authorization", "Bearer "+tokens[auth.RoleClient]), api.CodeForbidden)
		}
	}
}

func TestOpenAPISchemasMatchTheWireTypes(t *testing.T) {
	schemas := readSpecification(t).Components.Schemas
	for _, value := range []any{
		api.Problem{}, api.TaskOptions{}, api.Task{}, api.TensorSchema{}, api.File{}, api.Head{}, api.Withdrawal{},
		api.ExternalTensor{}, api.Limits{}, api.Receipt{}, api.GroupList{}, api.Group{}, api.Checkpoint{},
		api.GroupLabel{}, api.GroupHistory{}, api.GroupSample{}, api.EvaluationReport{},
		api.Release{}, api.Trial{}, api.TaskList{}, api.TaskSummary{}, api.Quota{}, api.Transition{},
		api.MetricSummary{}, api.MetricDefinition{}, api.MetricsReport{},
		api.ClientTaskList{}, api.ClientTask{}, api.ClientStatus{}, api.Pacing{},
		api.EventList{}, api.Event{}, api.Operation{}, api.Settings{}, api.VerifiedBackup{},
		api.FlushRequest{}, api.FlushReply{}, api.Status{}, api.Member{},
	} {
		wireType := reflect.TypeOf(value)
		var expected []string
		for _, field := range reflect.VisibleFields(wireType) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
				expected = append(expected, name)
			}
		}
		slices.Sort(expected)
		if actual := slices.Sorted(maps.Keys(schemas[wireType.Name()].Properties)); !slices.Equal(actual, expected) {
			t.Errorf("schema %s has the properties %v, expected %v", wireType.Name(), actual, expected)
		}
	}
}

func TestOpenAPIDeclaresEveryHeader(t *testing.T) {
	document := require.Value(os.ReadFile("../../../api/openapi.yaml"))
	var source []byte
	for _, path := range require.Value(filepath.Glob("../../../api/*.go")) {
		source = append(source, require.Value(os.ReadFile(path))...)
	}
	constants := regexp.MustCompile(`Header\w+ += "(Acfl-[\w-]+)"`).FindAllSubmatch(source, -1)
	require.True(t, len(constants) > 0, "the package api has no header constants")
	for _, constant := range constants {
		if name := string(constant[1]); !regexp.MustCompile("name: " + name + "[,\n]|  " + name + ":").Match(document) {
			t.Errorf("openapi.yaml declares no header %s", name)
		}
	}
}

func TestDocumentsListEveryErrorCode(t *testing.T) {
	specified := readSpecification(t).Components.Schemas["Problem"].Properties["code"].Enum
	slices.Sort(specified)
	if expected := slices.Sorted(maps.Keys(api.StatusByCode)); !slices.Equal(specified, expected) {
		t.Errorf("openapi.yaml has the codes %v, expected %v", specified, expected)
	}
	manual, err := os.ReadFile("../../../docs/api.md")
	require.NoError(t, err)
	documented := map[api.Code]int{}
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z_]+)` \\| ([0-9]{3}) \\|").FindAllStringSubmatch(string(manual), -1) {
		documented[api.Code(row[1])], err = strconv.Atoi(row[2])
		require.NoError(t, err)
	}
	if !maps.Equal(documented, api.StatusByCode) {
		t.Errorf("docs/api.md has %v, expected %v", documented, api.StatusByCode)
	}
}
