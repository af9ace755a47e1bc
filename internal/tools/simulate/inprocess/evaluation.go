package inprocess

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/acfl/acfl/internal/learn/check"
	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/tools/simulate"
)

// evaluateModels queues the report that assignment requests, if any, for the next Flush.
func (b *Backend) evaluateModels(ctx context.Context, checkIn simulate.CheckIn, offer []float32, assignment engine.Assignment) error {
	if assignment.Request == nil {
		return nil
	}
	report := check.Report{Request: *assignment.Request, Client: uint64(checkIn.Client), ServedLoss: checkIn.Evaluate(offer)}
	for _, model := range assignment.Models {
		parameters, err := model.ReadValues(ctx)
		if err != nil {
			return err
		}
		report.Losses = append(report.Losses, checkIn.Evaluate(parameters))
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reports[checkIn.Client], b.reportedIndexes[checkIn.Client] = report, b.lastIndexes[checkIn.Client]
	return nil
}

func (b *Backend) newApplicant(checkIn simulate.CheckIn) check.Applicant {
	client := checkIn.Client
	lastIndex, isKnown := b.lastIndexes[client]
	balance := grouping.ComputeBalance(b.acceptedCount-lastIndex+1, b.countActiveClients(), !isKnown)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reportedIndex, hasReported := b.reportedIndexes[client]
	return check.Applicant{
		Client: uint64(client), Draw: rand.New(rand.NewPCG(uint64(client), lastIndex)).Float64(),
		Balance: float64(balance) / grouping.BalanceOne, HasReported: hasReported && reportedIndex == lastIndex,
		OnlyTrains: checkIn.Evaluate == nil,
	}
}

// takeReports empties the queue of reports, and returns them in order of client, as the ledger does.
func (b *Backend) takeReports() []check.Report {
	defer clear(b.reports)
	return slices.SortedFunc(maps.Values(b.reports), func(left, right check.Report) int { return cmp.Compare(left.Client, right.Client) })
}
