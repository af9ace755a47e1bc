package server

import (
	"testing"

	"github.com/acfl/acfl/api"
)

type joiningTaskSet struct{ TaskSet }

func (joiningTaskSet) IsJoining() bool { return true }

func TestJoiningNodeRefusesNoTokenFinally(t *testing.T) {
	verifier, _ := createTokens(t)
	f := startServer(t, &fakeCoordinator{}, func(options *Options) { options.Verifier = verifier })
	f.server.tasks = joiningTaskSet{f.server.tasks}
	f.requireCode(f.sendRequest("PUT /v1/clients/alice/updates/1", newUpdateBody(), "Authorization", "Bearer unknown"), api.CodeUnavailable)
	f.requireCode(f.sendRequest("GET /v1/status", nil, "Authorization", "Bearer unknown"), api.CodeUnavailable)
}
