package server

import (
	"testing"

	"github.com/acfl/acfl/api"
)

func TestFailedPreconditionIsAProblem(t *testing.T) {
	runOverEachProtocol(t, &frozenCoordinator{}, nil, func(f *fixture) {
		const target = "GET /v1/groups/7/model"
		f.requireCode(f.sendRequest(target, nil, "If-Match", `"other"`), api.CodePreconditionFailed)
		model := f.sendRequest(target, nil)
		if matched := f.sendRequest(target, nil, "If-Match", model.header.Get("ETag")); string(matched.body) != string(model.body) {
			f.Errorf("the matching request got %+v, expected the model", matched)
		}
	})
}
