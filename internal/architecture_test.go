package internal

import (
	"errors"
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

const modulePath = "github.com/acfl/acfl/"

// layers lists directories, lowest layer first. docs/architecture.md has the same table.
var layers = [][]string{
	{"api", "client", "base", "learn/task", "learn/tensor", "cluster/transport", "testutil"},
	{"learn"},
	{"cluster", "storage"},
	{"epoch", "storage/catalog"},
	{"serve/coordinator", "serve/ticket", "storage/backup", "migration"},
	{"serve"},
	{"tools"},
	{"cmd", "benchmarks", "clients", "deploy", "examples", "models", "internal"},
}

// listImports returns the direct imports of each package of the module, tests excluded. It reads the files
// in this process, because the test cache would not notice a change in those that "go list" reads.
func listImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(".."), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == "." {
			return err
		}
		if strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		parsed, err := build.ImportDir(filepath.Join("..", path), 0)
		if _, isEmpty := errors.AsType[*build.NoGoError](err); isEmpty {
			return nil
		}
		imports[modulePath+path] = parsed.Imports
		return err
	}))
	return imports
}

// findLayer returns the layer of the innermost listed directory that contains the package, or -1.
func findLayer(importPath string) int {
	directory := strings.TrimPrefix(strings.TrimPrefix(importPath, modulePath), "internal/")
	for ; directory != "."; directory = filepath.Dir(directory) {
		if index := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, directory) }); index >= 0 {
			return index
		}
	}
	return -1
}

func TestImportsPointDown(t *testing.T) {
	for importer, imports := range listImports(t) {
		layer := findLayer(importer)
		if layer < 0 {
			t.Errorf("%s is in no layer", importer)
			continue
		}
		for _, imported := range imports {
			if strings.HasPrefix(imported, modulePath) && findLayer(imported) > layer {
				t.Errorf("%s imports %s, which is in a higher layer", importer, imported)
			}
		}
	}
}

func TestLedgerImportsNoSourceOfNondeterminism(t *testing.T) {
	imports := listImports(t)[modulePath+"internal/cluster/ledger"]
	if len(imports) == 0 {
		t.Fatal("no imports of the ledger were found")
	}
	for _, imported := range imports {
		root, _, _ := strings.Cut(imported, "/")
		if slices.Contains([]string{"time", "os", "net", "sync", "context", "math", "crypto"}, root) {
			t.Errorf("the ledger imports %s", imported)
		}
	}
}

// The node and a restore start the migration. Every other package sees only the current format.
func TestOnlyMigrationKnowsEarlierFormats(t *testing.T) {
	const migrationPath = modulePath + "internal/migration"
	callers := []string{modulePath + "internal/serve/node", modulePath + "internal/storage/backup"}
	for importer, imports := range listImports(t) {
		for _, imported := range imports {
			isAllowed := strings.HasPrefix(importer, migrationPath) ||
				slices.Contains(callers, importer) && imported != migrationPath+"/format4pb"
			if strings.HasPrefix(imported, migrationPath) && !isAllowed {
				t.Errorf("%s imports %s", importer, imported)
			}
		}
	}
	earlierFormat := regexp.MustCompile(`(?i)\bformat ?[1-4]\b`)
	require.NoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if path == "migration" {
			return fs.SkipDir
		}
		if err == nil && (filepath.Ext(path) == ".proto" || filepath.Ext(path) == ".go" && !strings.HasSuffix(path, "_test.go")) {
			if name := earlierFormat.Find(require.Value(os.ReadFile(path))); name != nil {
				t.Errorf("%s names %q", path, name)
			}
		}
		return err
	}))
}
