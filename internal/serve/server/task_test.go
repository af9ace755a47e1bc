package server

import (
	"bytes"
	"net/http"
	"sync"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/ledger"
)

func TestNoRedirectLeavesTheBasePathOfATask(t *testing.T) {
	f := startServer(t, &fakeCoordinator{}, nil)
	if location := f.sendRequest("GET /tasks/emoji/v1/groups/3/model", nil).header.Get("Location"); location !=
		"/tasks/emoji/v1/groups/7/model" {
		t.Errorf("a merged group redirects to %q", location)
	}
	for _, path := range []string{"/tasks/emoji//v1/task", "/tasks/emoji/v1/./task", "/tasks/emoji/../../v1/task"} {
		f.requireCode(f.sendRequest("PUT "+path, nil), api.CodeNotFound)
	}
	f.requireCode(f.sendRequest("PUT /tasks/emoji/v1/clients/../updates/1", nil), api.CodeInvalidRequest)
	f.requireReceipt(f.sendRequest("PUT /tasks/emoji/v1/clients/%2F/updates/1", nil))
}

func TestClientHasARateLimitInEachTask(t *testing.T) {
	f := startServer(t, &fakeCoordinator{}, func(options *Options) {
		options.Limits.ClientRequestsPerSecond, options.Limits.ClientRequestBurst = 1e-6, 1
	})
	f.requireReceipt(f.sendRequest("PUT /tasks/emoji/v1/clients/alice/updates/1", nil))
	f.requireCode(f.sendRequest("PUT /tasks/emoji/v1/clients/alice/updates/2", nil), api.CodeRateLimited)
	f.requireReceipt(f.sendRequest("PUT /v1/clients/alice/updates/1", nil))
}

func TestTaskThatFillsTheBodyBudgetLeavesOthersTheirShare(t *testing.T) {
	const budgetBytes = 1 << 20
	isHeld, release := make(chan struct{}), make(chan struct{})
	f := startServer(t, &fakeCoordinator{upload: func(request api.UploadRequest) (api.Receipt, error) {
		if request.ClientID == "stalled" {
			isHeld <- struct{}{}
			<-release
		}
		return api.Receipt{}, nil
	}}, func(options *Options) { options.Limits.MaxBufferedBytes = budgetBytes })
	sendUpload := func(path string, byteCount int) reply {
		return f.sendRequest(http.MethodPut+" "+path+"/updates/1", bytes.NewReader(make([]byte, byteCount)))
	}
	var stalledUpload sync.WaitGroup
	defer stalledUpload.Wait()
	defer close(release)
	stalledUpload.Go(func() { sendUpload("/tasks/busy/v1/clients/stalled", budgetBytes) })
	<-isHeld
	// This body takes the busy task's own memory.
	stalledUpload.Go(func() { sendUpload("/tasks/busy/v1/clients/stalled", budgetBytes) })
	<-isHeld
	f.requireReceipt(sendUpload("/v1/clients/alice", budgetBytes/ledger.MaxTaskCount))
	f.requireReceipt(sendUpload("/v1/clients/alice", 2*budgetBytes))
}
