package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A notice's row key is its NoticeKey: the announcer, a zero byte, the user's server, a zero byte and a NoticeSuffix.
const (
	noticePrefix       = "}notice/"
	noticeRingPrefix   = "}ring/"   // the key of a ring: nothing
	noticeCountPrefix  = "}count/"  // the subject of a limit: the number of its notices
	noticeUnsentKey    = "}unsent/" // a server that has not acknowledged every notice: nothing
	closedInvitePrefix = "}closed/" // the ID in a pb.ClosedNotice: one byte
	closedRingPrefix   = "}closed-ring/"
)

// NoticeSuffix orders the notices from one server for another. pb.Notice gives its layout.
type NoticeSuffix [2*len(RoomHash{}) + 1]byte

// NoticeKey names a stored notice.
type NoticeKey struct {
	Announcer, UserServer string
	Suffix                NoticeSuffix
}

// NewNoticeKey returns the key under which announcer's notice is stored.
func NewNoticeKey(announcer string, notice *pb.Notice) NoticeKey {
	key, user, room := NoticeKey{Announcer: announcer, UserServer: event.GetServerName(notice.UserId)}, HashUserID(notice.UserId), HashRoomID(notice.RoomId)
	copy(key.Suffix[:], user[:len(room)])
	copy(key.Suffix[len(room):], room[:])
	if notice.IsRing {
		key.Suffix[2*len(room)] = 1
	}
	return key
}

// GetUserPrefix returns the bytes of a NoticeSuffix that name user.
func (user UserHash) GetUserPrefix() []byte { return user[:len(RoomHash{})] }

func (k NoticeKey) encodeServers(prefix string) []byte {
	return []byte(prefix + k.Announcer + "\x00" + k.UserServer + "\x00")
}

func (k NoticeKey) encode(prefix string) []byte {
	return append(k.encodeServers(prefix), k.Suffix[:]...)
}

func decodeNoticeKey(encoded []byte) NoticeKey {
	parts := bytes.SplitN(encoded, []byte{0}, 3)
	return NoticeKey{Announcer: string(parts[0]), UserServer: string(parts[1]), Suffix: NoticeSuffix(parts[2])}
}

// StoredNotice is one row.
type StoredNotice struct {
	Key NoticeKey
	*pb.Notice
}

// ListNotices returns up to countLimit notices of announcer for the users of userServer, in the order of their keys.
func ListNotices(s *Store, announcer, userServer string, keys *pb.NoticeRange, countLimit int) (notices []StoredNotice, err error) {
	prefix := NoticeKey{Announcer: announcer, UserServer: userServer}.encodeServers(noticePrefix)
	end := slices.Concat(prefix, keys.EndKey)
	if len(keys.EndKey) == 0 {
		end[len(end)-1]++
	}
	err = s.scanRange(slices.Concat(prefix, keys.FirstKey), end, func(key, value []byte) (bool, error) {
		stored := StoredNotice{decodeNoticeKey(key[len(noticePrefix):]), &pb.Notice{}}
		notices = append(notices, stored)
		return len(notices) < countLimit, proto.Unmarshal(value, stored.Notice)
	})
	return notices, err
}

// ListUserNotices returns every announcer's notices for one user of userServer.
func ListUserNotices(s *Store, userServer string, user UserHash) (notices []StoredNotice, _ error) {
	keys := &pb.NoticeRange{FirstKey: user.GetUserPrefix(), EndKey: slices.Concat(user.GetUserPrefix(), bytes.Repeat([]byte{0xff}, len(RoomHash{})+1))}
	for start := []byte(noticePrefix); ; {
		var announcer string
		err := s.scanRows([]byte(noticePrefix), start, func(key, _ []byte) (bool, error) {
			announcer = decodeNoticeKey(key[len(noticePrefix):]).Announcer
			return false, nil
		})
		if announcer == "" || err != nil {
			return notices, err
		}
		announced, err := ListNotices(s, announcer, userServer, keys, math.MaxInt)
		if err != nil {
			return nil, err
		}
		notices, start = append(notices, announced...), []byte(noticePrefix+announcer+"\x01")
	}
}

// NoticeWriter writes notices. Its reads see its writes before their batch is applied, so that a notice is stored atomically with
// the event that causes it. It is not safe for concurrent use.
type NoticeWriter struct {
	Store     *Store
	GetWrites func() *Batch
	// unapplied has nil for a deleted row.
	unapplied map[string][]byte
}

// MarkApplied must follow the application of every batch that has a write of w.
func (w *NoticeWriter) MarkApplied() { w.unapplied = nil }

