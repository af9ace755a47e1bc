package epoch

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/check"
)

func TestReportKeepsItsRequestInTheLedger(t *testing.T) {
	record := &ledgerpb.Report{Client: make([]byte, 16), Group: 1, Trial: 2, RunnerUp: 3, IncludesHead: true, Foreign: true, TaskTime: 4}
	expected := check.Request{Group: 1, Trial: 2, RunnerUp: 3, IncludesHead: true, IsForeign: true, TaskTime: 4}
	if actual := decodeReports(&ledger.View{SealedReports: []*ledgerpb.Report{record}})[0].Request; actual != expected {
		t.Errorf("the request is %+v, expected %+v", actual, expected)
	}
}
