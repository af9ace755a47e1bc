package server

import (
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
)

func TestInvalidHeadersOfTheDeviceRuleAreRefused(t *testing.T) {
	runOverEachProtocol(t, &frozenCoordinator{}, nil, func(f *fixture) {
		for name, value := range map[string]string{
			api.HeaderDecide: "yes", api.HeaderEvaluate: "0",
			api.HeaderIncumbent: strings.Repeat("1", api.MaxEntryBytes+1), api.HeaderReceived: strings.Repeat("1", api.MaxReceivedBytes+1),
		} {
			reply := f.sendRequest("POST /v1/clients/alice/checkins", nil, api.HeaderTask, "task", name, value)
			if f.requireCode(reply, api.CodeInvalidRequest); !strings.Contains(string(reply.body), name) {
				f.Errorf("the problem %s does not name %s", reply.body, name)
			}
		}
	})
}
