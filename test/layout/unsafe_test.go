package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// Package unsafe is for system calls and for memory that the importer owns. Another package's private state may change with any release.
func TestOnlyPlatformPackagesImportUnsafe(t *testing.T) {
	allowed := []string{"internal/platform/clock", "internal/platform/paged", "internal/platform/tcp"}
	for _, directory := range []string{"client", "cmd", "internal", "livekit", "sfu"} {
		err := fs.WalkDir(os.DirFS("../.."), directory, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || slices.Contains(allowed, path.Dir(name)) {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path.Join("../..", name), nil, parser.ImportsOnly)
			if err == nil && slices.ContainsFunc(file.Imports, func(spec *ast.ImportSpec) bool { return spec.Path.Value == `"unsafe"` }) {
				t.Errorf("%s imports unsafe, which only %v may", name, allowed)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
