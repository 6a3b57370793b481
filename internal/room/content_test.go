package room

import (
	"maps"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/platform/paged"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func checkStoredPowerLevels(t *rapid.T) {
	names := rapid.OneOf(rapid.StringMatching("[ab]{0,3}"), rapid.Just(strings.Repeat("a", 3*paged.PageSize)))
	graph := newEmptyFixture(t).Graph
	for range 3 {
		levels := rapid.MapOf(names, rapid.Int64())
		expected := &pb.PowerLevels{Users: levels.Draw(t, "users"), Events: levels.Draw(t, "events")}
		for _, field := range listScalarLevels(expected) {
			*field = rapid.Ptr(rapid.Int64(), true).Draw(t, "level")
		}
		index := graph.nodes.Append(node{content: graph.storeContent(expected)})
		if actual := graph.readPowerLevels(index); !proto.Equal(actual, expected) {
			t.Fatalf("readPowerLevels = %v, expected %v", actual, expected)
		}
		selected := names.Draw(t, "selected")
		isOther := func(name string, _ int64) bool { return name != selected }
		maps.DeleteFunc(expected.Users, isOther)
		if actual := graph.readPartialLevels(index, selected); !proto.Equal(actual, expected) {
			t.Fatalf("readPartialLevels(%q) = %v, expected %v", selected, actual, expected)
		}
	}
}

func TestStoredPowerLevelsRoundTrip(t *testing.T) { rapid.Check(t, checkStoredPowerLevels) }

func FuzzStoredPowerLevels(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkStoredPowerLevels)) }

func TestEncodingCoversEveryFieldOfPowerLevels(t *testing.T) {
	if fieldCount := new(pb.PowerLevels).ProtoReflect().Descriptor().Fields().Len(); fieldCount != scalarLevelCount+2 {
		t.Errorf("PowerLevels has %d fields, expected the %d of encodePowerLevels", fieldCount, scalarLevelCount+2)
	}
}

const scalarLevelCount = 5

func listScalarLevels(content *pb.PowerLevels) [scalarLevelCount]**int64 {
	return [...]**int64{&content.UsersDefault, &content.StateDefault, &content.Invite, &content.Kick, &content.Ban}
}
