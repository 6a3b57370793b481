package gateway

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// inspectionPath is served only to other nodes.
	inspectionPath = "/v1/nodes/inspection"
	// inspectionTimeout is long, since an operator inspects a call when its server is overloaded.
	inspectionTimeout = 3 * time.Second
	maxInspectionSize = 32 << 20
)

// InspectNodes returns the result of Options.InspectDevices on each node by its address. It is nil for a node that gives none.
func (g *Gateway) InspectNodes(ctx context.Context, roomID string) map[string]*pb.NodeInspection {
	if g.options.Nodes == nil {
		return map[string]*pb.NodeInspection{"": g.options.InspectDevices(roomID)}
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	addresses := g.options.Nodes.ListOtherAddresses()
	answers := make([]*pb.NodeInspection, len(addresses))
	var queries sync.WaitGroup
	for index, address := range addresses {
		queries.Go(func() {
			g.requestNode(ctx, address, inspectionPath, url.Values{"room_id": {roomID}}, func(body io.Reader) {
				answer := &pb.NodeInspection{}
				if encoded, err := io.ReadAll(io.LimitReader(body, maxInspectionSize)); err == nil && proto.Unmarshal(encoded, answer) == nil {
					answers[index] = answer
				}
			})
		})
	}
	queries.Wait()
	byAddress := map[string]*pb.NodeInspection{g.options.Config.Nodes.Address: g.options.InspectDevices(roomID)}
	for index, address := range addresses {
		byAddress[address] = answers[index]
	}
	return byAddress
}

func (g *Gateway) serveInspection(writer http.ResponseWriter, request *http.Request) {
	_, _ = writer.Write(wire.Encode(g.options.InspectDevices(request.URL.Query().Get("room_id")))) // The leader reports a node without an answer.
}
