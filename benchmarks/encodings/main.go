// Command encodings measures what the wire encodings cost each community, in nats a token.
//
//	go run ./benchmarks/encodings [-true-groups] WORKLOAD_DIRECTORY UPLOAD,DOWNLOAD,SIGNATURE...
//
// It replays the workload in process, which is deterministic, once in F32 and once for each triple
// of encodings. Every difference in the losses is therefore caused by the encodings.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"strings"
	"sync"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/grouping"
	"github.com/acfl/acfl/internal/simulate"
	"github.com/acfl/acfl/internal/simulate/inprocess"
	"github.com/acfl/acfl/internal/simulate/model"
	"github.com/acfl/acfl/internal/simulate/workload"
	"github.com/acfl/acfl/internal/tensor"
)

func main() {
	hasTrueGroups := flag.Bool("true-groups", false, "assign clients to their communities, which excludes the noise of group discovery")
	seed := flag.Uint64("seed", 1, "random seed of the initial model and of the seeds")
	flag.Parse()
	if err := compareEncodings(context.Background(), flag.Args(), *hasTrueGroups, *seed); err != nil {
		log.Fatal(err)
	}
}

func compareEncodings(ctx context.Context, arguments []string, hasTrueGroups bool, seed uint64) error {
	if len(arguments) < 2 {
		return errors.New("expected a workload directory and at least one triple such as i8,i8,f16")
	}
	w, err := workload.Read(arguments[0], seed)
	if err != nil {
		return err
	}
	population, err := simulate.NewPopulation(ctx, w)
	if err != nil {
		return err
	}
	var reference *simulate.Report
	for _, triple := range append([]string{"f32,f32,f32"}, arguments[1:]...) {
		backend := &encodedBackend{Backend: newBackend(w, hasTrueGroups, seed), tensors: w.Tensors}
		if err := backend.setEncodings(triple); err != nil {
			return err
		}
		run, err := simulate.Replay(ctx, population, backend, simulate.ReplayOptions{})
		if err != nil {
			return err
		}
		report := simulate.NewReport(w, run, nil)
		if reference == nil {
			reference = report
		}
		best, worst := math.Inf(1), math.Inf(-1)
		for i, community := range report.Communities {
			cost := community.Loss - reference.Communities[i].Loss
			best, worst = min(best, cost), max(worst, cost)
		}
		fmt.Printf("%-18s %-15s recovered %2d, groups %2d, cost: mean %+.5f, best %+.5f, worst %+.5f\n",
			w.Name, triple, report.RecoveredCount, report.GroupCount, report.MeanLoss-reference.MeanLoss, best, worst)
	}
	return nil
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
	decode, _ := b.downloads.LoadOrStore(&served[0], sync.OnceValue(func() []float32 { return b.roundTripModel(served, b.download) }))
	assignment.Parameters = decode.(func() []float32)()
	return assignment, nil
}

func (b *encodedBackend) Upload(ctx context.Context, upload simulate.Upload) error {
	upload.Signature = roundTrip(upload.Signature, []int{len(upload.Signature)}, b.signature)
	upload.Delta = b.roundTripModel(upload.Delta, b.upload)
	return b.Backend.Upload(ctx, upload)
}

func (b *encodedBackend) Flush(ctx context.Context, advanceSeconds float64) error {
	b.downloads.Clear()
	return b.Backend.Flush(ctx, advanceSeconds)
}

func (b *encodedBackend) roundTripModel(values []float32, dtype tensor.DType) []float32 {
	result := make([]float32, 0, len(values))
	for _, t := range b.tensors {
		result = append(result, roundTrip(values[len(result):][:t.CountElements()], t.Shape, dtype)...)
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
