// Command encodings measures what the wire encodings cost each community, in nats a token.
//
//	go run ./benchmarks/encodings [-true-groups] [-seeds N] WORKLOAD_DIRECTORY UPLOAD,DOWNLOAD,SIGNATURE...
//
// It replays the workload in process, which is deterministic, once in F32 and once for each triple
// of encodings. Every difference in the losses is therefore caused by the encodings.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"gonum.org/v1/gonum/stat"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/grouping"
	"github.com/acfl/acfl/internal/simulate"
	"github.com/acfl/acfl/internal/simulate/inprocess"
	"github.com/acfl/acfl/internal/simulate/model"
	"github.com/acfl/acfl/internal/simulate/workload"
	"github.com/acfl/acfl/internal/tensor"
)

const referenceTriple = "f32,f32,f32"

type experiment struct {
	directory     string
	triples       []string
	hasTrueGroups bool
}

func main() {
	hasTrueGroups := flag.Bool("true-groups", false, "assign clients to their communities, which excludes the noise of group discovery")
	seedCount := flag.Uint("seeds", 1, "number of random seeds to average over")
	flag.Parse()
	if flag.NArg() < 2 || *seedCount == 0 {
		log.Fatal("expected a positive -seeds, a workload directory and at least one triple such as i8,i8,f16")
	}
	e := experiment{flag.Arg(0), append([]string{referenceTriple}, flag.Args()[1:]...), *hasTrueGroups}
	reports := make([][]*simulate.Report, *seedCount)
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range reports {
		group.Go(func() (err error) {
			reports[index], err = e.replayTriples(ctx, uint64(index+1))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	for index := 1; index < len(e.triples); index++ {
		printCosts(e.triples[index], reports, index)
	}
}

// replayTriples returns one report for each triple.
func (e experiment) replayTriples(ctx context.Context, seed uint64) (reports []*simulate.Report, err error) {
	w, err := workload.Read(e.directory, seed)
	if err != nil {
		return nil, err
	}
	population, err := simulate.NewPopulation(ctx, w)
	if err != nil {
		return nil, err
	}
	for _, triple := range e.triples {
		backend := &encodedBackend{Backend: newBackend(w, e.hasTrueGroups, seed), tensors: w.Tensors}
		if err := backend.setEncodings(triple); err != nil {
			return nil, err
		}
		run, err := simulate.Replay(ctx, population, backend, simulate.ReplayOptions{})
		if err != nil {
			return nil, err
		}
		reports = append(reports, simulate.NewReport(w, run, nil))
	}
	return reports, nil
}

// printCosts compares reports[seed][tripleIndex] with reports[seed][0], for each seed and on average.
func printCosts(triple string, reports [][]*simulate.Report, tripleIndex int) {
	printLine := func(label string, costs []float64) {
		fmt.Printf("%s %s %s: cost mean %+.5f, best %+.5f, worst %+.5f\n",
			reports[0][0].Workload, triple, label, stat.Mean(costs, nil), slices.Min(costs), slices.Max(costs))
	}
	meanCosts := make([]float64, len(reports[0][0].Communities))
	for seedIndex, seedReports := range reports {
		reference, report := seedReports[0], seedReports[tripleIndex]
		costs := make([]float64, len(meanCosts))
		for i, community := range report.Communities {
			costs[i] = community.Loss - reference.Communities[i].Loss
			meanCosts[i] += costs[i] / float64(len(reports))
		}
		printLine(fmt.Sprintf("seed %d, recovered %d (f32: %d)", seedIndex+1, report.RecoveredCount, reference.RecoveredCount), costs)
	}
	printLine("averaged over seeds", meanCosts)
}

func newBackend(w *workload.Workload, hasTrueGroups bool, seed uint64) simulate.Backend {
	options := inprocess.Options{
		Config: grouping.DefaultConfig(), InitialParameters: w.InitialParameters, SignatureSize: simulate.SignatureSize, Seed: seed,
	}
	if hasTrueGroups {
		indexes := map[string]int{}
		for _, client := range w.Clients {
			for _, phase := range client.Phases {
				if _, found := indexes[phase.Community]; !found {
					indexes[phase.Community] = len(indexes)
				}
			}
		}
		options.Config.InitialSeeds = len(indexes)
		options.AssignGroup = func(checkIn simulate.CheckIn) int {
			return indexes[w.Clients[checkIn.Client].GetPhase(checkIn.AtSeconds).Community]
		}
	}
	return inprocess.New(options)
}

// encodedBackend passes every vector through its wire encoding.
type encodedBackend struct {
	simulate.Backend
	tensors                     []model.Tensor
	upload, download, signature tensor.DType
	// downloads maps the first element of a served model to its decoded copy, for one epoch.
	downloads sync.Map
}

func (b *encodedBackend) setEncodings(triple string) (err error) {
	names := strings.Split(triple, ",")
	if len(names) != 3 {
		return fmt.Errorf("%q is not UPLOAD,DOWNLOAD,SIGNATURE", triple)
	}
	for i, dtype := range []*tensor.DType{&b.upload, &b.download, &b.signature} {
		if *dtype, err = tensor.GetDType(api.Encoding(names[i])); err != nil {
			return err
		}
	}
	return nil
}

func (b *encodedBackend) CheckIn(ctx context.Context, checkIn simulate.CheckIn) (simulate.Assignment, error) {
	checkIn.Signature = roundTrip(checkIn.Signature, []int{len(checkIn.Signature)}, b.signature)
	assignment, err := b.Backend.CheckIn(ctx, checkIn)
	if err != nil {
		return assignment, err
	}
	served := assignment.Parameters
	decode, _ := b.downloads.LoadOrStore(&served[0], sync.OnceValue(func() []float32 {
		return b.roundTripModel(served, func(shape []int) tensor.DType { return tensor.SelectModelDType(b.download, shape) })
	}))
	assignment.Parameters = decode.(func() []float32)()
	return assignment, nil
}

func (b *encodedBackend) Upload(ctx context.Context, upload simulate.Upload) error {
	upload.Signature = roundTrip(upload.Signature, []int{len(upload.Signature)}, b.signature)
	upload.Delta = b.roundTripModel(upload.Delta, func([]int) tensor.DType { return b.upload })
	return b.Backend.Upload(ctx, upload)
}

func (b *encodedBackend) Flush(ctx context.Context, advanceSeconds float64) error {
	b.downloads.Clear()
	return b.Backend.Flush(ctx, advanceSeconds)
}

func (b *encodedBackend) roundTripModel(values []float32, selectDType func(shape []int) tensor.DType) []float32 {
	result := make([]float32, 0, len(values))
	for _, t := range b.tensors {
		result = append(result, roundTrip(values[len(result):][:t.CountElements()], t.Shape, selectDType(t.Shape))...)
	}
	return result
}

func roundTrip(values []float32, shape []int, dtype tensor.DType) []float32 {
	if dtype == tensor.F32 || values == nil {
		return values
	}
	const name = "values"
	var builder tensor.Builder
	builder.AddFloats(name, shape, values, dtype)
	file, err := tensor.Parse(builder.Encode())
	if err != nil {
		panic(err)
	}
	view, err := file.GetFloats(name, shape)
	if err != nil {
		panic(err)
	}
	return view.Decode()
}
