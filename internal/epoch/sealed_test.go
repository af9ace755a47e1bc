package epoch

import (
	"testing"

	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/grouping"
)

func TestDecodedReportKeepsItsRoute(t *testing.T) {
	var client grouping.ClientKey
	record := &ledgerpb.Report{Client: client[:], DeployedSource: uint32(check.SubstituteSource), Substitute: 7, Similarity: 0.25, Position: uint32(check.Remote), Foreign: true}
	expected := check.Route{Deployed: check.SubstituteSource, Substitute: 7, Similarity: 0.25, Position: check.Remote, IsForeign: true}
	if actual := decodeReports(&ledger.View{SealedReports: []*ledgerpb.Report{record}})[0].Route; actual != expected {
		t.Errorf("the route is %+v, expected %+v", actual, expected)
	}
}
