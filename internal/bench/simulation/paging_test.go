package simulation

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestCorruptPageFileIsRebuiltAndTheCallContinues(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		time.Sleep(20 * time.Second) // Every page of the graph is evicted.

		server := f.Servers[serverA]
		file, err := server.files.OpenReadWrite(path.Join(server.identity.Config.DataDirectory, "graph-pages"), vfs.WriteCategoryUnspecified)
		f.requireNoError(err)
		_, err = file.WriteAt(make([]byte, 1<<20), 0)
		f.requireNoError(err)
		f.requireNoError(file.Close())

		if _, err := f.readRoster(a); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_STORAGE_FAILED || !strings.Contains(err.Error(), "checksum") {
			f.Fatalf("GetRoster = %v, expected STORAGE_FAILED for a checksum", err)
		}
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		f.requireSameMembership(a, b)
	})
}
