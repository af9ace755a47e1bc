// Package java runs the Java client's JUnit tests and its example against real nodes.
package java

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/javatest"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

// junitJar is the path of Debian's package junit4.
const junitJar = "/usr/share/java/junit4.jar"

func runJava(t *testing.T, command []string, arguments ...string) string {
	t.Helper()
	process := exec.CommandContext(t.Context(), command[0], slices.Concat(command[1:], arguments)...)
	process.Stderr = t.Output()
	output, err := process.Output()
	t.Logf("%s", output)
	require.NoError(t, err)
	return string(output)
}

func TestJava(t *testing.T) {
	executable := clustertest.BuildExecutable(t)
	startNode := func(t *testing.T) string {
		return clustertest.Start(t, localcluster.Options{NodeCount: 1, Executable: executable}).GetEndpoints()[0]
	}
	t.Run("junit", func(t *testing.T) {
		if _, err := os.Stat(junitJar); err != nil {
			t.Skip(err)
		}
		const sourceDirectory = "src/test/java/acfl"
		command := javatest.BuildCommand(t, "../..", sourceDirectory+"/*.java", junitJar)
		arguments := []string{"-Dacfl.url=" + startNode(t), "-Dacfl.otherUrl=" + startNode(t), "org.junit.runner.JUnitCore"}
		for _, path := range require.Value(filepath.Glob(sourceDirectory + "/*Test.java")) {
			arguments = append(arguments, "acfl."+strings.TrimSuffix(filepath.Base(path), ".java"))
		}
		runJava(t, command, arguments...)
	})
	t.Run("example", func(t *testing.T) {
		// One model for all dialects has an expected loss of at least 2.0.
		const dialectCount, maxLoss = 3, 1.9
		output := runJava(t, javatest.BuildCommand(t, "../..", "example/*.java", ""), "NextWord", startNode(t), t.TempDir())
		lines := strings.Split(strings.TrimSpace(output), "\n")
		for _, line := range lines[len(lines)-dialectCount:] {
			var round, dialect int
			var loss float64
			if _, err := fmt.Sscanf(line, "round %d, dialect %d: served loss %f", &round, &dialect, &loss); err != nil || loss > maxLoss {
				t.Errorf("the last round has %q, expected a loss of at most %v", line, maxLoss)
			}
		}
	})
}
