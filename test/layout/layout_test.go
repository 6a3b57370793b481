// Package layout checks the size of the product's types, and its use of package unsafe.
package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

const maxMethodCount, maxInterfaceMethodCount = 80, 15

// exceptions has the limit of each type that exceeded its default when this test was added. Lower a limit, but never raise it.
var exceptions = map[string]int{
	"internal/bench/check.Call":         98,
	"internal/core/call.Machine":        130,
	"internal/core/replication.History": 16,
	"internal/core/replication.Machine": 145,
	"internal/federation/mirror.Mirror": 120,
	"internal/node.Node":                127,
	"internal/room.Graph":               211,
	"internal/store.Store":              135,
}

// getReceiverName returns the name of the type in a receiver such as *T or T[K].
func getReceiverName(receiver ast.Expr) string {
	for node := range ast.Preorder(receiver) {
		if identifier, isIdentifier := node.(*ast.Ident); isIdentifier {
			return identifier.Name
		}
	}
	return ""
}

// countMethods adds the methods that file declares to the counts, by prefix and type name. An embedded interface counts as one.
func countMethods(file *ast.File, prefix string, methodCounts, interfaceCounts map[string]int) {
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if node.Recv != nil {
				methodCounts[prefix+getReceiverName(node.Recv.List[0].Type)]++
			}
		case *ast.TypeSpec:
			if declared, isInterface := node.Type.(*ast.InterfaceType); isInterface {
				interfaceCounts[prefix+node.Name.Name] = declared.Methods.NumFields()
			}
		}
	}
}

func TestMethodCounts(t *testing.T) {
	root, methodCounts, interfaceCounts := os.DirFS("../.."), map[string]int{}, map[string]int{}
	for _, directory := range []string{"client", "cmd", "internal"} {
		err := fs.WalkDir(root, directory, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path.Join("../..", name), nil, parser.SkipObjectResolution)
			if err == nil {
				countMethods(file, path.Dir(name)+".", methodCounts, interfaceCounts)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for defaultLimit, counts := range map[int]map[string]int{maxMethodCount: methodCounts, maxInterfaceMethodCount: interfaceCounts} {
		for name, count := range counts {
			if limit := max(defaultLimit, exceptions[name]); count > limit {
				t.Errorf("%s has %d methods, limit is %d: move a responsibility to another type", name, count, limit)
			}
		}
	}
	for name := range exceptions {
		if methodCounts[name] <= maxMethodCount && interfaceCounts[name] <= maxInterfaceMethodCount {
			t.Errorf("%s is within the default limit, so delete its exception", name)
		}
	}
}
