package rooms

import (
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (g callGraph) DescribeRoom() *pb.RoomDescription { return roomgraph.DescribeRoom(g.Graph) }