func (w *NoticeWriter) getRow(key []byte) ([]byte, error) {
	if value, isWritten := w.unapplied[string(key)]; isWritten {
		return value, nil
	}
	return w.Store.getRow(key)
}

// setRow deletes the row if value is nil.
func (w *NoticeWriter) setRow(key, value []byte) {
	if w.unapplied == nil {
		w.unapplied = make(map[string][]byte)
	}
	if w.unapplied[string(key)] = value; value == nil {
		w.GetWrites().deleteRow(key)
	} else {
		w.GetWrites().putRow(key, value)
	}
}

// FindNotice returns nil if the key is absent.
func (w *NoticeWriter) FindNotice(key NoticeKey) (*pb.Notice, error) {
	return findMessage(w, key.encode(noticePrefix), &pb.Notice{})
}

// SetNotice deletes the row if notice is nil.
func (w *NoticeWriter) SetNotice(key NoticeKey, notice *pb.Notice) {
	var value []byte
	if notice != nil {
		value, _ = proto.Marshal(notice) // Its strings were validated.
	}
	w.setRow(key.encode(noticePrefix), value)
	if key.Suffix[len(key.Suffix)-1] == 1 {
		w.GetWrites().setFlag(key.encode(noticeRingPrefix), notice != nil)
	}
}

// PurgeNotices adds the deleted notices to the next purge.
func (w *NoticeWriter) PurgeNotices() {
	all := newPrefixRange(noticePrefix[0])
	w.GetWrites().purge.addRange(all.Start, all.End)
}

// ListRings returns every stored ring.
func (w *NoticeWriter) ListRings() (rings []StoredNotice, _ error) {
	suffixes, err := w.Store.listKeySuffixes(noticeRingPrefix)
	for index := 0; index < len(suffixes) && err == nil; index++ {
		ring := StoredNotice{Key: decodeNoticeKey([]byte(suffixes[index]))}
		ring.Notice, err = w.FindNotice(ring.Key)
		rings = append(rings, ring)
	}
	return rings, err
}

// ReadCount returns the last count of SetCount, or 0.
func (w *NoticeWriter) ReadCount(subject string) (int, error) {
	value, err := w.getRow([]byte(noticeCountPrefix + subject))
	count, _ := binary.Uvarint(value)
	return int(count), err
}

// SetCount leaves no row for a count of 0.
func (w *NoticeWriter) SetCount(subject string, count int) {
	var value []byte
	if count > 0 {
		value = binary.AppendUvarint(nil, uint64(count))
	}
	w.setRow([]byte(noticeCountPrefix+subject), value)
}

// SetUnsent records whether a server may lack a change of this server's notices.
func (w *NoticeWriter) SetUnsent(serverName string, isUnsent bool) {
	w.GetWrites().setFlag([]byte(noticeUnsentKey+serverName), isUnsent)
}

// ListUnsent returns the servers that SetUnsent has marked.
func (w *NoticeWriter) ListUnsent() ([]string, error) {
	return w.Store.listKeySuffixes(noticeUnsentKey)
}

func encodeClosedKey(closed *pb.ClosedNotice) []byte {
	if closed.IsRing {
		return append([]byte(closedRingPrefix), closed.Id...)
	}
	return append([]byte(closedInvitePrefix), closed.Id...)
}

// NewClosedNotice returns the tombstone that notice has once it is closed.
func NewClosedNotice(notice *pb.Notice) *pb.ClosedNotice {
	return &pb.ClosedNotice{Id: notice.Id, IsRing: notice.IsRing}
}

// HasClosedNotice reports whether s has the tombstone.
func HasClosedNotice(s *Store, closed *pb.ClosedNotice) (bool, error) {
	return (&NoticeWriter{Store: s}).IsClosed(closed)
}

// IsClosed is HasClosedNotice with the writes of w.
func (w *NoticeWriter) IsClosed(closed *pb.ClosedNotice) (bool, error) {
	value, err := w.getRow(encodeClosedKey(closed))
	return value != nil, err
}

// SetClosed stores or deletes the tombstone.
func (w *NoticeWriter) SetClosed(closed *pb.ClosedNotice, isClosed bool) {
	var value []byte
	if isClosed {
		value = []byte{1}
	}
	w.setRow(encodeClosedKey(closed), value)
}

// ListClosedRings returns the IDs in the tombstones of rings.
func (w *NoticeWriter) ListClosedRings() ([]string, error) {
	return w.Store.listKeySuffixes(closedRingPrefix)
}
