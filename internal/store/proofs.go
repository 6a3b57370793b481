package store

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ProofSource names the proofs that one server has given in a room, for its own events or for relayed ones.
type ProofSource struct {
	ServerName string
	IsRelayed  bool
}

// ProofRow is one result of ListProofLinks.
type ProofRow struct {
	Source ProofSource
	Link   *pb.ProofLink
}

func appendBool(key []byte, value bool) []byte {
	if value {
		return append(key, 1)
	}
	return append(key, 0)
}

func encodeProofPrefix(room RoomHash, source ProofSource) []byte {
	return appendBool(append(append(encodeRoomKey(prefixProof, room), source.ServerName...), 0), source.IsRelayed)
}

// PutProofLink stores link, whose event has id.
func (b *Batch) PutProofLink(room RoomHash, source ProofSource, id event.ID, link *pb.ProofLink) {
	b.putMessage(append(appendBool(encodeProofPrefix(room, source), link.IsExclusion), id[:]...), link)
}

// DeleteProofLinks deletes every link of source.
func (b *Batch) DeleteProofLinks(room RoomHash, source ProofSource) {
	_ = b.batch.DeleteRange(encodeProofPrefix(room, source), append(encodeProofPrefix(room, source), 0xff), nil)
}

// ListProofLinks returns about sizeLimit bytes of a room's links, and the token of the next page or nil.
func (s *Store) ListProofLinks(room RoomHash, pageToken []byte, sizeLimit int) (rows []ProofRow, nextToken []byte, err error) {
	prefix := encodeRoomKey(prefixProof, room)
	err = s.scanRows(prefix, append(bytes.Clone(prefix), pageToken...), func(key, value []byte) (bool, error) {
		if sizeLimit <= 0 {
			nextToken = bytes.Clone(key[len(prefix):])
			return false, nil
		}
		serverName, suffix, _ := bytes.Cut(key[len(prefix):], []byte{0})
		if len(suffix) == 0 {
			return false, errors.New("the key ends with the server name")
		}
		row := ProofRow{Source: ProofSource{ServerName: string(serverName), IsRelayed: suffix[0] != 0}, Link: &pb.ProofLink{}}
		rows, sizeLimit = append(rows, row), sizeLimit-len(value)
		return true, proto.Unmarshal(value, row.Link)
	})
	return rows, nextToken, err
}

// hasProofLinks fails with ErrRoomTooLarge if the room's links exceed sizeLimit.
func (s *Store) hasProofLinks(room RoomHash, sizeLimit int) (hasLinks bool, err error) {
	prefix := encodeRoomKey(prefixProof, room)
	err = s.scanRows(prefix, prefix, func(_, value []byte) (bool, error) {
		hasLinks, sizeLimit = true, sizeLimit-len(value)
		if sizeLimit < 0 {
			return false, ErrRoomTooLarge
		}
		return true, nil
	})
	return hasLinks, err
}
