// Package javatest compiles the Java client for tests.
package javatest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// BuildCommand compiles the client with the files that match sourcePattern, and returns the java command line that
// precedes a class name. classPath may be empty. It skips the test if there is no JDK.
func BuildCommand(t testing.TB, repositoryRoot, sourcePattern, classPath string) []string {
	t.Helper()
	if _, err := exec.LookPath("javac"); err != nil {
		t.Skip(err)
	}
	// The test cache notices a change only in the directories that this process lists.
	require.Value(os.ReadDir(filepath.Join(repositoryRoot, "clients/java/src/main/java/acfl")))
	jar := filepath.Join(t.TempDir(), "acfl.jar")
	build := exec.Command(filepath.Join(repositoryRoot, "scripts/build-java"),
		append([]string{jar}, require.Value(filepath.Glob(sourcePattern))...)...)
	if classPath != "" {
		build.Env = append(os.Environ(), "CLASSPATH="+classPath)
		jar += string(filepath.ListSeparator) + classPath
	}
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("scripts/build-java: %v\n%s", err, output)
	}
	return []string{"java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-Xmx128m", "-cp", jar}
}
