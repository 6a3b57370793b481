package federation

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxLapseReportSize holds the prefixes of about 500,000 memberships.
const maxLapseReportSize = 4 << 20

// ReportLapses sends report to the server name on a connection of its own, and returns nil once that server has applied it. It needs
// neither Run nor a link, so any node can call it. Release 0.3 refuses it.
func (n *Network) ReportLapses(ctx context.Context, name string, report *pb.LapseReport) error {
	addresses, err := n.listAddresses(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeTimeout, errHandshakeTimeout)
	defer cancel()
	errDelivered := errors.New("another address has taken the report")
	var dials errgroup.Group
	ctx, endDials := context.WithCancelCause(ctx)
	defer endDials(nil)
	for _, address := range addresses {
		dials.Go(func() error {
			err := n.sendLapseReport(ctx, name, address, report)
			if err == nil {
				endDials(errDelivered)
			}
			return explainFailure(ctx, err)
		})
	}
	if err := dials.Wait(); !errors.Is(context.Cause(ctx), errDelivered) {
		return err
	}
	return nil
}

func (n *Network) sendLapseReport(ctx context.Context, name, address string, report *pb.LapseReport) error {
	socket, err := n.options.Dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer guardSocket(ctx, socket).Close()
	c, err := n.requestService(socket, &pb.LinkHello{PeerName: name, Purpose: pb.LinkPurpose_LINK_PURPOSE_LAPSE_REPORT})
	if err != nil {
		return err
	}
	if err := c.writeMessage(report); err != nil {
		return err
	}
	_, err = c.readVerdict()
	return err
}

// serveLapseReport reads a report from the authenticated connection c, and passes it to handle, which may be nil.
func serveLapseReport(c *connection, handle func(peerName string, report *pb.LapseReport) error) error {
	if handle == nil {
		return c.refuseRequest(errors.New("this server takes no report of lapsed leases"))
	}
	report := &pb.LapseReport{}
	if err := c.writeMessage(&pb.LinkVerdict{}); err != nil {
		return err
	}
	if err := c.readMessage(report, maxLapseReportSize); err != nil {
		return err
	}
	if err := handle(c.peerHello.ServerName, report); err != nil {
		return c.refuseRequest(err)
	}
	return c.writeMessage(&pb.LinkVerdict{})
}
