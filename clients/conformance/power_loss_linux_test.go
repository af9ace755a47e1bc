package conformance

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// A power failure undoes the changes that no sync has followed. These scenarios read a driver's system calls, and require
// that there is no such change to a model by the time that the driver returns it.

func init() {
	scenarios := suites["constant_model"].scenarios
	scenarios["durable_deployment"] = checkDeploymentIsDurable
	scenarios["durable_selection"] = checkSelectionIsDurable
}

// systemCallPattern matches a line of strace, and captures the call's name and the path of its descriptor or argument.
var systemCallPattern = regexp.MustCompile(`(?m)^\d+ +(fsync|fdatasync|mkdir)(?:at)?\((?:\d+<|[^"\n]*")([^">]+)`)

// tracer runs the driver of a device under strace, with a state directory that is two levels below an existing one.
type tracer struct {
	*device
	root, tracePath string
}

func startTracer(d *device) tracer {
	if _, err := exec.LookPath("strace"); err != nil {
		d.t.Skip(err)
	}
	r := tracer{d, require.Value(filepath.EvalSymlinks(d.stateDirectory)), filepath.Join(d.t.TempDir(), "trace")}
	d.stateDirectory = filepath.Join(r.root, "app", "acfl")
	// With --daemonize the driver stays the direct child, which killDriver ends.
	d.command = slices.Concat([]string{
		"strace", "--daemonize", "--follow-forks", "--decode-fds=path", "--output", r.tracePath,
		"--trace=/^(f(data)?sync|mkdir(at)?)$", "--signal=none", require.Value(exec.LookPath(d.command[0])),
	}, d.command[1:])
	// The leak sanitizer of a regular exit does not work under a tracer.
	d.t.Cleanup(d.killDriver)
	return r
}

// requireSyncs requires that the current process has synced paths, and the parent of each directory after creating it.
func (r tracer) requireSyncs(paths ...string) {
	r.t.Helper()
	trace := string(require.Value(os.ReadFile(r.tracePath)))
	for _, call := range systemCallPattern.FindAllStringSubmatch(trace, -1) {
		if name, path := call[1], call[2]; name != "mkdir" {
			paths = slices.DeleteFunc(paths, func(other string) bool { return other == path })
		} else if strings.HasPrefix(path, r.root) {
			paths = append(paths, filepath.Dir(path))
		}
	}
	require.True(r.t, len(paths) == 0, "the driver has not synced %q:\n%s", paths, trace)
}

// listCommitPaths returns what a save changes last, and so can leave unsynced: SQLite's journal, and the directory of
// any other file.
func (r tracer) listCommitPaths() (paths []string) {
	require.NoError(r.t, filepath.WalkDir(r.root, func(path string, entry fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "-journal") {
			paths = append(paths, path)
		} else if err == nil && !entry.IsDir() {
			paths = append(paths, filepath.Dir(path))
		}
		return err
	}))
	require.True(r.t, len(paths) > 0, "%s has no file", r.root)
	return paths
}

func checkDeploymentIsDurable(_ *testing.T, d *device) {
	r, g := startTracer(d), newRegistry(d)
	g.offerModel("2")
	g.requireDecision("served", 2, 0, 2)
	r.requireSyncs(r.root)
	// The next process cannot know whether this one was killed just before a sync.
	paths := r.listCommitPaths()
	g.requireModelAfterRestart(2)
	r.requireSyncs(paths...)

	// Nor can it know whether the directory's creation was synced.
	g.killDriver()
	g.offerModel("2")
	g.requireDecision("served", 2, 0, 2)
	r.requireSyncs(filepath.Dir(d.stateDirectory))
}

func checkSelectionIsDurable(_ *testing.T, d *device) {
	h := startStaticHost(d)
	r := startTracer(d)
	h.publishModels(2)
	h.requireSelection("2", "served 1 2.00 2")
	r.requireSyncs(r.root)
	paths := r.listCommitPaths()
	h.requireStoredModel("incumbent 1 2.00")
	r.requireSyncs(paths...)
}
