package room

import (
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// DescribeRoom returns what the devices of the local server are told of the resolved state of g.
func DescribeRoom(g *Graph) *pb.RoomDescription {
	state := &pb.RoomState{
		Name: g.GetName(), Creator: g.creator, JoinRule: g.GetEnforcedJoinRule(), RoomVersion: g.GetVersion(), Settings: Settings{g}.ListValues(),
		ModeratorLevels: map[string]int64{}, Owner: Ownership{g}.GetOwner(),
	}
	description := &pb.RoomDescription{State: state, LocalLevels: map[string]int64{}}
	for userID, level := range readAllLevels(g).content.Users {
		switch {
		case level == 0:
		case level >= ModeratorLevel:
			state.ModeratorLevels[userID] = level
		case event.GetServerName(userID) == g.LocalServer:
			description.LocalLevels[userID] = level
		}
	}
	return description
}
