// Command encodings measures what the wire encodings cost each community, in nats a token.
//
//	go run ./benchmarks/encodings [FLAGS] WORKLOAD_DIRECTORY UPLOAD,DOWNLOAD,SIGNATURE...
//
// It replays the workload in process, which is deterministic, once in F32 and once for each triple
// of encodings. One reassigned client can reorder the merges and splits, so the cost of a signature
// encoding varies widely between seeds. The F32 replay therefore also measures the direct cost of
// I8 signatures, which is free of that variance.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"gonum.org/v1/gonum/stat"

	"github.com/acfl/acfl/internal/learn/engine"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/tools/simulate"
	"github.com/acfl/acfl/internal/tools/simulate/inprocess"
	"github.com/acfl/acfl/internal/tools/simulate/workload"
)

const referenceTriple = "f32,f32,f32"

type experiment struct {
	directory                string
	triples                  []string
	hasTrueGroups            bool
	hasImages, hasUnitScales bool
	// commonMean and outlier are multiples of the root mean square of a signature element.
	commonMean, outlier float64
}

func main() {
	var e experiment
	flag.BoolVar(&e.hasTrueGroups, "true-groups", false, "assign clients to their communities, which excludes the noise of group discovery")
	flag.BoolVar(&e.hasImages, "images", false, "the directory holds Fashion-MNIST's IDX files")
	flag.BoolVar(&e.hasUnitScales, "unit-scales", false, "use no signature scales")
	flag.Float64Var(&e.commonMean, "common-mean", 0, "add one random vector to all signatures, of this `multiple` of their norm")
	flag.Float64Var(&e.outlier, "outlier", 0, "add this `multiple` of the root mean square element to one element of all signatures")
	seedCount := flag.Uint("seeds", 1, "number of random seeds to average over")
	flag.Parse()
	if flag.NArg() == 0 || *seedCount == 0 {
		log.Fatal("expected a positive -seeds, a workload directory and any number of triples such as i8,i8,f16")
	}
	e.directory, e.triples = flag.Arg(0), append([]string{referenceTriple}, flag.Args()[1:]...)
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
		printCosts(fmt.Sprintf("%s %s averaged over seeds", reports[0][0].Workload, e.triples[index]), reports, index)
	}
}

// replayTriples returns one report for each triple.
func (e experiment) replayTriples(ctx context.Context, seed uint64) (reports []*simulate.Report, err error) {
	w, err := e.readWorkload(seed)
	if err != nil {
		return nil, err
	}
	population, err := simulate.NewPopulation(ctx, w)
	if err != nil {
		return nil, err
	}
	codec := signatureCodec{offset: e.drawOffset(population, seed)}
	for index, triple := range e.triples {
		backend := &encodedBackend{
			Backend: newBackend(population, e.hasTrueGroups, seed), tensors: w.Tensors, task: population.Task, signature: codec,
		}
		if err := backend.setEncodings(triple); err != nil {
			return nil, err
		}
		label := fmt.Sprintf("%s %s seed %d", w.Name, triple, seed)
		var run *simulate.Run
		if index == 0 {
			run, err = measureDirectCost(ctx, label, population, backend)
		} else {
			run, err = simulate.Replay(ctx, population, backend, simulate.ReplayOptions{})
		}
		if err != nil {
			return nil, err
		}
		report := simulate.NewReport(w, run, nil)
		reports = append(reports, report)
		printCosts(fmt.Sprintf("%s, recovered %d, loss %.4f", label, report.RecoveredCount, report.MeanLoss),
			[][]*simulate.Report{reports}, index)
	}
	return reports, nil
}

func (e experiment) readWorkload(seed uint64) (*workload.Workload, error) {
	if e.hasImages {
		return workload.ReadRotatedImages(e.directory, workload.ResizeMixture(workload.RotationCount).Traffic, seed)
	}
	w, err := workload.Read(e.directory, seed)
	if err == nil && e.hasUnitScales {
		w.SignatureScales = slices.Repeat([]float32{1}, len(w.SignatureScales))
	}
	return w, err
}

// drawOffset returns the vector that commonMean and outlier add to every signature, or nil.
// It changes no distance between signatures, but it enlarges their I8 scale.
func (e experiment) drawOffset(population *simulate.Population, seed uint64) []float32 {
	if e.commonMean == 0 && e.outlier == 0 {
		return nil
	}
	var sumOfSquares, elementCount float64
	for client := range population.Workload.Clients {
		signature := population.NewCheckIn(client, 0).Signature
		sumOfSquares += float64(tensor.Dot(signature, signature))
		elementCount += float64(len(signature))
	}
	rootMeanSquare := math.Sqrt(sumOfSquares / elementCount)
	offset := tensor.DrawNormal(rand.New(rand.NewPCG(seed, 0)), simulate.SignatureSize, e.commonMean*rootMeanSquare)
	offset[0] += float32(e.outlier * rootMeanSquare)
	return offset
}

// printCosts compares reports[seed][tripleIndex] with reports[seed][0], on average over the seeds.
func printCosts(label string, reports [][]*simulate.Report, tripleIndex int) {
	var means, standardErrors []float64
	for community := range reports[0][0].Communities {
		var costs []float64
		for _, seedReports := range reports {
			costs = append(costs, seedReports[tripleIndex].Communities[community].Loss-seedReports[0].Communities[community].Loss)
		}
		mean, deviation := stat.MeanStdDev(costs, nil)
		means, standardErrors = append(means, mean), append(standardErrors, stat.StdErr(deviation, float64(len(costs))))
	}
	line := fmt.Sprintf("%s: cost mean %+.5f, best %+.5f, worst %+.5f", label, stat.Mean(means, nil), slices.Min(means), slices.Max(means))
	if len(reports) > 1 {
		line += fmt.Sprintf(" (standard error %.5f)", standardErrors[slices.Index(means, slices.Max(means))])
	}
	fmt.Println(line)
}

func newBackend(population *simulate.Population, hasTrueGroups bool, seed uint64) simulate.Backend {
	w := population.Workload
	options := inprocess.Options{
		Config: grouping.DefaultConfig(), InitialParameters: w.InitialParameters, Layout: engine.GetLayout(population.Task), Seed: seed,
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
