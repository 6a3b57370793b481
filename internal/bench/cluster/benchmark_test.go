package cluster

import (
	"errors"
	"testing"
)

func BenchmarkPrepare100Servers(b *testing.B) {
	for b.Loop() {
		federation, err := New(Options{RootDirectory: b.TempDir(), Servers: make([]ServerOptions, 100)})
		if err != nil {
			b.Fatal(err)
		}
		if err := errors.Join(federation.Prepare(), federation.Close()); err != nil {
			b.Fatal(err)
		}
	}
}
