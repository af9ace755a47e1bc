// Package ctest compiles programs that use the C library, for tests.
package ctest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// BuildLibrary returns the directory of libacfl.a and acfl.h. It skips the test if there is no C compiler.
func BuildLibrary(t testing.TB, repositoryRoot string) string {
	t.Helper()
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip(err)
	}
	// The test cache notices a change only in the directories that this process lists.
	require.Value(os.ReadDir(filepath.Join(repositoryRoot, "clients/c")))
	directory := t.TempDir()
	build := exec.Command(filepath.Join(repositoryRoot, "scripts/build-c"), directory)
	// The race detector cannot share a process with AddressSanitizer.
	build.Env = append(os.Environ(), "GOFLAGS=-race=false")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("scripts/build-c: %v\n%s", err, output)
	}
	return directory
}

// BuildProgram compiles sourcePath with warnings as errors, and returns the executable. Its sanitizers end it with a
// nonzero status after an invalid access, undefined behavior or a leak. options follow the library on gcc's command line.
func BuildProgram(t testing.TB, libraryDirectory, sourcePath string, options ...string) string {
	t.Helper()
	require.Value(os.ReadDir(filepath.Dir(sourcePath)))
	executable := filepath.Join(t.TempDir(), "program")
	arguments := slices.Concat([]string{
		"-std=c11", "-O1", "-g", "-Wall", "-Wextra", "-Wpedantic", "-Werror", "-fsanitize=address,undefined", "-fno-sanitize-recover=all",
		"-o", executable, sourcePath, "-I", libraryDirectory, "-L", libraryDirectory, "-lacfl", "-lm", "-pthread",
	}, options)
	if output, err := exec.Command("gcc", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("gcc: %v\n%s", err, output)
	}
	return executable
}
