package mirror

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ErrOtherServer means that the own log in a store was sealed for another server name or storage secret.
var ErrOtherServer = errors.New("the database does not belong to this server name and key file")

// ReadAccountOwners returns the owners that the segments of the own log in source list, oldest first. It needs no Mirror,
// so it also serves a follower and a stopped server.
func ReadAccountOwners(source *store.Store, serverName string, secret []byte) (owners []*pb.AccountOwner, _ error) {
	m := &Mirror{options: Options{ServerName: serverName, Secret: secret, Store: source}}
	summaries, err := source.ListLogs()
	if err != nil {
		return nil, err
	}
	type listing struct {
		header segmentHeader
		owners []*pb.AccountOwner
	}
	var listings []listing
	for _, segment := range summaries[store.OwnLog].Segments {
		records, _, err := source.ReadLogRecords(store.OwnLog, segment.Incarnation, 0, 2, maxProbeSize)
		if err != nil {
			return nil, err
		}
		if len(records) == 0 {
			continue // A snapshot with the same owners has superseded the segment since ListLogs.
		}
		header, err := m.openHeader(segment.Incarnation, records[0])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrOtherServer, err)
		}
		if len(records) == 2 {
			payload, err := m.newSealer(segment.Incarnation).open(1, records[1])
			if err != nil {
				return nil, err
			}
			listings = append(listings, listing{header, decodeAccountOwners(payload)})
		}
	}
	slices.SortFunc(listings, func(a, b listing) int { return a.header.compare(b.header) })
	for _, listed := range listings {
		for _, owner := range listed.owners {
			if !slices.ContainsFunc(owners, func(other *pb.AccountOwner) bool { return proto.Equal(owner, other) }) {
				owners = append(owners, owner)
			}
		}
	}
	return owners, nil
}

// encodeAccountOwners returns the payloads that follow the header of a segment: none without owners, and otherwise one.
func encodeAccountOwners(owners []*pb.AccountOwner) [][]byte {
	if len(owners) == 0 {
		return nil
	}
	return [][]byte{wire.Encode(&pb.MirrorAccountOwners{Owners: owners})}
}

// decodeAccountOwners returns nil for any other payload.
func decodeAccountOwners(payload []byte) []*pb.AccountOwner {
	var decoded pb.MirrorAccountOwners
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(payload, &decoded) != nil {
		return nil
	}
	return decoded.Owners
}
