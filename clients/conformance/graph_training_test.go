//go:build !race

package conformance

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/ctest"
	"github.com/acfl/acfl/internal/testutil/javatest"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

var graphRoundCount = flag.Int("graph-rounds", 0, "also run this many rounds of whole fleets in TestGraphTraining")

// onnxRuntimePrefix holds conda-forge's onnxruntime-cpp. .ci/run installs it.
const onnxRuntimePrefix = "../../.tools/onnxruntime"

// phoneResult is one line of an example's output.
type phoneResult struct {
	group  uint64
	source string
	loss   float64
}

// scripts/install-python-environment creates exportPythonExecutable, which has the ONNX packages.
const exportPythonExecutable = "../../.tools/python-export/bin/python"

// graphExample is the output of examples/export_graph.py, and the programs that train it.
type graphExample struct {
	executable, directory string
	commands              map[string][]string
}

func buildGraphExample(t *testing.T) *graphExample {
	prefix := require.Value(filepath.Abs(onnxRuntimePrefix))
	for _, path := range []string{exportPythonExecutable, prefix} {
		if _, err := os.Stat(path); err != nil {
			t.Skip(err)
		}
	}
	e := &graphExample{executable: clustertest.BuildExecutable(t), directory: t.TempDir()}
	options := []string{
		"../c/example/onnx_runner.c", "-isystem", prefix + "/include/onnxruntime/core/session",
		"-L", prefix + "/lib", "-Wl,-rpath," + prefix + "/lib", "-lonnxruntime",
	}
	if *graphRoundCount > 0 {
		// The sanitizers would make a fleet's rounds five times as long.
		options = append(options, "-fno-sanitize=all")
	}
	e.commands = map[string][]string{
		"torch": {exportPythonExecutable, "driver/train_module.py"},
		"java":  append(javatest.BuildCommand(t, "../..", "../java/example/*.java", ""), "TrainGraph"),
		"c":     {ctest.BuildProgram(t, ctest.BuildLibrary(t, "../.."), "../c/example/train_graph.c", options...)},
	}
	runProgram(t, exportPythonExecutable, "../../examples/export_graph.py", e.directory)
	return e
}

func runProgram(t *testing.T, arguments ...string) string {
	process := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	pythonDirectory := require.Value(filepath.Abs(filepath.Dir(exportPythonExecutable)))
	process.Env = []string{
		"PATH=" + pythonDirectory, "PYTHONPATH=../../examples:" + pythonSourceDirectory, "OPENBLAS_NUM_THREADS=1",
		"LSAN_OPTIONS=suppressions=driver/c/leak_suppressions.txt:print_suppressions=0",
	}
	process.Stderr = t.Output()
	output, err := process.Output()
	if err != nil {
		t.Errorf("%s: %v", arguments, err)
	}
	return string(output)
}

// trainFleet runs rounds on a new cluster, with the text files of each program. It returns the last round's results by file name.
func (e *graphExample) trainFleet(t *testing.T, roundCount int, pathsByProgram map[string][]string) map[string]phoneResult {
	endpoints := clustertest.Start(t, localcluster.Options{NodeCount: 1, Executable: e.executable}).GetEndpoints()
	runProgram(t, e.executable, "task", "create", e.directory+"/model.safetensors",
		"--graph", e.directory+"/graph.onnx", "--endpoints", endpoints[0])
	admin := require.Value(client.NewAdmin(client.Options{Endpoints: endpoints}, ""))
	defer admin.Close()
	stateDirectory, results := t.TempDir(), map[string]phoneResult{}
	for range roundCount {
		var mutex sync.Mutex
		var programs sync.WaitGroup
		for name, paths := range pathsByProgram {
			programs.Go(func() {
				output := runProgram(t, slices.Concat(e.commands[name], []string{endpoints[0], stateDirectory}, paths)...)
				mutex.Lock()
				defer mutex.Unlock()
				for line := range strings.Lines(output) {
					var result phoneResult
					fileName, text, _ := strings.Cut(line, ":")
					require.Value(fmt.Sscanf(text, " group %d, deploys the %s model, held-out loss %g",
						&result.group, &result.source, &result.loss))
					results[fileName] = result
				}
			})
		}
		programs.Wait()
		require.Value(admin.Flush(t.Context(), api.FlushRequest{}))
	}
	return results
}

