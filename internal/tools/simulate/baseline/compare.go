package baseline

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/acfl/acfl/internal/tools/simulate"
)

// candidate is one setting of a competing method.
type candidate struct {
	method, setting string
	newBackend      func() simulate.Backend
}

func (e Experiment) listCandidates() []candidate {
	communityCount := len(listCommunityNames(e.Population.Workload))
	initial := e.Population.Workload.InitialParameters
	return []candidate{
		{"FedBuff", "server rate 0.25", func() simulate.Backend { return newFedBuff(initial, 0.25) }},
		{"FedBuff", "server rate 1", func() simulate.Backend { return newFedBuff(initial, 1) }},
		{"IFCA", "equal initial models", func() simulate.Backend { return e.newIFCA(communityCount, false) }},
		{"IFCA", "initial choice by local models", func() simulate.Backend { return e.newIFCA(communityCount, true) }},
		{"RPCL", "as published", func() simulate.Backend { return e.newCompetition(e.Config.InitialSeeds, 1, rpcl{weighsWins: true}) }},
		{"RPCL", "small seeds, no win weights",
			func() simulate.Backend { return e.newCompetition(e.Config.InitialSeeds, smallSeedScale, rpcl{}) }},
		{"AFCL", "rate 0.001, as published",
			func() simulate.Backend { return e.newCompetition(2*communityCount, 1, cooperation{rate: 0.001}) }},
		{"AFCL", "rate 0.0001", func() simulate.Backend { return e.newCompetition(2*communityCount, 1, cooperation{rate: 0.0001}) }},
	}
}

// Compare scores the product's run, the baselines, and each setting of FedBuff, IFCA, RPCL,
// AFCL's cooperative rule and FedAdam against the oracle.
func (e Experiment) Compare(ctx context.Context, product *simulate.Run, baselines *simulate.Baselines) ([]simulate.MethodReport, error) {
	w := e.Population.Workload
	scoreRun := func(name, setting string, run *simulate.Run) simulate.MethodReport {
		method := simulate.NewMethodReport(name, setting, w, run.Scores, baselines)
		method.Partition = &simulate.NewReport(w, run, nil).Partition
		return method
	}
	methods := []simulate.MethodReport{
		scoreRun("acfl", "as configured", product),
		simulate.NewMethodReport("oracle", "true communities", w, baselines.Oracle, baselines),
		simulate.NewMethodReport("local", "tuned for each community", w, baselines.Local, baselines),
		simulate.NewMethodReport("global", "acfl's step rule", w, baselines.Global, baselines),
	}
	e.DeploysOffers = true
	for _, c := range e.listCandidates() {
		run, err := e.replayTrace(ctx, c.method+" comparison ("+c.setting+")", c.newBackend(), false)
		if err != nil {
			return nil, err
		}
		methods = append(methods, scoreRun(c.method, c.setting, run))
	}
	err := tuneFedAdam(func(setting fedAdamSetting) (float64, error) {
		backend := newFedAdam(w.InitialParameters, setting.getRate(), setting.getBufferSize())
		run, err := e.replayTrace(ctx, "FedAdam comparison ("+setting.String()+")", backend, false)
		if err != nil {
			return 0, err
		}
		method := scoreRun("FedAdam", setting.String(), run)
		methods = append(methods, method)
		return method.MeanRegret, nil
	})
	return methods, err
}

// uploadQueue collects an epoch's uploads, so that a method can process them in trace order.
type uploadQueue struct {
	mutex   sync.Mutex
	uploads []simulate.Upload
}

func (q *uploadQueue) addUpload(upload simulate.Upload) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.uploads = append(q.uploads, upload)
}

// takeUploads must not run concurrently with addUpload.
func (q *uploadQueue) takeUploads() []simulate.Upload {
	uploads := q.uploads
	q.uploads = nil
	slices.SortFunc(uploads, func(a, b simulate.Upload) int { return cmp.Compare(a.Order, b.Order) })
	return uploads
}

// sampleCheckIns returns count check-ins of clients with data, spread evenly over the trace.
func (e Experiment) sampleCheckIns(count int) []simulate.CheckIn {
	trace := e.Population.Workload.Trace
	checkIns := make([]simulate.CheckIn, count)
	for i := range checkIns {
		for offset := 0; offset < len(trace) && checkIns[i].Signature == nil; offset++ {
			row := trace[(i*len(trace)/count+offset)%len(trace)]
			checkIns[i] = e.Population.NewCheckIn(row.Client, row.FetchSeconds)
		}
	}
	return checkIns
}
