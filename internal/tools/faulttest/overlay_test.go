package faulttest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// plantedDirectory mirrors internal/. The overlay adds each of its files to the package of the same path. If the file
// declares a function or method that the package has, the package's own is renamed with originalPrefix, so the file can
// wrap it wherever it is and whatever its body. One build holds all bugs, and isPlanted selects one by mutationVariable.
const (
	plantedDirectory = "testdata/planted"
	originalPrefix   = "original_"
	mutationVariable = "ACFL_PLANTED_BUG"
)

// overlay builds the input of go's -overlay flag. The source tree is not modified.
type overlay struct {
	*testing.T
	directory    string
	replacements map[string]string
}

// writeOverlay returns the overlay's file, and the directories of the packages that it changes.
func writeOverlay(t *testing.T) (overlayFile string, packages []string) {
	o := overlay{t, t.TempDir(), map[string]string{}}
	require.NoError(t, fs.WalkDir(os.DirFS(plantedDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			packageDirectory := require.Value(filepath.Abs(filepath.Join("..", "..", filepath.Dir(path))))
			o.plantFile(filepath.Join(plantedDirectory, path), packageDirectory)
			packages = append(packages, packageDirectory)
		}
		return err
	}))
	overlayFile = filepath.Join(o.directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayFile, require.Value(json.Marshal(map[string]any{"Replace": o.replacements})), 0o600))
	return overlayFile, packages
}

func (o overlay) plantFile(plantedFile, packageDirectory string) {
	files := token.NewFileSet()
	planted := require.Value(parser.ParseFile(files, plantedFile, nil, 0))
	o.replacements[filepath.Join(packageDirectory, "planted.go")] = require.Value(filepath.Abs(plantedFile))
	o.replaceFile(filepath.Join(packageDirectory, "planted_selector.go"), fmt.Appendf(nil,
		`package %s; import "os"; func isPlanted(name string) bool { return os.Getenv(%q) == name }`, planted.Name, mutationVariable))
	wrappers := indexFunctions(planted)
	for _, path := range require.Value(filepath.Glob(filepath.Join(packageDirectory, "*.go"))) {
		file, isChanged := require.Value(parser.ParseFile(files, path, nil, parser.ParseComments)), false
		for name, function := range indexFunctions(file) {
			if wrappers[name] != nil {
				function.Name.Name, isChanged = originalPrefix+function.Name.Name, true
			}
		}
		if isChanged {
			var source bytes.Buffer
			require.NoError(o, format.Node(&source, files, file))
			o.replaceFile(path, source.Bytes())
		}
	}
}

func (o overlay) replaceFile(path string, source []byte) {
	o.replacements[path] = filepath.Join(o.directory, fmt.Sprintf("%d.go", len(o.replacements)))
	require.NoError(o, os.WriteFile(o.replacements[path], source, 0o600))
}

// indexFunctions returns the functions and methods of file, keyed by receiver type and name.
func indexFunctions(file *ast.File) map[string]*ast.FuncDecl {
	functions := map[string]*ast.FuncDecl{}
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
			name := function.Name.Name
			if function.Recv != nil {
				name = types.ExprString(function.Recv.List[0].Type) + "." + name
			}
			functions[name] = function
		}
	}
	delete(functions, "init")
	return functions
}