// listPaths interleaves the dialects.
func (e *graphExample) listPaths() []string {
	paths := require.Value(filepath.Glob(e.directory + "/devices/*.txt"))
	getNumber := func(path string) string { return path[strings.LastIndexByte(path, '-'):] }
	slices.SortStableFunc(paths, func(a, b string) int { return strings.Compare(getNumber(a), getNumber(b)) })
	return paths
}

// TestGraphTraining compares the Java and C examples, which run ONNX Runtime, with TorchLearner.
func TestGraphTraining(t *testing.T) {
	t.Parallel()
	e := buildGraphExample(t)
	t.Run("first_round", e.checkFirstRound)
	if *graphRoundCount > 0 {
		t.Run("fleets", e.checkFleets)
	}
}

// checkFirstRound gives each program a copy of one phone of each dialect. So few updates cause no release.
func (e *graphExample) checkFirstRound(t *testing.T) {
	const maxLossDifference = 0.002
	for _, path := range e.listPaths()[:3] {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			pathsByProgram := map[string][]string{}
			for name := range e.commands {
				pathsByProgram[name] = []string{filepath.Join(t.TempDir(), name)}
				require.NoError(t, os.Symlink(path, pathsByProgram[name][0]))
			}
			results := e.trainFleet(t, 1, pathsByProgram)
			t.Log(results)
			for name := range e.commands {
				actual, expected := results[name], results["torch"]
				// The served model is the initial one, so the local model equals the fine-tuned one.
				isTrained := actual.source == "fine_tuned" || actual.source == "local"
				if !isTrained || actual.group != expected.group || !(math.Abs(actual.loss-expected.loss) <= maxLossDifference) {
					t.Errorf("%s has %+v, expected a trained model and %+v", name, actual, expected)
				}
			}
		})
	}
}

// checkFleets trains all phones with each program alone, and then with a third of them for each.
func (e *graphExample) checkFleets(t *testing.T) {
	const maxLossDifference = 0.02
	fleets := map[string]map[string][]string{"mixed": {}}
	for index, name := range slices.Sorted(maps.Keys(e.commands)) {
		fleets[name] = map[string][]string{name: e.listPaths()}
		for _, path := range e.listPaths() {
			var number int
			require.Value(fmt.Sscanf(path[strings.LastIndexByte(path, '-')+1:], "%d", &number))
			if number%len(e.commands) == index {
				fleets["mixed"][name] = append(fleets["mixed"][name], path)
			}
		}
	}
	var meanLosses sync.Map
	t.Run("training", func(t *testing.T) {
		for name, fleet := range fleets {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				results, meanLoss := e.trainFleet(t, *graphRoundCount, fleet), 0.0
				groups := map[string]map[uint64]int{"north": {}, "south": {}, "island": {}}
				allGroups := map[uint64]bool{}
				for fileName, result := range results {
					dialect, _, _ := strings.Cut(fileName, "-")
					groups[dialect][result.group]++
					allGroups[result.group] = true
					meanLoss += result.loss / float64(len(results))
				}
				t.Logf("mean held-out loss %.4f, phones by dialect and group %v", meanLoss, groups)
				meanLosses.Store(name, meanLoss)
				for dialect, counts := range groups {
					if len(counts) != 1 || len(allGroups) != len(groups) {
						t.Errorf("dialect %s has the groups %v, expected one of its own", dialect, counts)
					}
				}
			})
		}
	})
	expected, _ := meanLosses.Load("torch")
	for name, loss := range meanLosses.Range {
		if !(math.Abs(loss.(float64)-expected.(float64)) <= maxLossDifference) {
			t.Errorf("fleet %s has the mean loss %v, expected PyTorch's %v", name, loss, expected)
		}
	}
}
