package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// listKeyConstants returns, by name, the package's literal constants that are keys or their prefixes: every character, and every
// string with such a name or type.
func listKeyConstants(t *testing.T) map[string]string {
	keyPattern, constants := regexp.MustCompile(`^prefix|Prefix|Key\b|RecordSet|OwnerSets`), map[string]string{}
	paths, _ := filepath.Glob("*.go")
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			spec, isSpec := node.(*ast.ValueSpec)
			for index := 0; isSpec && index < len(spec.Values); index++ {
				literal, isLiteral := spec.Values[index].(*ast.BasicLit)
				if name := spec.Names[index].Name; isLiteral && (literal.Kind == token.CHAR || literal.Kind == token.STRING && keyPattern.MatchString(fmt.Sprint(name, " ", spec.Type))) {
					constants[name], _ = strconv.Unquote(literal.Value)
				}
			}
		}
	}
	if constants["prefixEvent"] == "" || constants["noticePrefix"] == "" || constants["FetchedRecords"] == "" {
		t.Fatalf("the constants are %q, expected one of each form", constants)
	}
	return constants
}

func TestNoKeyPrefixContainsAnother(t *testing.T) {
	constants := listKeyConstants(t)
	for name, prefix := range constants {
		for otherName, other := range constants {
			if name != otherName && strings.HasPrefix(other, prefix) {
				t.Errorf("%s is %q, and begins with %s", otherName, other, name)
			}
		}
	}
}

// Only the rows under "N/" belong to one node.
func TestEveryKeyPrefixReachesANewNodeAndABackup(t *testing.T) {
	constants, source := listKeyConstants(t), openTestStore(t, vfs.NewMem())
	batch := source.NewBatch()
	for name, prefix := range constants {
		batch.putRow([]byte(prefix+"\x00test"), []byte(name))
	}
	var transfer, backup bytes.Buffer
	requireNoError := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	requireNoError(source.Apply(batch), source.Backup(&backup))
	export, err := source.StartExport()
	requireNoError(err)
	defer export.Close()
	requireNoError(export.WriteRows(&transfer))
	node, restoredDisk := openTestStore(t, vfs.NewMem()), vfs.NewMem()
	staged, err := node.StageImport(bufio.NewReader(&transfer))
	requireNoError(err)
	defer staged.Discard()
	restoredOptions := source.options
	restoredOptions.FS = restoredDisk
	requireNoError(staged.Install(), Restore(restoredOptions, &backup))
	for copyName, copied := range map[string]*Store{"new node": node, "restored backup": openTestStore(t, restoredDisk)} {
		for name, prefix := range constants {
			if value, err := copied.getRow([]byte(prefix + "\x00test")); string(value) != name && !strings.HasPrefix(prefix, "N/") {
				t.Errorf("the %s has %q and the error %v under %s, which is %q; expected its row", copyName, value, err, name, prefix)
			}
		}
	}
}
